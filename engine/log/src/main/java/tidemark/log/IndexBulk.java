package tidemark.log;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.sql.RowRewrite;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;

/** A {@link BulkChange} as one index sees it. Any thread may use it. */
public final class IndexBulk {
  private static final long ALL_COLUMNS = -1;

  private final long commitTs;
  private final long firstTs;
  private final int indexId;
  private final long changedColumns;
  private final boolean reordered;
  private final @Nullable Supplier<RowRewrite> rewrites;

  /** Low key to high key, of ranges that do not overlap. */
  private final TreeMap<byte[], byte[]> spans = new TreeMap<>(Arrays::compareUnsigned);

  IndexBulk(BulkChange change, int indexId, @Nullable Supplier<RowRewrite> rewrites) {
    this.commitTs = change.commitTs();
    this.firstTs = change.firstTs();
    this.indexId = indexId;
    this.changedColumns = change.changedColumns();
    this.reordered = change.reorderedIndexes().contains(indexId);
    this.rewrites = reordered ? null : rewrites;
    change.ranges().stream()
        .filter(range -> range.indexId() == indexId)
        .sorted(Comparator.comparing(KeyRange::low, Arrays::compareUnsigned))
        .forEachOrdered(this::addSpan);
  }

  private void addSpan(KeyRange range) {
    Map.Entry<byte[], byte[]> last = spans.lastEntry();
    if (last == null || Arrays.compareUnsigned(last.getValue(), range.low()) < 0) {
      spans.put(range.low(), range.high());
    } else if (Arrays.compareUnsigned(last.getValue(), range.high()) < 0) {
      spans.put(last.getKey(), range.high());
    }
  }

  public long commitTs() {
    return commitTs;
  }

  long firstTs() {
    return firstTs;
  }

  public int indexId() {
    return indexId;
  }

  long changedColumns() {
    return changedColumns;
  }

  /** How to repeat the change on this index's rows, or null if they must be fetched again. */
  public @Nullable RowRewrite rewrite() {
    return rewrites == null ? null : rewrites.get();
  }

  /** False only if no row in the range changed. */
  public boolean mayTouch(KeyRange range) {
    Map.Entry<byte[], byte[]> span = spans.lowerEntry(range.high());
    return span != null
        && Arrays.compareUnsigned(span.getValue(), range.low()) > 0
        && (rewrites == null || rewrites.get().maySelect(range));
  }

  boolean affects(Scanned scanned, ScanFilters filters) {
    boolean inPlace = !reordered && changedColumns != ALL_COLUMNS;
    return (!inPlace || (changedColumns & filters.columns(scanned.scan())) != 0)
        && mayTouch(scanned.range());
  }
}
