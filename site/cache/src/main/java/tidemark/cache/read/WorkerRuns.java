package tidemark.cache.read;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import tidemark.core.Interest;
import tidemark.core.Scheduler;
import tidemark.core.Sweeper;
import tidemark.results.ResultKey;
import tidemark.rows.HeldSnapshot;

/**
 * Runs queries on worker threads, where no other client waits for them: long ones, or those that
 * read the disk. Equal reads share one run. It belongs to the scheduler's thread.
 */
final class WorkerRuns {
  private static final int MAX_WAITERS = 10_000;

  /** After this long in the queue, a read would have done as well to go home. */
  private static final long MAX_QUEUE_NANOS = 250 * Scheduler.MILLIS;

  /** A worker that is still not back when a read has this long left may never be. */
  private static final long LAST_CHANCE_NANOS = 900 * Scheduler.MILLIS;

  private static final long SWEEP_NANOS = 100 * Scheduler.MILLIS;

  /** What a worker does. */
  interface Work {
    Attempt attempt(Lookup lookup, Demand demand, boolean wantsGaps, Interest interest);
  }

  private static final class Run {
    final ResultKey key;
    final long queuedNanos;
    final Interest interest;

    /** The first of them is the one that is run. */
    final List<Demand> waiters = new ArrayList<>(1);

    volatile boolean started;

    Run(ResultKey key, long queuedNanos, Interest interest) {
      this.interest = interest;
      this.key = key;
      this.queuedNanos = queuedNanos;
    }
  }

  private final Scheduler scheduler;
  private final Executor workers;
  private final Work work;
  private final Consumer<Demand> resolver;
  private final Map<ResultKey, Run> shared = new HashMap<>();
  private final Set<Run> running = new LinkedHashSet<>();
  private final ArrayDeque<Run> queued = new ArrayDeque<>();
  private final Sweeper sweeper;
  private int waiterCount;

  WorkerRuns(Scheduler scheduler, Executor workers, Work work, Consumer<Demand> resolver) {
    this.scheduler = scheduler;
    this.workers = workers;
    this.work = work;
    this.resolver = resolver;
    this.sweeper = new Sweeper(scheduler, SWEEP_NANOS, this::abandonOverdue, running::isEmpty);
  }

  /** Whether a run would start soon. */
  boolean keepsUp() {
    forgetStarted();
    return queued.isEmpty()
        || scheduler.nowNanos() - queued.element().queuedNanos < MAX_QUEUE_NANOS;
  }

  boolean isRunning(ResultKey key) {
    return shared.containsKey(key);
  }

  /** Answers the read, or gives it back to the resolver with the gaps that the run met. */
  void run(Lookup lookup, Demand demand, boolean wantsGaps) {
    forgetStarted();
    if (waiterCount >= MAX_WAITERS || queued.size() >= MAX_WAITERS) {
      passOn(demand, List.of());
      return;
    }
    waiterCount++;
    boolean shareable = demand.pinnedTs == 0 && !lookup.query().isVolatile();
    Run sharing = shareable ? shared.get(lookup.key()) : null;
    if (sharing != null && sharing.interest.tryJoin(demand.sink::isWanted)) {
      sharing.waiters.add(demand);
      return;
    }
    Run run = new Run(lookup.key(), scheduler.nowNanos(), new Interest(demand.sink::isWanted));
    run.waiters.add(demand);
    if (shareable) {
      shared.put(run.key, run);
    }
    running.add(run);
    queued.add(run);
    sweeper.wake();
    workers.execute(
        () -> {
          run.started = true;
          Attempt attempt =
              run.interest.isWanted()
                  ? work.attempt(lookup, demand, wantsGaps, run.interest)
                  : new Attempt.TooLong();
          scheduler.execute(() -> finish(run, attempt));
        });
  }

  private void forgetStarted() {
    while (!queued.isEmpty() && queued.element().started) {
      queued.remove();
    }
  }

  private void abandonOverdue() {
    long limitNanos = scheduler.nowNanos() + LAST_CHANCE_NANOS;
    running.stream()
        .filter(run -> run.waiters.stream().anyMatch(waiter -> waiter.deadlineNanos < limitNanos))
        .toList()
        .forEach(run -> finish(run, new Attempt.TooLong()));
  }

  private void finish(Run run, Attempt attempt) {
    if (running.remove(run)) {
      shared.remove(run.key, run);
      waiterCount -= run.waiters.size();
      run.waiters.forEach(waiter -> settle(waiter, attempt, waiter.equals(run.waiters.getFirst())));
    }
  }

  private void settle(Demand waiter, Attempt attempt, boolean ranIt) {
    switch (attempt) {
      case Attempt.Answered(var fill)
          when ranIt || waiter.accepts(fill.fromTs(), fill.throughTs()) ->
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
