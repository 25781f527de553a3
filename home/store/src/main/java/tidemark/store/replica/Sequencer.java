package tidemark.store.replica;

import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.origin.TimestampRanges;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.store.intake.Intake;
import tidemark.store.intake.Leadership;
import tidemark.store.intake.Upstream;
import tidemark.store.rows.Environment;
import tidemark.store.rows.Progress;
import tidemark.store.rows.Storage;
import tidemark.store.rows.StoreErrors;
import tidemark.store.rows.StoreLimits;
import tidemark.store.rows.View;
import tidemark.store.state.LogEntry;
import tidemark.store.state.LogEntry.Basis;
import tidemark.store.state.LogEntry.Batch;
import tidemark.store.state.LogEntry.Opening;
import tidemark.store.state.Meta;
import tidemark.store.state.Outcomes;
import tidemark.store.state.ReplicatedLog;

/**
 * Follows the log on the sequencer's thread, and holds a {@link Leadership} while this replica
 * leads.
 *
 * <p>A tenure starts by appending an opening with a random id. When that has been applied, so has
 * every entry that will ever count before it, and the tenure builds on exactly that state. At the
 * first doubt about any entry the tenure ends and another opens, which voids whatever the first
 * still has on its way. So safety rests only on the log being the same everywhere.
 */
