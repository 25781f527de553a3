package tidemark.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.net.Peer;
import tidemark.origin.Read;
import tidemark.protocol.Feed;

/** A relay may say that it knows who has proofs only if it does. */
class ProofHoldersTest {
  private int vouchings;

  private static boolean vouches(CheckedCache cache) {
    return cache.feed.knowsAllProofsBelow(Math.max(1, cache.feed.watermark()));
  }

  @Test
  void aSettledRelayKnowsEveryCacheAndNoOtherClaimsTo() {
    Scene scene = Scene.of(3);
    scene.world.runFor(SECONDS);
    CheckedCache relay = scene.relay();

    assertTrue(vouches(relay));
    assertEquals(
        Set.copyOf(scene.allBut(relay).stream().map(cache -> cache.node.self()).toList()),
        Set.copyOf(relay.feed.proofHolders()));
    scene.allBut(relay).forEach(cache -> assertFalse(vouches(cache)));
  }

  @Test
  void aDeadCacheCountsUntilItsProofsHaveRunOut() {
    Scene scene = Scene.of(2);
    CheckedCache relay = scene.relay();
    scene.allBut(relay).getFirst().node.kill();

    scene.runChecking(2 * SECONDS, () -> assertEquals(1, relay.feed.proofHolders().size()));
    scene.world.runFor(500 * MILLIS);
    assertEquals(List.of(), relay.feed.proofHolders());
  }

  static IntStream seeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCacheThatARelayOverlooksHasAnOlderProof(int seed) {
    Scene scene = new Scene(seed, Scene.SITE, FeedLimits.DEFAULT).startAndSettle(4);
    Random random = new Random(seed);
    for (int step = 0; step < 12; step++) {
      strike(scene, random);
      scene.runChecking(random.nextLong(4 * SECONDS), () -> check(scene));
    }
    scene.world.runFor(12 * SECONDS);

    assertTrue(vouchings > 0);
    assertTrue(vouches(scene.relay()));
  }

  private static void strike(Scene scene, Random random) {
    CheckedCache cache = scene.caches.get(random.nextInt(scene.caches.size()));
    Peer victim = cache.node.self();
    long nanos = random.nextLong(4 * SECONDS);
    switch (random.nextInt(5)) {
      case 0 -> {
        cache.node.pause();
        scene.world.after(nanos, cache.node::resume);
      }
      case 1 -> {
        scene.home.leader = 1 - scene.home.leader;
        scene.home.failOver(nanos / 8);
      }
      case 2 -> isolate(scene, victim, nanos);
      case 3 -> isolate(scene, scene.start("new-" + scene.caches.size()).node.self(), nanos);
      default -> {}
    }
  }

  /** It still reaches home, and so becomes a second relay. */
  private static void isolate(Scene scene, Peer cache, long nanos) {
    scene.world.after(
        nanos,
        scene
            .world
            .links()
            .cut(
                (from, to) ->
                    from.site().equals(to.site()) && (from.equals(cache) || to.equals(cache))));
  }

  private void check(Scene scene) {
    for (CheckedCache relay : scene.relays().stream().filter(ProofHoldersTest::vouches).toList()) {
      vouchings++;
      for (CheckedCache other : scene.allBut(relay)) {
        long floorTs =
            other.feed.freshnessFloor(
                other.feed.branch().name(), other.node.nowNanos(), Read.MAX_STALENESS_NANOS);
        assertTrue(
            relay.feed.proofHolders().contains(other.node.self())
                || floorTs == Feed.UNPROVED
                || floorTs >= relay.feed.watermark(),
            relay.name() + " overlooks " + other.name());
      }
    }
  }
}
