package tidemark.builtin.database.commit;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.database.txn.PartRun;
import tidemark.builtin.database.txn.Request;
import tidemark.builtin.database.txn.Stage;
import tidemark.builtin.database.txn.Transaction;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Database;
import tidemark.origin.History;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.store.replica.Writer;
import tidemark.store.rows.Environment;
import tidemark.store.rows.StoreErrors;
import tidemark.store.rows.StoreLimits;
import tidemark.store.rows.View;
import tidemark.store.state.Outcomes;

/**
 * Runs writes while this replica leads. All of it is forgotten when the tenure ends.
 *
 * <p>A small part runs right here, on top of every commit so far, so it cannot conflict with
 * anything however hot its rows. If it proves large it starts again as a {@link Job}. Either way
 * its outcome goes into the open batch, and is released only when that batch is durable. {@link
 * Stage} names the states on the way, and the steps between them.
 *
 * <p>Calls run one way. This class chooses a part's path, a job follows the long one, and both end
 * it in the {@link Ledger}. {@link Turns} and {@link Reservation} only hold tasks until their time.
 */
final class Tenure implements Writer, Speculator.Decider {
  private static final int MAX_OPEN = 20_000;
  private static final long IDLE_LIMIT_NANOS = 60 * Scheduler.SECONDS;
  private static final long SWEEP_NANOS = Scheduler.SECONDS;
  private static final long CANCELLING_NANOS = 20 * Scheduler.MILLIS;

  private final Pipeline pipeline;
  private final Environment environment;
  private final StoreLimits limits;
  private final Ledger ledger;
  private final JobCommons commons;
  private final Speculator speculator;
  private final Set<Reply<Long>> proofs = new LinkedHashSet<>();
  private long sweptNanos;
  private long cancelledNanos;
  private boolean isOver;

