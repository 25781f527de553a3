package tidemark.disk;

import java.io.UncheckedIOException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.disk.Store.Cursor;
import tidemark.origin.Slice;
import tidemark.rows.StoredRows;

/**
 * Reads the disk's rows at one timestamp, for one thread that may block. If the disk has nothing to
 * offer, or fails, it finds nothing.
 */
final class DiskReader implements StoredRows, AutoCloseable {
  private final Consumer<RuntimeException> onFailure;
  private final LongAdder allReads;
  private final ByteWriter out = new ByteWriter(512);
  private final @Nullable DiskView view;
  private boolean closed;
  private @Nullable Cursor cursor;

  /** The view must have been retained for it. */
  DiskReader(@Nullable DiskView view, LongAdder allReads, Consumer<RuntimeException> onFailure) {
    this.onFailure = onFailure;
    this.view = view;
    this.allReads = allReads;
  }

  /** A reader of the same rows, for another thread. Any thread may ask, at any time. */
  DiskReader another() {
    return new DiskReader(view != null && view.retain() ? view : null, allReads, onFailure);
  }

  @Override
  public @Nullable Slice read(KeyRange range, boolean descending, int maxBytes) {
    DiskView open = view;
    if (open == null || closed) {
      return null;
    }
    Spans coverage = open.contents.coverage();
    int indexId = range.indexId();
    KeyRange span =
        descending ? coverage.below(indexId, range.high()) : coverage.holder(indexId, range.low());
    if (span == null) {
      return null;
    }
    KeyRange covered =
        new KeyRange(
            indexId, Spans.max(range.low(), span.low()), Spans.min(range.high(), span.high()));
    try {
      if (cursor == null) {
        cursor = open.snapshot.cursor();
      }

      allReads.increment();
      out.clear();
      KeyRange got =
          descending
              ? Runs.readDown(cursor, covered, maxBytes, out)
              : Runs.readUp(cursor, covered, maxBytes, out);
      return new Slice(got, open.contents.ts(), out.toBytes());
    } catch (UncheckedIOException e) {
      close();
      onFailure.accept(e);
      return null;
    }
  }

  @Override
  public void close() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
    if (view != null && !closed) {
      view.release();
    }
    closed = true;
  }
}
