package tidemark.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.UUID;
import org.junit.jupiter.api.Test;
import tidemark.feed.FeedMessage.Proof;
import tidemark.origin.Epochs;
import tidemark.protocol.Feed;

class FreshnessTest {
  private static final long INCARNATION = 42;
  private static final UUID OLD = new UUID(1, 1);
  private static final UUID NEW = new UUID(2, 2);

  private final Freshness freshness = new Freshness(INCARNATION, () -> 0);

  @Test
  void theBoundCountsFromWhenTheProbeWasSent() {
    accept(OLD, SECONDS, 100, 2 * SECONDS);
    assertEquals(100, freshness.proofs().floor(2950 * MILLIS, 2 * SECONDS));
    assertEquals(Feed.UNPROVED, freshness.proofs().floor(2990 * MILLIS, 2 * SECONDS));
  }

  @Test
  void theFloorIsTheOldestAnswerWithinEachReadsOwnBound() {
    for (long i = 1; i <= 1000; i++) {
      accept(OLD, i * 100 * MILLIS, i, i * 100 * MILLIS + 1);
    }
    long nowNanos = 100 * SECONDS + 1;
    assertEquals(981, freshness.proofs().floor(nowNanos, 2 * SECONDS));
    assertEquals(998, freshness.proofs().floor(nowNanos, 250 * MILLIS));
    assertEquals(971, freshness.proofs().floor(nowNanos - SECONDS, 2 * SECONDS));
    assertEquals(Feed.UNPROVED, freshness.proofs().floor(nowNanos, 0));
  }

  @Test
  void anAnswerMeantForAnEarlierProcessOfTheSameNameProvesNothing() {
    assertFalse(
        freshness.accept(
            new Proof(7, SECONDS, Epochs.startingWith(OLD), 100, 0, 0, "db", 0),
            2 * SECONDS,
            2 * SECONDS));
    assertEquals(Feed.UNPROVED, freshness.proofs().floor(2 * SECONDS, 2 * SECONDS));
  }

  @Test
  void aStragglerDoesNotBringBackAnOldHistory() {
    accept(OLD, SECONDS, 900, 2 * SECONDS);
    assertTrue(accept(NEW, 3 * SECONDS, 100, 4 * SECONDS));
    assertFalse(accept(OLD, 3500 * MILLIS, 950, 4100 * MILLIS));
    assertEquals(NEW, freshness.branch().epochs().current());
    assertEquals(100, freshness.proofs().floor(SECONDS, 2 * SECONDS));
  }

  private boolean accept(UUID history, long sentNanos, long closedTs, long nowNanos) {
    return freshness.accept(
        new Proof(
            INCARNATION,
            sentNanos,
            Epochs.startingWith(history),
            closedTs,
            0,
            sentNanos / 1000,
            "db",
            0),
        nowNanos,
        nowNanos);
  }
}
