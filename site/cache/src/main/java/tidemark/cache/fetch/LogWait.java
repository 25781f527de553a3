package tidemark.cache.fetch;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import tidemark.core.Scheduler;
import tidemark.core.Sweeper;
import tidemark.protocol.HomeRoute;

/** Parks work until the log reaches a timestamp, for as long as that beats a trip home. */
public final class LogWait {
  private static final int MAX_PARKED = 50_000;
  private static final long SWEEP_NANOS = 10 * Scheduler.MILLIS;

  /** Longer than the gap between the frames of an idle log. */
  private static final long IDLE_GAP_NANOS = 150 * Scheduler.MILLIS;

  private static final long MIN_WAIT_NANOS = 50 * Scheduler.MILLIS;

  private record Parked(long ts, long order, long untilNanos, Runnable resume) {}

  private final Scheduler scheduler;
  private final HomeRoute route;
  private final PriorityQueue<Parked> parked =
      new PriorityQueue<>(Comparator.comparingLong(Parked::ts).thenComparingLong(Parked::order));
  private final Sweeper sweeper;
  private long nextOrder;
  private long frameNanos;

  public LogWait(Scheduler scheduler, HomeRoute route) {
    this.scheduler = scheduler;
    this.route = route;
    sweeper = new Sweeper(scheduler, SWEEP_NANOS, this::releaseOverdue, parked::isEmpty);
  }

  /**
   * Resumes the work when the log has come or the wait is over. Returns false, having done nothing,
   * if the log is not expected in time.
   */
  public boolean park(long ts, Runnable resume) {
    long nowNanos = scheduler.nowNanos();
    long roundTrip = route.roundTripNanos();
    // A lost frame is repaired in one round trip. A stream that is silent for longer has stalled.
    long stallNanos = roundTrip * 3 / 2 + IDLE_GAP_NANOS;
    // But the first proof after a lull overtakes its large frame, and all reads that have waited
    // would go home together.
    long resumingNanos = stallNanos - route.nanosSinceLull();
    boolean stalled = nowNanos - frameNanos > stallNanos && resumingNanos <= 0;
    return !stalled
        && route.isPlausible(ts)
        && parkFor(Math.max(roundTrip + MIN_WAIT_NANOS, resumingNanos), ts, resume);
  }

  /** Likewise, but for a given time, however the log is faring. */
  public boolean parkFor(long waitNanos, long ts, Runnable resume) {
    if (parked.size() >= MAX_PARKED) {
      return false;
    }
    parked.add(new Parked(ts, nextOrder++, scheduler.nowNanos() + waitNanos, resume));
    sweeper.wake();
    return true;
  }

  public void onLog(long provenTs) {
    frameNanos = scheduler.nowNanos();
    while (!parked.isEmpty() && parked.element().ts <= provenTs) {
      parked.remove().resume.run();
    }
  }

  private void releaseOverdue() {
    long nowNanos = scheduler.nowNanos();
    List<Parked> overdue = parked.stream().filter(one -> one.untilNanos <= nowNanos).toList();
    parked.removeIf(one -> one.untilNanos <= nowNanos);
    overdue.forEach(one -> one.resume.run());
  }
}
