package tidemark.disk;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
          descending ? readDown(cursor, covered, maxBytes) : readUp(cursor, covered, maxBytes);
      return new Slice(got, open.contents.ts(), out.toBytes());
    } catch (UncheckedIOException e) {
      close();
      onFailure.accept(e);
      return null;
    }
  }

  private KeyRange readUp(Cursor at, KeyRange range, int maxBytes) {
    byte[] end = Format.rowKey(range.indexId(), range.high());
    for (boolean more = at.seek(Format.rowKey(range.indexId(), range.low()));
        more;
        more = at.next()) {
      byte[] key = at.key();
      if (Arrays.compareUnsigned(key, end) >= 0) {
        break;
      }
      if (out.size() >= maxBytes) {
        return new KeyRange(range.indexId(), range.low(), Format.indexKey(key));
      }
      append(key, at.value());
    }
    return range;
  }

  private KeyRange readDown(Cursor at, KeyRange range, int maxBytes) {
    byte[] start = Format.rowKey(range.indexId(), range.low());
    record Row(byte[] key, byte[] value) {}
    List<Row> found = new ArrayList<>();
    byte[] low = range.low();
    int bytes = 0;
    for (boolean more = at.seekBelow(Format.rowKey(range.indexId(), range.high()));
        more;
        more = at.previous()) {
      byte[] key = at.key();
      if (Arrays.compareUnsigned(key, start) < 0) {
        break;
      }
      if (bytes >= maxBytes) {
        low = Format.indexKey(found.getLast().key());
        break;
      }
      byte[] value = at.value();
      found.add(new Row(key, value));
      bytes += key.length + value.length;
    }
    found.reversed().forEach(row -> append(row.key(), row.value()));
    return new KeyRange(range.indexId(), low, range.high());
  }

  private void append(byte[] key, byte[] value) {
    int keyLength = key.length - Format.KEY_PREFIX_BYTES;
    int rowLength = Format.rowLength(value);
    out.varLong(keyLength).raw(key, Format.KEY_PREFIX_BYTES, keyLength);
    out.varLong(rowLength).raw(value, 1, rowLength);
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
