package tidemark.disk;

import java.io.UncheckedIOException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.disk.blocks.Tree.Reach;
import tidemark.origin.Slice;
import tidemark.rows.StoredRows;

/**
 * Reads the disk's rows at one timestamp, for any threads that may block. If the disk has nothing
 * to offer, or fails, it finds nothing.
 */
record DiskReader(@Nullable DiskView view, LongAdder reads, Consumer<RuntimeException> onFailure)
    implements StoredRows {
  /** Only long scans and copies ask for so much, and they must not flush the hot blocks. */
  private static final int PASSING_BYTES = 32 << 10;

  @Override
  public @Nullable Slice read(KeyRange range, boolean descending, int maxBytes) {
    try {
      reads.increment();
      Reach reach = maxBytes < PASSING_BYTES ? Reach.KEEPING : Reach.PASSING;
      return read(view, range, descending, maxBytes, reach);
    } catch (UncheckedIOException e) {
      onFailure.accept(e);
      return null;
    }
  }

  static @Nullable Slice read(
      @Nullable DiskView view, KeyRange range, boolean descending, int maxBytes, Reach reach) {
    if (view == null) {
      return null;
    }
    Spans coverage = view.contents().coverage();
    int indexId = range.indexId();
    KeyRange span =
        descending ? coverage.below(indexId, range.high()) : coverage.holder(indexId, range.low());
    if (span == null) {
      return null;
    }
    KeyRange covered =
        new KeyRange(
            indexId, Spans.max(range.low(), span.low()), Spans.min(range.high(), span.high()));
    ByteWriter out = new ByteWriter(256);
    KeyRange got =
        descending
            ? view.rows().readDown(covered, maxBytes, reach, out)
            : view.rows().readUp(covered, maxBytes, reach, out);
    return got == null ? null : new Slice(got, view.contents().ts(), out.toBytes());
  }
}
