package tidemark.cache;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import tidemark.core.Scheduler;

/**
 * Wakes the event loops whose reads wait for the early changes or the log. Each loop has at most
 * one task here, which is run by the thread that brings the news. Thread-safe.
 */
final class EarlyWait {
  /** A loop is woken this often without news, so that it can give up on its oldest reads. */
  private static final long LONGEST_NANOS = 10 * Scheduler.MILLIS;

  private record Waiter(long ts, Runnable task) {}

  private final Scheduler scheduler;
  private final LongSupplier reachedTs;
  private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isTiming = new AtomicBoolean();

  EarlyWait(Scheduler scheduler, LongSupplier reachedTs) {
    this.scheduler = scheduler;
    this.reachedTs = reachedTs;
  }

  /** See {@link tidemark.origin.Backend#awaitBeyond}. */
  void awaitBeyond(long ts, Runnable task) {
    waiters.add(new Waiter(ts, task));
    // The news may have come just before the waiter.
    onNews();
    if (!isTiming.getAndSet(true)) {
      scheduler.execute(() -> scheduler.schedule(LONGEST_NANOS, this::onTime));
    }
  }

  void onNews() {
    if (!waiters.isEmpty()) {
      wakeBelow(reachedTs.getAsLong());
    }
  }

  private void onTime() {
    isTiming.set(false);
    wakeBelow(Long.MAX_VALUE);
  }

  /** A task may wait again at once, so the queue is copied first. */
  private void wakeBelow(long ts) {
    for (Waiter waiter : waiters.toArray(Waiter[]::new)) {
      if (waiter.ts < ts && waiters.remove(waiter)) {
        waiter.task.run();
      }
    }
  }
}
