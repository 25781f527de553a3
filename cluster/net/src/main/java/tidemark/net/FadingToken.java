package tidemark.net;

import tidemark.core.Promises;
import tidemark.core.Scheduler;

/** The highest of some tokens, for as long as reads need to be told of it. */
public record FadingToken(long ts, long atNanos) {
  public static final FadingToken NONE = new FadingToken(0, 0);

  /** By then the bound on staleness covers the write, which PostgreSQL may even have lost. */
  private static final long USEFUL_NANOS = Promises.STALENESS_NANOS + Scheduler.SECONDS;

  public long usefulTs(long nowNanos) {
    return nowNanos - atNanos < USEFUL_NANOS ? ts : 0;
  }

  public FadingToken raised(long token, long nowNanos) {
    return token < usefulTs(nowNanos) ? this : new FadingToken(token, nowNanos);
  }
}
