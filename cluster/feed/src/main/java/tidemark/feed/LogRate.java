package tidemark.feed;

import tidemark.core.Scheduler;

/** How heavy the log is, as the bytes of its last few seconds. */
final class LogRate {
  /** Long enough to even out the stall and the rush of a change of leader. */
  private static final long RECENT_NANOS = 4 * Scheduler.SECONDS;

  private static final long PEAK_NANOS = 60 * Scheduler.SECONDS;

  private double recent;
  private double peak;
  private long addedNanos;

  LogRate(long nowNanos) {
    addedNanos = nowNanos;
  }

  void add(int frameBytes, long nowNanos) {
    double nanos = (double) (nowNanos - addedNanos);
    recent = recent * Math.exp(-nanos / RECENT_NANOS) + frameBytes;
    peak = Math.max(recent, peak * Math.exp(-nanos / PEAK_NANOS));
    addedNanos = nowNanos;
  }

  double recent() {
    return recent;
  }

  /** The most that {@link #recent} has been. It fades too slowly for a stall to lower it much. */
  double peak() {
    return peak;
  }
}
