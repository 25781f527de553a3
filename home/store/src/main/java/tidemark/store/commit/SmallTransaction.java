package tidemark.store.commit;

import java.util.ArrayList;
import java.util.List;
import tidemark.sql.plan.Plans;
import tidemark.store.rows.StoreLimits;
import tidemark.store.txn.Execution;
import tidemark.store.txn.Reading;
import tidemark.store.txn.Transaction;

/** A transaction whose parts have all run in the sequencer. */
final class SmallTransaction extends OpenTransaction implements Execution.Observer {
  private static final int MAX_WRITTEN_BYTES = 128 << 10;

  final Transaction transaction;
  final List<Reading> readings = new ArrayList<>(2);

  /** What it has read is known to be unchanged up to here, unless it is doomed. */
  long checkedTs;

  boolean isDoomed;
  private int rowsLeft;

  SmallTransaction(Plans plans, StoreLimits limits) {
    this(new Transaction(plans, limits), limits.inlineRows());
  }

  /** The rows are those that it may touch, in all its parts together, before it needs a worker. */
  private SmallTransaction(Transaction transaction, int rows) {
    this.transaction = transaction;
    this.rowsLeft = rows;
  }

  SmallTransaction copy() {
    SmallTransaction copy = new SmallTransaction(transaction.copy(), rowsLeft);
    copy.readings.addAll(readings);
    return copy;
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
  public void onRow() {
    if (--rowsLeft < 0 || transaction.changes().rows().bytes() > MAX_WRITTEN_BYTES) {
      throw new Execution.Interrupted();
    }
  }

  @Override
  public void onCheckpoint() {
    throw new Execution.Interrupted();
  }

  @Override
  public void onRead(Reading reading) {
    onRow();
    readings.add(reading);
  }
}
