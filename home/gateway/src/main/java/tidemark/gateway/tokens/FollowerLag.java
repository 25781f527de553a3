package tidemark.gateway.tokens;

import java.util.function.LongSupplier;
import tidemark.core.Scheduler;

/** A follower can ask for no seal, so it times how long its mirror takes to reach a new token. */
public final class FollowerLag {

  private final LongSupplier clock;
  private final LongSupplier closedTs;
  private final LongSupplier highestToken;

  private long awaitedTs;
  private long sinceNanos;
  private long askedNanos;
  private long lastLagNanos;

  public FollowerLag(LongSupplier clock, LongSupplier closedTs, LongSupplier highestToken) {
    this.clock = clock;
    this.closedTs = closedTs;
    this.highestToken = highestToken;
  }

  /** It errs low, by the time between two calls. */
  public long nanos() {
    long nowNanos = clock.getAsLong();
    if (closedTs.getAsLong() >= awaitedTs) {
      // The last figure says nothing after a quiet spell.
      lastLagNanos = nowNanos - askedNanos > Scheduler.SECONDS ? 0 : askedNanos - sinceNanos;
      awaitedTs = highestToken.getAsLong();
      sinceNanos = nowNanos;
    }
    askedNanos = nowNanos;
    return Math.max(lastLagNanos, nowNanos - sinceNanos);
  }
}
