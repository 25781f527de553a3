package tidemark.store.commit;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Database;
import tidemark.origin.History;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.origin.WriteOutcome.StepResult;
import tidemark.store.intake.Leadership;
import tidemark.store.rows.Environment;
import tidemark.store.rows.StoreErrors;
import tidemark.store.rows.StoreLimits;
import tidemark.store.rows.View;
import tidemark.store.state.Outcomes;
import tidemark.store.txn.Execution;
import tidemark.store.txn.Request;
import tidemark.store.txn.Stage;
import tidemark.store.txn.Transaction;

/**
 * Runs writes while this replica leads. All of it is forgotten when the tenure ends.
 *
 * <p>A small part runs right here, on top of every commit so far, so it cannot conflict with
 * anything however hot its rows. If it proves large it starts again as a {@link Job}. Either way
 * its outcome goes into the open batch, and is released only when that batch is durable. {@link
 * Stage} names the states on the way, and the steps between them.
 */
final class Tenure implements Leadership, Speculator.Decider {
  private static final int MAX_OPEN = 20_000;
  private static final int MAX_JOBS = 1_024;

  private static final long IDLE_LIMIT_NANOS = 60 * Scheduler.SECONDS;
  private static final long SWEEP_NANOS = Scheduler.SECONDS;
  private static final long CANCELLING_NANOS = 20 * Scheduler.MILLIS;

  private final Pipeline pipeline;
  private final Environment environment;
  private final StoreLimits limits;
  private final LongAdder retries;
  private final Reservation reservation;
  private final Turns turns;
  private final Speculator speculator;
  private final LargeResults largeResults;
  private final Map<Request.Id, Request> running = new LinkedHashMap<>();
  private final Map<UUID, OpenTransaction> open = new LinkedHashMap<>();
  private final Set<Reply<Long>> proofs = new LinkedHashSet<>();
  private final AtomicLong heldBytes = new AtomicLong();
  private int jobs;
  private long sweptNanos;
  private long cancelledNanos;
  private boolean isOver;

  Tenure(Pipeline pipeline, Environment environment, StoreLimits limits, LongAdder retries) {
    this.pipeline = pipeline;
    this.environment = environment;
    this.limits = limits;
    this.retries = retries;
    this.reservation = new Reservation(environment.sequencer());
    this.turns = new Turns(environment.sequencer());
    this.speculator = new Speculator(this, pipeline, environment, limits);
    this.largeResults = new LargeResults(environment.nanos());
  }

  @Override
  public void onApplied(View newest) {
    pipeline.onApplied(newest);
  }

  @Override
  public long stalledNanos(long nowNanos) {
    return pipeline.stalledNanos(nowNanos);
  }

  @Override
  public void prove(Reply<Long> reply) {
    proofs.add(reply);
    pipeline.afterBatch(
        closedTs -> {
          proofs.remove(reply);
          reply.succeed(closedTs);
        });
  }

  /**
   * Whether the same write is under way, or only this tenure has its outcome. If so, the reply will
   * get that.
   */
  boolean join(Request repeat, Reply<WriteOutcome> reply) {
    WriteOutcome kept = largeResults.find(repeat.id());
    if (kept != null) {
      reply.succeed(kept);
      return true;
    }
    Request first = running.get(repeat.id());
    return first != null && first.replies.add(reply);
  }

  /** Takes a write that is not under way and has no recorded outcome. It runs it, or refuses it. */
  void submit(Request request, @Nullable SqlException refusal, Reply<WriteOutcome> reply) {
    long ageMicros = pipeline.timestamps().now() - request.issuedTs;
    OpenTransaction known = open.get(request.write.transaction());
    if (ageMicros > Database.WRITE_LIFETIME_MICROS || predatesRestore(request)) {
      reply.fail(
          new SqlException(
              SqlState.OUTCOME_UNKNOWN, "the write is too old for its outcome to be known"));
    } else if (-ageMicros > Outcomes.EARLY_MICROS) {
      reply.fail(StoreErrors.unavailable("the write is dated ahead of the database's clock"));
    } else if (known != null && known.isBusy) {
      reply.fail(StoreErrors.overloaded("parts of this transaction at once"));
    } else if (known == null && open.size() >= MAX_OPEN) {
      reply.fail(StoreErrors.overloaded("open transactions"));
    } else {
      request.replies.add(reply);
      running.put(request.id(), request);
      if (refusal == null) {
        run(request);
      } else {
        abort(request, List.of(), refusal);
      }
    }
  }

