package tidemark.builtin.database.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.database.txn.BulkRewrite;
import tidemark.builtin.database.txn.Changes;
import tidemark.builtin.database.txn.Commit;
import tidemark.builtin.database.txn.PartRun;
import tidemark.builtin.database.txn.ReadIndex;
import tidemark.builtin.database.txn.Reading;
import tidemark.builtin.database.txn.Rebase;
import tidemark.builtin.database.txn.Request;
import tidemark.builtin.database.txn.Stage;
import tidemark.builtin.database.txn.Transaction;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.origin.WriteOutcome.StepResult;
import tidemark.sql.planner.Plans;
import tidemark.store.rows.Environment;
import tidemark.store.rows.SortedChunks;
import tidemark.store.rows.StoreErrors;
import tidemark.store.rows.View;

/**
 * A transaction too large for the sequencer. It passes back and forth between the sequencer and a
 * worker, and only one of them has it at a time.
 *
 * <p>Each part runs on a durable snapshot. To commit, the job then chases the head of the chain of
 * commits: a worker checks those that it has missed and packs the rows into a run, the run is
 * staged, and so on until what remains is little enough for the sequencer to check and commit in
 * one step.
 */
final class Job extends OpenTransaction implements PartRun.Observer, BulkRewrite.Host {
  private static final long TIME_LIMIT_NANOS = 600 * Scheduler.SECONDS;
  private static final int ROWS_PER_CHECK = 256;
  private static final int BYTES_PER_CHECK = 1 << 20;

  /** After this many rounds the sequencer does the rest, however much that is. */
  private static final int MAX_ROUNDS = 30;

  private final Ledger ledger;
  private final JobCommons commons;
  private final UUID id;
  private final Pipeline pipeline;
  private final List<Long> runIds = new ArrayList<>();
  private Transaction transaction;
  private ReadIndex reads = new ReadIndex();
  private @Nullable Rebase rebase;
  private @Nullable Request request;
  private List<StepResult> results = List.of();
  private long deadlineNanos;
  private long chargedBytes;
  private int rowsSinceCheck;
  private long checkedRowBytes;
  private int rounds;
  private long workingBytes;
  private long resultBytes;

  /** The part that has asked for a turn, if any has. */
  private @Nullable Request inLine;

  /** The last commit that is known not to conflict; null before the first snapshot. */
  private volatile @Nullable Commit position;

  private volatile boolean isOver;

  /** The statement, if it runs out of turn. It may then change only as many rows as are listed. */
  private @Nullable BulkRewrite outOfTurn;

  private volatile boolean needsTurn;

  Job(Ledger ledger, Pipeline pipeline, JobCommons commons, UUID id, Transaction transaction) {
    this.id = id;
    this.ledger = ledger;
    this.pipeline = pipeline;
    this.commons = commons;
    this.transaction = transaction;
    commons.countIn();
  }

  /** Takes over what the transaction read while it was small, which is unchanged up to the head. */
  void inherit(List<Reading> readings) {
    readings.forEach(reads::add);
    position = pipeline.head();
  }

  @Nullable Request request() {
    return request;
  }

  /** The memory that it keeps from the collector by being behind. */
  long lagBytes() {
    Commit at = position;
    return at == null ? 0 : pipeline.head().bytesSince(at);
  }

  void run(Request part) {
    request = part;
    results = List.of();
    deadlineNanos = commons.environment.nanos().getAsLong() + TIME_LIMIT_NANOS;
    if (Rebase.onlyCall(part.write) == null) {
      startAfterBatch(part);
      return;
    }
    part.enter(Stage.SIZING);
    inLine = part;
    onWorker(
        () -> {
          BulkRewrite rewrite = BulkRewrite.of(part.write, transaction.plans());
          return () -> {
            outOfTurn = rewrite == null || commons.turns.tryTake(part, rewrite) ? null : rewrite;
            startAfterBatch(part);
          };
        });
  }

  /** The snapshot must hold all that is sequenced: the token, and what a reservation missed. */
  private void startAfterBatch(Request part) {
    if (!isOver) {
      part.enter(Stage.AWAITING_SNAPSHOT);
      pipeline.afterBatch(_ -> start(part));
    }
  }

  private void awaitTurn(Request part) {
    BulkRewrite rewrite = Objects.requireNonNull(outOfTurn);
    part.enter(Stage.AWAITING_TURN);
    reset();
    if (!commons.turns.await(part, rewrite, () -> startAfterBatch(part))) {
      ledger.abort(part, List.of(), StoreErrors.overloaded("bulk statements waiting their turn"));
    }
  }

