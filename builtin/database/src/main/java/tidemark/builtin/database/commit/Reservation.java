package tidemark.builtin.database.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.database.txn.Changes;
import tidemark.builtin.database.txn.Commit;
import tidemark.builtin.database.txn.ReadIndex;
import tidemark.builtin.database.txn.Request;
import tidemark.builtin.database.txn.Transaction;

/**
 * Lets a large transaction that has lost a conflict win its next run: commits that would spoil what
 * it read last time wait until it has finished. One transaction holds it at a time, and the holder
 * waits for nobody, so there is no deadlock.
 */
final class Reservation {
  private static final int MAX_WAITING = 16_384;

  /** After this many lost runs, what it reads is plainly not steady, and every commit waits. */
  private static final int MAX_LOSSES = 4;

  private final Executor sequencer;
  private final List<ReadIndex> reserved = new ArrayList<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private @Nullable UUID holder;
  private int losses;

  Reservation(Executor sequencer) {
    this.sequencer = sequencer;
  }

  /**
   * Adds to what a transaction has reserved, and then runs the task, which may mean waiting for its
   * turn.
   *
   * @param reads null to hold off only bulk commits and schema changes
   */
  void reserve(Request part, @Nullable ReadIndex reads, Runnable then) {
    if (part.stage().isOver()) {
      return;
    }
    if (holder != null && !holder.equals(part.write.transaction())) {
      waiting.add(() -> reserve(part, reads, then));
      return;
    }
    holder = part.write.transaction();
    losses++;
    if (reads != null) {
      reserved.add(reads);
    }
    then.run();
  }

  /** Whether this transaction must wait before it commits. */
  boolean blocks(Request part, Transaction transaction) {
    if (holder == null || holder.equals(part.write.transaction())) {
      return false;
    }
    Changes changes = transaction.changes();
    if (losses >= MAX_LOSSES || changes.isBulk() || changes.newCatalog() != null) {
      return true;
    }
    Commit commit = new Commit().followedBy(transaction, 0);
    return reserved.stream().anyMatch(reads -> reads.conflictsWith(commit));
  }

  boolean isFull() {
    return waiting.size() >= MAX_WAITING;
  }

  void await(Runnable task) {
    waiting.add(task);
  }

  void release(UUID transaction) {
    if (transaction.equals(holder)) {
      holder = null;
      losses = 0;
      reserved.clear();
      waiting.forEach(sequencer::execute);
      waiting.clear();
    }
  }
}