  /** Such a write may have been answered in the history that was lost. */
  private boolean predatesRestore(Request request) {
    List<History.Span> lost = Objects.requireNonNull(pipeline.view().history()).lost();
    return !lost.isEmpty() && request.issuedTs <= lost.getLast().throughTs();
  }

  private void run(Request request) {
    if (isOver) {
      return;
    }
    Write write = request.write;
    OpenTransaction known = open.get(write.transaction());
    History history = Objects.requireNonNull(pipeline.view().history());
    if (write.token() > pipeline.timestamps().last() || history.hasLost(write.token())) {
      String why = "token " + write.token() + " was never issued, or was lost in a restore";
      abort(request, List.of(), new SqlException(SqlState.INVALID_PARAMETER_VALUE, why));
    } else if (write.ending() == Write.Ending.ROLL_BACK && write.steps().isEmpty()) {
      finish(request, null, new WriteOutcome(List.of(), null, pipeline.timestamps().last()));
    } else if (write.part() != (known == null ? 0 : known.nextPart)) {
      abort(
          request,
          List.of(),
          StoreErrors.conflict("the transaction was idle too long, or the leader has changed"));
    } else if (known instanceof Job job) {
      job.isBusy = true;
      job.run(request);
    } else if (known instanceof SmallTransaction small) {
      runSmall(request, small);
    } else {
      speculator.submit(request);
    }
  }

  @Override
  public void runFirst(Request request) {
    runSmall(request, null);
  }

  @Override
  public void settleFirst(Attempt attempt) {
    settle(attempt, null);
  }

  /** Runs a part here and now. */
  private void runSmall(Request request, @Nullable SmallTransaction before) {
    if (before != null && !before.check(pipeline)) {
      abort(request, List.of(), StoreErrors.staleRead());
      return;
    }
    SmallTransaction small =
        before == null
            ? new SmallTransaction(pipeline.plans(), limits, environment.nanos())
            : before.copy();
    small.transaction.adopt(pipeline.plans());
    settle(
        Attempt.run(request, small, pipeline.view(), pipeline.layers(), pipeline.sequences()),
        before);
  }

  /** Acts on an attempt whose reads hold at the head. Before it, the transaction was as given. */
  private void settle(Attempt attempt, @Nullable SmallTransaction before) {
    Request request = attempt.request();
    SmallTransaction small = attempt.small();
    Transaction transaction = small.transaction;
    Execution execution = attempt.execution();
    if (!attempt.isComplete()) {
      startJob(request, before);
      return;
    }
    if (!areCurrent(execution.earlier())) {
      abort(request, List.of(), StoreErrors.staleRead());
      return;
    }
    long label = pipeline.timestamps().last();
    small.checkedTs = label;
    if (execution.error() == null
        && request.write.ending() == Write.Ending.COMMIT
        && !transaction.changes().isEmpty()) {
      if (reservation.blocks(request, transaction)) {
        park(request, before);
        return;
      }
      label = commit(transaction, List.of());
    }
    finish(request, small, new WriteOutcome(execution.results(), execution.error(), label));
  }

  private void park(Request request, @Nullable SmallTransaction before) {
    if (reservation.isFull()) {
      shed(request, StoreErrors.overloaded("writes waiting for a large transaction"));
      return;
    }
    if (before != null) {
      before.isBusy = true;
    }
    request.enter(Stage.PARKED);
    reservation.await(
        () -> {
          if (!request.stage().isOver()) {
            request.enter(Stage.ARRIVED);
            run(request);
          }
        });
  }

  private void startJob(Request request, @Nullable SmallTransaction before) {
    if (jobs >= MAX_JOBS) {
      shed(request, StoreErrors.overloaded("large transactions"));
      return;
    }
    Job job =
        new Job(
            this,
            request.write.transaction(),
            before == null ? new Transaction(pipeline.plans(), limits) : before.transaction);
    if (before != null) {
      job.inherit(before.readings);
    }
    jobs++;
    job.isBusy = true;
    open.put(request.write.transaction(), job);
    job.run(request);
  }

  boolean areCurrent(List<Execution.Earlier> reads) {
    for (Execution.Earlier read : reads) {
      if (!pipeline.isUnchanged(read.reading(), read.label())
          || !pipeline.catalogs().meansTheSame(read.reading().shape(), read.label())) {
        return false;
      }
    }
    return true;
  }

