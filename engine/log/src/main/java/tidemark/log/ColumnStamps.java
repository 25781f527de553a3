package tidemark.log;

import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;

/** When each column of a table was last changed. One thread stamps, and any may read. */
final class ColumnStamps {
  /** An insert or a delete matters even to a query that reads no column. */
  private volatile long wholeRowTs;

  private volatile @Nullable AtomicLongArray byColumn;

  // Most changes of a seal repeat its earlier ones' columns, and cost only a look at these.
  private long lastTs;
  private long lastColumns;

  static boolean meet(long changedColumns, long readColumns) {
    return changedColumns == Rows.ALL_COLUMNS || (changedColumns & readColumns) != 0;
  }

  void stamp(long columns, long ts) {
    if (ts != lastTs) {
      lastTs = ts;
      lastColumns = 0;
    }
    if ((columns & ~lastColumns) != 0) {
      stampAnew(columns & ~lastColumns, ts);
    }
  }

  private void stampAnew(long columns, long ts) {
    lastColumns |= columns;
    if (lastColumns == Rows.ALL_COLUMNS) {
      wholeRowTs = ts;
      return;
    }
    AtomicLongArray stamps = byColumn;
    if (stamps == null) {
      stamps = new AtomicLongArray(Long.SIZE);
      byColumn = stamps;
    }
    for (long left = columns; left != 0; left &= left - 1) {
      stamps.setRelease(Long.numberOfTrailingZeros(left), ts);
    }
  }

  boolean isAnyAfter(long columns, long ts) {
    AtomicLongArray stamps = byColumn;
    for (long left = columns; left != 0 && stamps != null; left &= left - 1) {
      if (stamps.getAcquire(Long.numberOfTrailingZeros(left)) > ts) {
        return true;
      }
    }
    return wholeRowTs > ts;
  }
}