  /** Frees what it holds. A worker that has it stops at its next row. */
  @Override
  void end() {
    isOver = true;
    commons.countOut();
    position = null;
    abandonRuns();
    commons.reservation.release(id);
    if (inLine != null) {
      commons.turns.leave(inLine);
    }
    charge(0);
  }

  private void start(Request part) {
    if (isOver) {
      return;
    }
    part.enter(Stage.RUNNING);
    View view = pipeline.view().retain();
    Commit snapshot = pipeline.applied();
    if (position == null) {
      position = snapshot;
    }
    onWorker(
        () -> {
          try {
            return execute(part, view, snapshot);
          } finally {
            view.release();
          }
        });
  }

  private Runnable execute(Request part, View view, Commit snapshot) {
    if (!part.write.steps().isEmpty() || part.write.ending() != Write.Ending.COMMIT) {
      rebase = null;
    }
    if (!catchUp(snapshot)) {
      return this::onConflict;
    }
    transaction.adopt(view.plans());
    workingBytes = 0;
    resultBytes = 0;
    PartRun execution =
        new PartRun(part, transaction, view, view.layers(), pipeline.sequences(), this);
    if (!execution.run()) {
      if (needsTurn) {
        return () -> awaitTurn(part);
      }
      return () -> ledger.refuse(part, StoreErrors.unavailable("the statement was interrupted"));
    }
    if (execution.error() == null && part.write.ending() == Write.Ending.STAY_OPEN) {
      // Many parts, each too small to reach a checkpoint, may add up.
      onCheckpoint();
    }
    results = execution.results();
    boolean commits =
        execution.error() == null
            && part.write.ending() == Write.Ending.COMMIT
            && !transaction.changes().isEmpty();
    if (execution.error() == null && results.size() == 1) {
      rebase = Rebase.of(part.write, transaction, results.getFirst().rowCount());
    }
    SortedChunks run = commits ? maybeFreeze() : null;
    long snapshotTs = view.closedTs();
    return () -> {
      if (!ledger.areCurrent(execution.earlier())) {
        ledger.abort(part, List.of(), StoreErrors.staleRead());
      } else if (!ledger.largeResults().admit(results)) {
        ledger.abort(part, List.of(), StoreErrors.overloaded("large results of writes"));
      } else if (commits) {
        rounds = 0;
        stageAndChase(run);
      } else {
        request = null;
        workingBytes = 0;
        resultBytes = 0;
        charge(transaction.changes().memoryBytes() + reads.memoryBytes());
        ledger.finish(part, this, new WriteOutcome(results, execution.error(), snapshotTs));
      }
    };
  }

  private void stageAndChase(@Nullable SortedChunks run) {
    if (run == null) {
      chase();
    } else {
      Objects.requireNonNull(request).enter(Stage.STAGING);
      runIds.add(pipeline.stage(run, this::chase));
    }
  }

  private void chase() {
    if (isOver) {
      return;
    }
    Request part = Objects.requireNonNull(request);
    part.enter(Stage.CHASING);
    Commit head = pipeline.head();
    if (commons.reservation.blocks(part, transaction)) {
      holdBack(part);
    } else if (head.rowsSince(Objects.requireNonNull(position)) > commons.limits.inlineRows()
        && ++rounds < MAX_ROUNDS) {
      onWorker(
          () -> {
            if (!catchUp(head)) {
              return this::onConflict;
            }
            SortedChunks run = maybeFreeze();
            return () -> stageAndChase(run);
          });
    } else if (!catchUp(head)) {
      onConflict();
    } else if (commons.reservation.blocks(part, transaction)) {
      holdBack(part);
    } else {
      commit();
    }
  }

  private void holdBack(Request part) {
    part.enter(Stage.HELD_BACK);
    commons.reservation.await(this::chase);
  }

  private void commit() {
    if (rebase != null && !results.isEmpty()) {
      results = List.of(new StepResult(rebase.rowCount(), List.of(), results.getFirst().rows()));
    } else if (rebase != null && rebase.hasChangedRowCount()) {
      // The client was told the count when the statement ran, in the part before this one.
      onConflict();
      return;
    }
    long commitTs = ledger.commit(transaction, List.copyOf(runIds));
    runIds.clear();
    ledger.finish(Objects.requireNonNull(request), this, new WriteOutcome(results, null, commitTs));
  }

