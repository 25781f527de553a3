package tidemark.cache.read;

import java.util.function.LongPredicate;
import tidemark.core.Scheduler;
import tidemark.sql.Call;

/** How long one run over held rows may go on, in rows' worth of work and in time. */
public final class RunBudget implements LongPredicate {
  static final long LOOP_WORK = 4_000;
  private static final long LOOP_NANOS = Scheduler.MILLIS;

  /** A longer query is better run at home, which streams what it cannot hold. */
  private static final long WORKER_WORK = 4_000_000;

  private static final long WORKER_NANOS = 1_500 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final long maxWork;
  private final long maxNanos;

  /** Set at the first question, since most runs end before it and need never read the clock. */
  private long deadlineNanos;

  private RunBudget(Scheduler scheduler, long maxWork, long maxNanos) {
    this.scheduler = scheduler;
    this.maxWork = maxWork;
    this.maxNanos = maxNanos;
  }

  /** For a thread on which other clients wait. */
  static RunBudget ofLoop(Scheduler scheduler) {
    return new RunBudget(scheduler, LOOP_WORK, LOOP_NANOS);
  }

  public static RunBudget ofWorker(Scheduler scheduler) {
    return new RunBudget(scheduler, WORKER_WORK, WORKER_NANOS);
  }

  /** For a worker, where PostgreSQL would answer instead. */
  static LongPredicate ofCall(Scheduler scheduler, Call call) {
    long startNanos = scheduler.nowNanos();
    return work -> {
      long elapsedNanos = scheduler.nowNanos() - startNanos;
      return elapsedNanos < WORKER_NANOS && !call.isOverdue(elapsedNanos, work);
    };
  }

  @Override
  public boolean test(long work) {
    long nowNanos = scheduler.nowNanos();
    if (deadlineNanos == 0) {
      deadlineNanos = nowNanos + maxNanos;
    }
    return work <= maxWork && nowNanos < deadlineNanos;
  }
}
