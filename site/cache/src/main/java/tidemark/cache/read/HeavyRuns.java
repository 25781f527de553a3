package tidemark.cache.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import tidemark.core.Scheduler;
import tidemark.results.Frontier;
import tidemark.results.ResultKey;
import tidemark.rows.HeldSnapshot;

/**
 * Runs long queries over held rows on worker threads, where no other client waits for them. Equal
 * reads share one run. It belongs to the scheduler's thread.
 */
final class HeavyRuns {
  private static final int MAX_WAITERS = 10_000;

  /** A read with less time left than this goes home instead, where it may take longer. */
  private static final long LEAST_TIME_LEFT_NANOS = 2_500 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final Executor workers;
  private final LocalRuns runs;
  private final HeavyShapes shapes;
  private final Consumer<Demand> resolver;
  private final Map<ResultKey, List<Demand>> running = new HashMap<>();
  private int waiterCount;

  HeavyRuns(
      Scheduler scheduler,
      Executor workers,
      LocalRuns runs,
      HeavyShapes shapes,
      Consumer<Demand> resolver) {
    this.scheduler = scheduler;
    this.workers = workers;
    this.runs = runs;
    this.shapes = shapes;
    this.resolver = resolver;
  }

  /** Answers the read, or gives it back to the resolver with the gaps that the run met. */
  void run(Lookup lookup, Demand demand, boolean wantsGaps) {
    if (waiterCount >= MAX_WAITERS) {
      demand.metGaps = List.of();
      resolver.accept(demand);
      return;
    }
    waiterCount++;
    boolean shareable = demand.pinnedTs == 0 && !lookup.query().isVolatile();
    List<Demand> sharing = shareable ? running.get(lookup.key()) : null;
    if (sharing != null) {
      sharing.add(demand);
      return;
    }
    List<Demand> waiters = new ArrayList<>(List.of(demand));
    if (shareable) {
      running.put(lookup.key(), waiters);
    }
    workers.execute(
        () -> {
          Attempt attempt = attempt(lookup, demand, wantsGaps);
          scheduler.execute(
              () -> {
                running.remove(lookup.key(), waiters);
                waiterCount -= waiters.size();
                waiters.forEach(waiter -> settle(waiter, attempt, waiter.equals(demand)));
              });
        });
  }

  private Attempt attempt(Lookup lookup, Demand demand, boolean wantsGaps) {
    if (demand.deadlineNanos - scheduler.nowNanos() < LEAST_TIME_LEFT_NANOS) {
      return new Attempt.TooLong();
    }
    // The newest rows need the least undoing.
    Frontier newest = lookup.held().log.frontier();
    Lookup current =
        newest.catalog().equals(lookup.frontier().catalog())
            ? new Lookup(lookup.held(), newest, lookup.query(), lookup.key(), lookup.kept())
            : lookup;
    LongPredicate brief = Patience.ofLoop(scheduler);
    LongPredicate patient = Patience.ofWorker(scheduler);
    boolean[] overran = {false};
    Attempt attempt =
        runs.run(
            current,
            demand,
            () -> wantsGaps,
            work -> {
              overran[0] |= !brief.test(work);
              return patient.test(work);
            });
    shapes.record(demand.call, overran[0]);
    return attempt;
  }

  private void settle(Demand waiter, Attempt attempt, boolean ranIt) {
    switch (attempt) {
      case Attempt.Answered(var fill)
          when ranIt || (!waiter.wantsProof && waiter.accepts(fill.fromTs(), fill.throughTs())) ->
          waiter.deliver(fill);
      case Attempt.Failed(var error, long ts) when ts >= waiter.floor.ts() ->
          waiter.sink.fail(error);
      case Attempt.Lacking(var gaps) -> passOn(waiter, gaps);
      case Attempt.TooLong _ -> passOn(waiter, List.of());
      default -> resolver.accept(waiter);
    }
  }

  private void passOn(Demand waiter, List<HeldSnapshot.Gap> gaps) {
    waiter.metGaps = gaps;
    resolver.accept(waiter);
  }
}
