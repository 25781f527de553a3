package tidemark.builtin.database.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import tidemark.builtin.database.txn.PartRun;
import tidemark.builtin.database.txn.Reading;
import tidemark.builtin.database.txn.Transaction;
import tidemark.core.Scheduler;
import tidemark.sql.planner.Plans;
import tidemark.store.rows.StoreLimits;

/** A transaction whose parts have all run in the sequencer. */
final class SmallTransaction extends OpenTransaction implements PartRun.Observer {
  private static final int MAX_WRITTEN_BYTES = 128 << 10;
  private static final int MAX_READ_BYTES = 512 << 10;
  private static final int BYTES_PER_RANGE = 200;

  /** How long it may keep the sequencer, once it has done enough work to be timed at all. */
  private static final long MAX_NANOS = 2 * Scheduler.MILLIS;

  final Transaction transaction;
  final List<Reading> readings = new ArrayList<>(2);

  /** What it has read is known to be unchanged up to here, unless it is doomed. */
  long checkedTs;

  boolean isDoomed;
  private int rowsLeft;
  private long readBytes;
  private final LongSupplier nanos;
  private long deadlineNanos;

  SmallTransaction(Plans plans, StoreLimits limits, LongSupplier nanos) {
    this(new Transaction(plans, limits), limits.inlineRows(), nanos);
  }

  /** The rows are those that it may touch, in all its parts together, before it needs a worker. */
  private SmallTransaction(Transaction transaction, int rows, LongSupplier nanos) {
    this.nanos = nanos;
    this.transaction = transaction;
    this.rowsLeft = rows;
  }

  SmallTransaction copy() {
    SmallTransaction copy = new SmallTransaction(transaction.copy(), rowsLeft, nanos);
    copy.readings.addAll(readings);
    copy.readBytes = readBytes;
    return copy;
  }

  /** It keeps the rows that it replaces as well as the new ones. */
  @Override
  long unchargedBytes() {
    return 2 * transaction.changes().memoryBytes() + readBytes;
  }

  /** Whether all that it has read is still so. */
  boolean check(Pipeline pipeline) {
    for (Reading reading : readings) {
      isDoomed = isDoomed || !pipeline.isUnchanged(reading, checkedTs);
    }
    checkedTs = pipeline.timestamps().last();
    return !isDoomed;
  }

  @Override
  void onSchemaChange(Plans plans) {
    isDoomed |= !transaction.survives(plans);
  }

  @Override
  public void onRow() {
    if (--rowsLeft < 0
        || transaction.changes().rows().bytes() > MAX_WRITTEN_BYTES
        || readBytes > MAX_READ_BYTES) {
      throw new PartRun.Interrupted();
    }
  }

  @Override
  public void onPulse() {
    long nowNanos = nanos.getAsLong();
    if (deadlineNanos == 0) {
      deadlineNanos = nowNanos + MAX_NANOS;
    } else if (nowNanos > deadlineNanos) {
      throw new PartRun.Interrupted();
    }
  }

  @Override
  public void onCheckpoint() {
    throw new PartRun.Interrupted();
  }

  @Override
  public void onWorkingBytes(long bytes) {
    throw new PartRun.Interrupted();
  }

  @Override
  public void onResultBytes(long bytes) {
    throw new PartRun.Interrupted();
  }

  @Override
  public void onRead(Reading reading) {
    readBytes += reading.keptBytes() + (long) BYTES_PER_RANGE * reading.scanned().size();
    onRow();
    readings.add(reading);
  }
}
