package tidemark.transport;

import java.util.HashMap;
import java.util.Map;
import tidemark.core.Scheduler;
import tidemark.transport.wire.Backoff;

/** Keeps a receiver that resends on every failure from spinning. It belongs to one thread. */
final class Redials {
  private static final Backoff REDIAL = new Backoff(10 * Scheduler.MILLIS, 200 * Scheduler.MILLIS);

  /** Failures that are closer together than this belong to one outage. */
  private static final long OUTAGE_GAP_NANOS = Scheduler.SECONDS;

  private record Outage(long sinceNanos, long lastFailureNanos) {}

  private final Scheduler scheduler;
  private final Map<String, Outage> outages = new HashMap<>();

  Redials(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  long delayNanos(String name) {
    Outage outage = outages.get(name);
    if (outage == null) {
      return 0;
    }
    long waitNanos = REDIAL.waitNanos(outage.lastFailureNanos() - outage.sinceNanos());
    return Math.max(0, outage.lastFailureNanos() + waitNanos - scheduler.nowNanos());
  }

  void noteFailure(String name) {
    long nowNanos = scheduler.nowNanos();
    Outage earlier = outages.get(name);
    Outage outage = new Outage(earlier == null ? nowNanos : earlier.sinceNanos(), nowNanos);
    outages.put(name, outage);
    scheduler.schedule(OUTAGE_GAP_NANOS, () -> outages.remove(name, outage));
  }
}
