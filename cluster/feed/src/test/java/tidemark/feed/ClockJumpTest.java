package tidemark.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link CheckedCache#serves} holds each floor against true time. */
class ClockJumpTest {
  /** A heartbeat, a probe and the round trip. */
  private static final long MOMENT_NANOS = 500 * MILLIS;

  private final Scene scene = Scene.of(1);
  private final CheckedCache cache = scene.relay();

  ClockJumpTest() {
    scene.home.writesPerMilli = 1;
    scene.world.runFor(3 * SECONDS);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 1000, 10_000, 100_000})
  void theWallClockGivesAFreezeAwayBeforeTheFirstRead(long millis) {
    freezeFor(millis * MILLIS);
    assertEquals(millis < 1500, cache.serves());
    scene.runChecking(3 * SECONDS, cache::serves);
    assertTrue(cache.serves());
  }

  @Test
  void aCacheCannotTellAFreezeThatStoppedBothClocks() {
    cache.node.stepWallClock(-10_000_000);
    freezeFor(10 * SECONDS);
    AssertionError stale = assertThrows(AssertionError.class, cache::serves);
    assertTrue(
        stale.getMessage().contains("the floor misses a confirmed write"), stale::getMessage);
  }

  @Test
  void homesClockGivesAFreezeAwayThatStoppedBothClocks() {
    cache.node.stepWallClock(-10_000_000);
    freezeFor(10 * SECONDS);
    scene.world.runFor(MOMENT_NANOS);
    scene.runChecking(3 * SECONDS, cache::serves);
    assertTrue(cache.serves());
  }

  @ParameterizedTest
  @ValueSource(longs = {5, -5, 1_800_000_000, -1_800_000_000})
  void aWallClockThatIsSetCostsAMoment(long seconds) {
    long homeMicros = cache.feed.homeMicros();
    cache.node.stepWallClock(seconds * 1_000_000);
    assertFalse(cache.serves());
    assertEquals(homeMicros, cache.feed.homeMicros());
    scene.world.runFor(MOMENT_NANOS);
    scene.runChecking(3 * SECONDS, () -> assertTrue(cache.serves()));
    assertEquals(1, cache.joins.size());
  }

  private void freezeFor(long nanos) {
    cache.node.freeze();
    scene.world.runFor(nanos);
    cache.node.resume();
  }
}