  long commit(Transaction transaction, List<Long> runIds) {
    if (transaction.changes().newCatalog() != null) {
      for (OpenTransaction other : open.values()) {
        if (other instanceof SmallTransaction small) {
          small.isDoomed |= !small.transaction.survives(transaction.plans());
        }
      }
    }
    return pipeline.commit(transaction, runIds);
  }

  void abort(Request request, List<StepResult> results, SqlException error) {
    finish(request, null, new WriteOutcome(results, error, pipeline.timestamps().last()));
  }

  /** Gives a part its outcome. The transaction is kept if it has more parts to come. */
  void finish(Request request, @Nullable OpenTransaction transaction, WriteOutcome outcome) {
    request.enter(Stage.DECIDED);
    Write write = request.write;
    if (transaction != null && write.staysOpenAfter(outcome)) {
      transaction.nextPart = write.part() + 1;
      transaction.lastUsedNanos = environment.nanos().getAsLong();
      transaction.isBusy = false;
      open.put(write.transaction(), transaction);
    } else {
      forget(write.transaction());
    }
    boolean isLogged = largeResults.goesInLog(outcome);
    pipeline.record(
        request,
        isLogged ? outcome : null,
        () -> {
          if (!isLogged) {
            largeResults.keep(request.id(), outcome);
          }
          running.remove(request.id());
          request.replies.forEach(reply -> reply.succeed(outcome));
        });
  }

  /** Ends a transaction, and leaves its part with no outcome. */
  void refuse(Request request, SqlException error) {
    forget(request.write.transaction());
    shed(request, error);
  }

  /** Leaves a part with no outcome, and its transaction as it was. */
  private void shed(Request request, SqlException error) {
    request.enter(Stage.SHED);
    OpenTransaction known = open.get(request.write.transaction());
    if (known != null) {
      known.isBusy = false;
    }
    running.remove(request.id());
    request.replies.forEach(reply -> reply.fail(error));
  }

  private void forget(UUID transaction) {
    if (open.remove(transaction) instanceof Job job) {
      jobs--;
      job.end();
    }
  }

  /** Drops idle transactions, and checks the small ones before the log's memory lets go. */
  @Override
  public void onTick(long nowNanos) {
    pipeline.onTick(nowNanos);
    if (nowNanos - cancelledNanos >= CANCELLING_NANOS) {
      cancelledNanos = nowNanos;
      cancelUnwanted();
    }
    if (nowNanos - sweptNanos < SWEEP_NANOS) {
      return;
    }
    sweptNanos = nowNanos;
    largeResults.expire();
    for (UUID id : List.copyOf(open.keySet())) {
      OpenTransaction transaction = Objects.requireNonNull(open.get(id));
      if (!transaction.isBusy && nowNanos - transaction.lastUsedNanos > IDLE_LIMIT_NANOS) {
        forget(id);
      } else if (transaction instanceof SmallTransaction small) {
        small.check(pipeline);
      } else if (transaction instanceof Job job && job.lagBytes() > limits.transactionBytes()) {
        Request request = job.request();
        if (request == null) {
          forget(id);
        } else {
          abort(request, List.of(), StoreErrors.overloaded("commits during one slow statement"));
        }
      }
    }
  }

  @Override
  public void end(SqlException why) {
    isOver = true;
    List.copyOf(open.keySet()).forEach(this::forget);
    pipeline.close();
    proofs.forEach(reply -> reply.fail(why));
    running.values().forEach(request -> request.replies.forEach(reply -> reply.fail(why)));
  }

  /** The error is recorded like any outcome, so no copy of the write can commit afterwards. */
  private void cancelUnwanted() {
    running.values().stream()
        .filter(request -> request.stage().canBeCancelled() && !request.isWanted())
        .toList()
        .forEach(request -> abort(request, List.of(), SqlException.cancelled()));
  }

  @Override
  public boolean isOver() {
    return isOver;
  }

  LargeResults largeResults() {
    return largeResults;
  }

  Pipeline pipeline() {
    return pipeline;
  }

  Environment environment() {
    return environment;
  }

  StoreLimits limits() {
    return limits;
  }

  Reservation reservation() {
    return reservation;
  }

  Turns turns() {
    return turns;
  }

  /** The memory that all jobs hold. Any thread may use it. */
  AtomicLong heldBytes() {
    return heldBytes;
  }

  void countRetry() {
    retries.increment();
  }
}