  private void onConflict() {
    Request part = Objects.requireNonNull(request);
    if (part.write.part() > 0) {
      ledger.abort(part, results, StoreErrors.staleRead());
      return;
    }
    ReadIndex lost = rebase == null ? reads : null;
    reset();
    commons.retries.increment();
    part.enter(Stage.AWAITING_RESERVATION);
    commons.reservation.reserve(part, lost, () -> startAfterBatch(part));
  }

  /** Forgets a run. The next never waits for a turn, as it may then hold the reservation. */
  private void reset() {
    abandonRuns();
    transaction = new Transaction(pipeline.plans(), commons.limits);
    reads = new ReadIndex();
    rebase = null;
    position = null;
    outOfTurn = null;
    needsTurn = false;
    charge(0);
  }

  /** Checks the commits up to this one. False if one of them conflicts. */
  @SuppressWarnings("ReferenceEquality")
  private boolean catchUp(Commit target) {
    Commit at = position;
    while (at != null && at != target) {
      at = at.next();
      Plans newPlans = at.newPlans();
      if (isOver
          || (newPlans != null && !transaction.survives(newPlans))
          || (rebase == null ? reads.conflictsWith(at) : !rebase.pass(at, reads))) {
        return false;
      }
    }
    position = at;
    return at != null;
  }

  private @Nullable SortedChunks maybeFreeze() {
    Changes changes = transaction.changes();
    return changes.needsStaging() ? changes.freeze(transaction.catalog()) : null;
  }

  private void abandonRuns() {
    runIds.forEach(pipeline::abandon);
    runIds.clear();
  }

  /** Does work on a worker, and then the task that it returns in the sequencer. */
  private void onWorker(Supplier<Runnable> work) {
    Request part = Objects.requireNonNull(request);
    Environment environment = commons.environment;
    environment
        .writers()
        .execute(
            part.planningNanos(),
            () -> {
              Runnable next = attempt(work, part);
              environment
                  .sequencer()
                  .execute(
                      () -> {
                        if (isOver) {
                          charge(0);
                        } else {
                          next.run();
                        }
                      });
            });
  }

  private Runnable attempt(Supplier<Runnable> work, Request part) {
    try {
      return work.get();
    } catch (RuntimeException | StackOverflowError e) {
      SqlException error =
          e instanceof PartRun.Interrupted && isOver
              ? SqlException.cancelled()
              : SqlException.of(e);
      return () -> ledger.abort(part, List.of(), error);
    }
  }

  @Override
  public void onRow() {
    if (++rowsSinceCheck >= ROWS_PER_CHECK
        || transaction.changes().rows().bytes() >= checkedRowBytes + BYTES_PER_CHECK) {
      onCheckpoint();
    }
  }

  @Override
  public void onCheckpoint() {
    rowsSinceCheck = 0;
    checkedRowBytes = transaction.changes().rows().bytes();
    check(
        transaction.changes().memoryBytes() + reads.memoryBytes() + workingBytes + resultBytes, 0);
  }

  @Override
  public void onPulse() {
    commons.environment.writers().giveWay(() -> !isOver);
    if (isOver) {
      throw new PartRun.Interrupted();
    }
  }

  @Override
  public void onWorkingBytes(long bytes) {
    workingBytes = bytes;
    onCheckpoint();
  }

  /** The bytes are copied as they grow, and again on their way out. */
  @Override
  public void onResultBytes(long bytes) {
    resultBytes = 3 * bytes;
    onCheckpoint();
  }

  @Override
  public BulkRewrite.Host host() {
    return this;
  }

  @Override
  public Executor helpers() {
    return commons.environment.copiers();
  }

  @Override
  public void check(long bytes, long changedRows) {
    if (outOfTurn != null && changedRows > commons.limits.bulkRows()) {
      needsTurn = true;
    }
    onPulse();
    if (needsTurn) {
      throw new PartRun.Interrupted();
    }
    if (commons.environment.nanos().getAsLong() > deadlineNanos) {
      throw StoreErrors.timedOut();
    }

    long limit = commons.limits.transactionBytes();
    if (bytes > limit) {
      throw StoreErrors.tooLarge("the memory that the transaction needs", limit);
    }
    if (charge(bytes) > limit + limit / 4) {
      throw StoreErrors.overloaded("rows in uncommitted transactions");
    }
  }

  @Override
  public void onRead(Reading reading) {
    reads.add(reading);
    onRow();
  }

  /** Sets this job's share of the memory that all hold, and gives the total. */
  private synchronized long charge(long bytes) {
    long total = commons.heldBytes.addAndGet(bytes - chargedBytes);
    chargedBytes = bytes;
    return total;
  }
}
