package tidemark.log;

import java.util.concurrent.atomic.AtomicLongArray;
import tidemark.core.KeyRange;

/**
 * When and where a table last had {@link Passing} versions. One thread stamps, and any may read.
 */
final class PassingStamps {
  private final ColumnStamps columns = new ColumnStamps();
  private final AtomicLongArray bySlot = new AtomicLongArray(Passing.SLOTS);
  private volatile long anywhereTs;
  private volatile long lastTs;

  void stamp(Passing passing) {
    long ts = passing.commitTs();
    columns.stamp(passing.changedColumns(), ts);
    passing.slots().forEach(slot -> bySlot.setRelease(slot % Passing.SLOTS, ts));
    if (passing.slots().isEmpty() && passing.changedColumns() != 0) {
      anywhereTs = ts;
    }
    lastTs = ts;
  }

  long lastTs() {
    return lastTs;
  }

  boolean mayBeIn(long readColumns, long afterTs) {
    return columns.isAnyAfter(readColumns, afterTs);
  }

  /** The range must fix the first column of its index. */
  boolean mayBeIn(KeyRange range, long afterTs) {
    return anywhereTs > afterTs
        || bySlot.getAcquire(Passing.slotOf(range.indexId(), range.low())) > afterTs;
  }
}