  Tenure(Pipeline pipeline, Environment environment, StoreLimits limits, LongAdder retries) {
    this.pipeline = pipeline;
    this.environment = environment;
    this.limits = limits;
    this.ledger = new Ledger(pipeline, environment.nanos());
    this.commons = new JobCommons(environment, limits, retries);
    this.speculator = new Speculator(this, pipeline, environment, limits);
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
  public void prove(boolean isUrgent, Reply<Long> reply) {
    proofs.add(reply);
    pipeline.afterBatch(
        closedTs -> {
          proofs.remove(reply);
          reply.succeed(closedTs);
        });
  }

  @Override
  public boolean join(Write write, long issuedTs, Reply<WriteOutcome> reply) {
    return ledger.join(new Request(write, issuedTs), reply);
  }

  @Override
  public void submit(
      Write write, long issuedTs, @Nullable SqlException refusal, Reply<WriteOutcome> reply) {
    Request request = new Request(write, issuedTs);
    long ageMicros = pipeline.timestamps().now() - request.issuedTs;
    OpenTransaction known = ledger.transaction(request.write.transaction());
    if (ageMicros > Database.START_WITHIN_MICROS || predatesRestore(request)) {
      reply.fail(
          new SqlException(
              SqlState.OUTCOME_UNKNOWN, "the write is too old for its outcome to be known"));
    } else if (-ageMicros > Outcomes.EARLY_MICROS) {
      reply.fail(StoreErrors.unavailable("the write is dated ahead of the database's clock"));
    } else if (known != null && known.isBusy) {
      reply.fail(StoreErrors.overloaded("parts of this transaction at once"));
    } else if (known == null && ledger.openCount() >= MAX_OPEN) {
      reply.fail(StoreErrors.overloaded("open transactions"));
    } else {
      ledger.add(request, reply);
      if (refusal == null) {
        run(request);
      } else {
        ledger.abort(request, List.of(), refusal);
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
    OpenTransaction known = ledger.transaction(write.transaction());
    History history = Objects.requireNonNull(pipeline.view().history());
    if (write.token() > pipeline.timestamps().last() || history.hasLost(write.token())) {
      String why = "token " + write.token() + " was never issued, or was lost in a restore";
      ledger.abort(request, List.of(), new SqlException(SqlState.INVALID_PARAMETER_VALUE, why));
    } else if (write.ending() == Write.Ending.ROLL_BACK && write.steps().isEmpty()) {
      ledger.finish(request, null, new WriteOutcome(List.of(), null, pipeline.timestamps().last()));
    } else if (write.part() != (known == null ? 0 : known.nextPart)) {
      ledger.abort(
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
  public void settleFirst(SmallRun attempt) {
    settle(attempt, null);
  }

  /** Runs a part here and now. */
  private void runSmall(Request request, @Nullable SmallTransaction before) {
    if (before != null && !before.check(pipeline)) {
      ledger.abort(request, List.of(), StoreErrors.staleRead());
      return;
    }
    SmallTransaction small =
        before == null
            ? new SmallTransaction(pipeline.plans(), limits, environment.nanos())
            : before.copy();
    small.transaction.adopt(pipeline.plans());
    settle(
        SmallRun.run(request, small, pipeline.view(), pipeline.layers(), pipeline.sequences()),
        before);
  }

  /** Acts on an attempt whose reads hold at the head. Before it, the transaction was as given. */
  private void settle(SmallRun attempt, @Nullable SmallTransaction before) {
    Request request = attempt.request();
    SmallTransaction small = attempt.small();
    Transaction transaction = small.transaction;
    PartRun execution = attempt.execution();
    if (!attempt.isComplete()
        || (request.write.ending() == Write.Ending.STAY_OPEN && !ledger.hasRoomFor(small))) {
      startJob(request, before);
      return;
    }
    if (!ledger.areCurrent(execution.earlier())) {
      ledger.abort(request, List.of(), StoreErrors.staleRead());
      return;
    }
    long label = pipeline.timestamps().last();
    small.checkedTs = label;
    if (execution.error() == null
        && request.write.ending() == Write.Ending.COMMIT
        && !transaction.changes().isEmpty()) {
      if (commons.reservation.blocks(request, transaction)) {
        park(request, before);
        return;
      }
      label = ledger.commit(transaction, List.of());
    }
    ledger.finish(request, small, new WriteOutcome(execution.results(), execution.error(), label));
  }

  private void park(Request request, @Nullable SmallTransaction before) {
    if (commons.reservation.isFull()) {
      ledger.shed(request, StoreErrors.overloaded("writes waiting for a large transaction"));
      return;
    }
    if (before != null) {
      before.isBusy = true;
    }
    request.enter(Stage.PARKED);
    commons.reservation.await(
        () -> {
          if (!request.stage().isOver()) {
            request.enter(Stage.ARRIVED);
            run(request);
          }
        });
  }

  private void startJob(Request request, @Nullable SmallTransaction before) {
    if (commons.isFull()) {
      ledger.shed(request, StoreErrors.overloaded("large transactions"));
      return;
    }
    Job job =
        new Job(
            ledger,
            pipeline,
            commons,
            request.write.transaction(),
            before == null ? new Transaction(pipeline.plans(), limits) : before.transaction);
    if (before != null) {
      job.inherit(before.readings);
    }
    job.isBusy = true;
    ledger.keepOpen(request.write.transaction(), job);
    job.run(request);
  }

  /** Drops idle transactions, and checks the small ones before the log's memory lets go. */
  @Override
  public void onTick(long nowNanos) {
    pipeline.onTick(nowNanos);
    if (nowNanos - cancelledNanos >= CANCELLING_NANOS) {
      cancelledNanos = nowNanos;
      ledger.cancelUnwanted();
    }
    if (nowNanos - sweptNanos < SWEEP_NANOS) {
      return;
    }
    sweptNanos = nowNanos;
    ledger.largeResults().expire();
    for (UUID id : ledger.openIds()) {
      OpenTransaction transaction = Objects.requireNonNull(ledger.transaction(id));
      if (!transaction.isBusy && nowNanos - transaction.lastUsedNanos > IDLE_LIMIT_NANOS) {
        ledger.forget(id);
      } else if (transaction instanceof SmallTransaction small) {
        small.check(pipeline);
      } else if (transaction instanceof Job job && job.lagBytes() > limits.transactionBytes()) {
        Request request = job.request();
        if (request == null) {
          ledger.forget(id);
        } else {
          ledger.abort(
              request, List.of(), StoreErrors.overloaded("commits during one slow statement"));
        }
      }
    }
  }

  @Override
  public void end(SqlException why) {
    isOver = true;
    ledger.forgetAll();
    pipeline.close();
    proofs.forEach(reply -> reply.fail(why));
    ledger.failAll(why);
  }

  @Override
  public boolean isOver() {
    return isOver;
  }
}
