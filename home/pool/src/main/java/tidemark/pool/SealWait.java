package tidemark.pool;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import tidemark.core.Scheduler;

/**
 * Keeps back the answer to a read that fell back until the sites have been sent the log up to its
 * token. Otherwise the next read on its connection would wait for that, whatever its table, and
 * such reads would fill the application's pool. See journal/convoys.md.
 */
final class SealWait {
  private static final long MAX_NANOS = 500 * Scheduler.MILLIS;

  private record Waiter(long token, long deadlineNanos, Runnable then) {}

  private final Scheduler scheduler;
  private final LongSupplier closedTs;
  private final LongSupplier lagNanos;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private boolean isPolling;

  SealWait(Scheduler scheduler, LongSupplier closedTs, LongSupplier lagNanos) {
    this.scheduler = scheduler;
    this.closedTs = closedTs;
    this.lagNanos = lagNanos;
  }

  /** Gives false, and runs nothing, if the mirror is too far behind to be worth waiting for. */
  boolean tryToAwait(long token, Runnable then) {
    if (lagNanos.getAsLong() > MAX_NANOS) {
      return false;
    }
    waiters.add(new Waiter(token, scheduler.nowNanos() + MAX_NANOS, then));
    if (!isPolling) {
      isPolling = true;
      scheduler.schedule(Scheduler.MILLIS, this::poll);
    }
    return true;
  }

  private void poll() {
    long sentTs = closedTs.getAsLong();
    long nowNanos = scheduler.nowNanos();
    while (!waiters.isEmpty()
        && (waiters.peek().token <= sentTs || waiters.peek().deadlineNanos <= nowNanos)) {
      waiters.remove().then.run();
    }
    isPolling = !waiters.isEmpty();
    if (isPolling) {
      scheduler.schedule(Scheduler.MILLIS, this::poll);
    }
  }
}
