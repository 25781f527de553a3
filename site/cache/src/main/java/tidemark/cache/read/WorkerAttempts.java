package tidemark.cache.read;

import java.util.function.LongPredicate;
import tidemark.core.Interest;
import tidemark.core.Scheduler;
import tidemark.results.Frontier;
import tidemark.sql.Call;

/** Runs one read on a worker's thread, at the newest frontier: its rows need the least undoing. */
final class WorkerAttempts {
  /** A read with less time left than this goes home instead, where it may take longer. */
  private static final long LEAST_TIME_LEFT_NANOS = 2_500 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final LocalRuns runs;
  private final HeavyShapes shapes;

  WorkerAttempts(Scheduler scheduler, LocalRuns runs, HeavyShapes shapes) {
    this.scheduler = scheduler;
    this.runs = runs;
    this.shapes = shapes;
  }

  Attempt inMemory(Lookup lookup, Demand demand, boolean wantsGaps, Interest interest) {
    if (isLate(demand)) {
      return new Attempt.TooLong();
    }
    Frontier newest = lookup.held().log.frontier();
    Lookup current =
        newest.catalog().equals(lookup.frontier().catalog())
            ? new Lookup(lookup.held(), newest, lookup.query(), lookup.key(), lookup.kept())
            : lookup;
    LongPredicate brief = RunBudget.ofLoop(scheduler);
    LongPredicate patient = runBudget(demand, interest);
    boolean[] overran = {false};
    LongPredicate noting =
        work -> {
          overran[0] |= !brief.test(work);
          return patient.test(work);
        };
    Attempt attempt = runs.run(current, demand, () -> wantsGaps, noting, lookup.held().hotBlocks());
    shapes.record(demand.call, overran[0]);
    return orTooSlow(attempt, demand, interest);
  }

  /** Reads from the disk what memory lacks. A kept result is patched if it can be. */
  Attempt withDisk(Lookup lookup, Demand demand, boolean wantsGaps, Interest interest) {
    if (isLate(demand)) {
      return new Attempt.TooLong();
    }
    // Its time says nothing of the statement, so only its work can keep it from the loops.
    LongPredicate patient = runBudget(demand, interest);
    boolean[] overran = {false};
    LongPredicate noting =
        work -> {
          overran[0] = work > RunBudget.LOOP_WORK;
          return patient.test(work);
        };
    return lookup
        .held()
        .withDisk(
            stored -> {
              Frontier newest = lookup.held().log.frontier();
              Lookup current = runs.lookUp(lookup.held(), newest, demand, stored);
              if (current == null) {
                return new Attempt.TooLong();
              }
              Attempt attempt =
                  current.settles(demand)
                      ? new Attempt.Answered(current.keptFill())
                      : runs.run(current, demand, () -> wantsGaps, noting, stored);
              shapes.record(demand.call, overran[0]);
              return orTooSlow(attempt, demand, interest);
            });
  }

  private LongPredicate runBudget(Demand demand, Interest interest) {
    LongPredicate limit =
        demand.call.patienceNanos() > 0
            ? RunBudget.ofCall(scheduler, demand.call)
            : RunBudget.ofWorker(scheduler);
    return limit.and(_ -> interest.isWanted());
  }

  /** Home would follow the same plan, and so do no better than this node has. */
  private static Attempt orTooSlow(Attempt attempt, Demand demand, Interest interest) {
    return attempt instanceof Attempt.TooLong
            && demand.call.patienceNanos() > 0
            && interest.isWanted()
        ? new Attempt.Failed(Call.tooSlow(), Long.MAX_VALUE)
        : attempt;
  }

  private boolean isLate(Demand demand) {
    return demand.deadlineNanos - scheduler.nowNanos() < LEAST_TIME_LEFT_NANOS;
  }
}
