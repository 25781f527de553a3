package tidemark.gateway.tokens;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;

class FollowerLagTest {
  private long nowNanos;
  private long closedTs;
  private long token;
  private final FollowerLag lag = new FollowerLag(() -> nowNanos, () -> closedTs, () -> token);

  /** Tokens count milliseconds. */
  private long millisAfterTrailingBy(long millis) {
    long nanos = 0;
    for (int i = 0; i < 2_000; i++) {
      nowNanos += Scheduler.MILLIS;
      closedTs = Math.max(closedTs, ++token - millis);
      nanos = lag.nanos();
    }
    return nanos / Scheduler.MILLIS;
  }

  @Test
  void theLagFollowsAMirrorThatFallsBehindAndCatchesUp() {
    assertEquals(19, millisAfterTrailingBy(20));
    assertEquals(799, millisAfterTrailingBy(800));
    assertEquals(19, millisAfterTrailingBy(20));
  }
}
