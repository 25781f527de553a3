package tidemark.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.SECONDS;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RollTest {
  private static final String STRANGER = "stranger";

  private final Scene scene = Scene.of(3);

  private static boolean isEnrolled(CheckedCache cache) {
    return cache.feed.isEnrolledSince(cache.node.nowNanos() - SECONDS);
  }

  /** The first home node leads, and the stranger reaches only the second. */
  private CheckedCache startStranger() {
    var _ =
        scene
            .world
            .links()
            .cut(
                (from, to) -> {
                  List<String> ends = List.of(from.name(), to.name());
                  return ends.contains(STRANGER) && !ends.contains("db-1");
                });
    CheckedCache stranger = scene.start(STRANGER);
    scene.world.runFor(2 * SECONDS);
    return stranger;
  }

  private void assertAllKnow(CheckedCache stranger) {
    for (CheckedCache cache : scene.allBut(stranger)) {
      assertEquals(Set.of(stranger.node.self()), Set.copyOf(cache.feed.rivals()));
    }
  }

  @Test
  void whileHomeGivesNoProofsEveryCacheHasItsPromiseInstead() {
    scene.home.isCatchingUp = true;
    scene.world.runFor(2 * SECONDS);
    scene.runChecking(5 * SECONDS, () -> scene.caches.forEach(it -> assertTrue(isEnrolled(it))));
  }

  @Test
  void onlyALeaderPromises() {
    scene.home.failOver(10 * SECONDS);
    scene.runChecking(5 * SECONDS, () -> scene.caches.forEach(it -> assertFalse(isEnrolled(it))));
  }

  @Test
  void aCacheThatReachesOnlyAFollowerIsNamedToItsSiteUntilItStops() {
    CheckedCache stranger = startStranger();
    assertTrue(isEnrolled(stranger));
    assertEquals(List.of(scene.relay().node.self()), stranger.feed.rivals());
    scene.runChecking(5 * SECONDS, () -> assertAllKnow(stranger));

    stranger.node.powerOff();
    scene.runChecking(2 * SECONDS, () -> assertAllKnow(stranger));
    scene.world.runFor(2 * SECONDS);
    scene.running().forEach(cache -> assertEquals(List.of(), cache.feed.rivals()));
  }

  @Test
  void aNewLeaderNamesItFromItsFirstProof() {
    CheckedCache stranger = startStranger();
    scene.home.leader = 1;
    scene.home.failOver(5 * SECONDS);
    scene.runChecking(8 * SECONDS, () -> assertAllKnow(stranger));
  }
}