final class Sequencer {
  private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);

  /** Recording a refusal takes room too, so after this many the disk must show that it has some. */
  private static final int MAX_RECORDED_REFUSALS = 100_000;

  /**
   * A wall clock that leaps so far may be that of a machine resumed from an old snapshot. Its
   * timestamps could pass those that were lost, in the same epoch, so the tenure ends first.
   */
  private static final long CLOCK_JUMP_MICROS = 5_000_000;

  private static final long MAX_OUTCOME_BYTES = 256 << 20;

  private final Executor thread;
  private final Environment environment;
  private final StoreLimits limits;
  private final Writer.@Nullable Factory writers;
  private final @Nullable Upstream upstream;
  private final StallLimit stallLimit = new StallLimit();
  private Outcomes outcomes = new Outcomes();
  private @Nullable ReplicatedLog log;
  private @Nullable Storage storage;
  private @Nullable Leadership tenure;
  private boolean isLeader;

  /** The tenure that is open or opening; {@link Progress#NO_HISTORY} if there is none. */
  private long tenureId;

  private long openedNanos;
  private long openedClockLeadMicros;
  private long appendedMicros;
  private boolean forgetsEpochs;
  private long restoredAboveTs;
  private long appliedTs;
  private @Nullable SqlException refusal;
  private int recordedRefusals;

  /** Exactly one of {@code upstream} and {@code writers} is given. */
  Sequencer(
      Environment given,
      StoreLimits limits,
      @Nullable Upstream upstream,
      Writer.@Nullable Factory writers) {
    this.upstream = upstream;
    this.thread = given.sequencer();
    this.environment = given.withSequencer(this::execute);
    this.limits = limits;
    this.writers = writers;
  }

  /**
   * Runs a task on the sequencer's thread. If it throws, nothing that the tenure holds is trusted.
   */
  void execute(Runnable task) {
    thread.execute(
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            endTenure();
            throw e;
          }
        });
  }

  void onLoad(Storage newStorage, ReplicatedLog newLog, Outcomes recorded, long aboveTs) {
    endTenure();
    restoredAboveTs = aboveTs;
    Storage.Snapshot stored = newStorage.snapshot();
    appliedTs = Meta.progress(stored).closedTs();
    stored.release();
    storage = newStorage;
    log = newLog;
    outcomes = recorded;
  }

  void onUnload() {
    endTenure();
    log = null;
    isLeader = false;
  }

  void onLeader(boolean isSelf) {
    isLeader = isSelf;
    if (!isSelf) {
      endTenure();
    }
    maybeOpen();
  }

  /**
   * While there is a refusal, new writes get it. Only as a recorded outcome does it settle one.
   * Each call allows more of those.
   */
  void refuseWrites(@Nullable SqlException error) {
    refusal = error;
    recordedRefusals = 0;
  }

  void onApplied(LogEntry entry, View view) {
    appliedTs = view.closedTs();
    if (entry instanceof Batch batch) {
      outcomes.addAll(batch.outcomes(), view.closedTs());
      outcomes.expire(view.closedTs());
    }
    if (entry.tenure() != tenureId) {
      // Entries from before the opening are to be expected; one from after it means another leader.
      if (tenure != null) {
        endTenure();
      }
    } else if (tenure != null) {
      tenure.onApplied(view);
    } else {
      append(
          tenureId,
          new Basis(tenureId, Objects.requireNonNull(view.history()).id(), view.closedTs())
              .encode());
      forgetsEpochs = false;
      tenure = begin(tenureId, view);
      LOG.info("Leading from timestamp {}", view.closedTs());
      tenure.onTick(environment.nanos().getAsLong());
    }
  }

  void onVoid(LogEntry entry) {
    onDoubt(entry.tenure());
  }

  void onTick() {
    long nowNanos = environment.nanos().getAsLong();
    long waitedNanos = tenure == null ? nowNanos - openedNanos : tenure.stalledNanos(nowNanos);
    long limitNanos = stallLimit.at(nowNanos);
    if (waitedNanos > limitNanos) {
      if (tenure != null) {
        LOG.warn(
            "A batch of commits is not durable and applied after {} s: starting afresh",
            limitNanos / Scheduler.SECONDS);
        if (upstream != null) {
          stallLimit.onStall(nowNanos);
        }
      }
      endTenure();
    }
    if (tenure == null) {
      maybeOpen();
    } else {
      tenure.onTick(nowNanos);
    }
  }

  void prove(boolean isUrgent, Reply<Long> reply) {
    if (tenure == null) {
      reply.fail(StoreErrors.notLeading());
    } else {
      tenure.prove(isUrgent, reply);
    }
  }

  void write(Write write, long issuedTs, Reply<WriteOutcome> reply) {
    if (upstream != null) {
      reply.fail(new SqlException("25006", "a mirror takes its writes from PostgreSQL alone"));
      return;
    }
    if (!(tenure instanceof Writer writer)) {
      reply.fail(refusal == null ? StoreErrors.notLeading() : unavailable(refusal));
      return;
    }
    if (writer.join(write, issuedTs, reply)) {
      return;
    }
    WriteOutcome recorded;
    try {
      recorded = outcomes.find(write, issuedTs);
    } catch (SqlException e) {
      reply.fail(e);
      return;
    }
    if (recorded != null) {
      reply.succeed(recorded);
    } else if (refusal != null && recordedRefusals >= MAX_RECORDED_REFUSALS) {
      reply.fail(refusal);
    } else if (outcomes.bytes() > MAX_OUTCOME_BYTES) {
      reply.fail(StoreErrors.overloaded("results of recent writes to remember"));
    } else {
      recordedRefusals += refusal == null ? 0 : 1;
      writer.submit(write, issuedTs, refusal, reply);
    }
  }

  private static SqlException unavailable(SqlException cause) {
    return StoreErrors.unavailable(cause.getMessage());
  }

  private Leadership begin(long id, View view) {
    ReplicatedLog replicas = Objects.requireNonNull(log);
    Consumer<byte[]> append =
        bytes -> {
          if (id != tenureId) {
            return;
          }
          long wallMicros = environment.wallMicros().getAsLong();
          // The built-in database's timestamps leap even if elapsed time has been moved on too.
          if (clockLeadMicros() - openedClockLeadMicros > CLOCK_JUMP_MICROS
              || (upstream == null && wallMicros - appendedMicros > CLOCK_JUMP_MICROS)) {
            execute(() -> onDoubt(id));
          } else {
            appendedMicros = wallMicros;
            append(id, bytes);
          }
        };
    if (upstream != null) {
      return new Intake(
              id, view, environment, limits, append, replicas, Objects.requireNonNull(storage))
          .lead(upstream);
    }
    return Objects.requireNonNull(writers)
        .begin(id, view, environment, append, replicas::isBacklogged);
  }

  private long clockLeadMicros() {
    return environment.wallMicros().getAsLong() - environment.nanos().getAsLong() / 1_000;
  }

  private void maybeOpen() {
    if (isLeader && log != null && tenureId == Progress.NO_HISTORY) {
      RandomGenerator random = environment.random();
      tenureId = random.nextLong() | 1;
      openedNanos = environment.nanos().getAsLong();
      openedClockLeadMicros = clockLeadMicros();
      appendedMicros = environment.wallMicros().getAsLong();
      long aboveTs = Math.max(restoredAboveTs, log.restoredAboveTs());
      long nowTs =
          upstream == null ? TimestampRanges.at(appendedMicros, Math.max(aboveTs, appliedTs)) : 0;
      long startTs = Math.max(nowTs, aboveTs + 1);
      UUID historyId = new UUID(random.nextLong(), random.nextLong());
      append(tenureId, new Opening(tenureId, historyId, startTs, true, forgetsEpochs).encode());
    }
  }

  private void append(long id, byte[] entry) {
    Objects.requireNonNull(log).append(entry, () -> execute(() -> onDoubt(id)));
  }

  private void onDoubt(long id) {
    if (id == tenureId) {
      endTenure();
    }
  }

  void forgetEpochs() {
    forgetsEpochs = true;
    endTenure();
  }

  private void endTenure() {
    tenureId = Progress.NO_HISTORY;
    if (tenure != null) {
      LOG.info("No longer leading");
      tenure.end(StoreErrors.unavailable("the leading home node has changed"));
      tenure = null;
    }
  }
}
