package tidemark.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;
import static tidemark.feed.Scene.SITE;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.net.Peer;
import tidemark.testkit.Links;

class MembershipTest {
  @Test
  void aHundredAndFiftyNodesThatStartAtOnceGetOneRelayAtOnce() {
    Scene scene = Scene.of(150);
    for (CheckedCache cache : scene.caches) {
      assertEquals(1, cache.metrics.value("tidemark_relay_changes_total"));
      assertTrue(cache.memberChanges <= 3);
    }
  }

  @Test
  void aSiteThatRestartsWhileHomeStillNamesItsOldRelaySettles() {
    Scene scene = Scene.of(40);
    List<String> names = scene.allBut(scene.relay()).stream().map(CheckedCache::name).toList();
    scene.caches.forEach(cache -> cache.node.kill());
    names.forEach(scene::start);
    scene.runChecking(3 * SECONDS, () -> assertTrue(scene.relays().size() <= 1));
    scene.assertSettled();
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "powerOff", "pause"})
  void theDutyMovesWithinASecondAndNobodyLosesProof(String fault) {
    Scene scene = Scene.of(30);
    CheckedCache relay = scene.relay();
    switch (fault) {
      case "kill" -> relay.node.kill();
      case "powerOff" -> relay.node.powerOff();
      default -> relay.node.pause();
    }
    scene.assertKeepServing(scene.running(), SECONDS);
    scene.assertSettled();
    scene.assertKeepServing(scene.running(), 2 * SECONDS);
    scene.assertNobodyRejoined();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 30})
  void aRelayThatIsStoppedLeavesNoPauseInTheLog(int nodes) {
    Scene scene = Scene.of(nodes);
    CheckedCache relay = scene.relay();
    List<CheckedCache> others = scene.allBut(relay);
    relay.node.execute(() -> relay.feed.retire(relay.node::kill));
    scene.runChecking(
        2 * SECONDS,
        () ->
            others.forEach(it -> assertTrue(it.serves() && it.extraLagMillis() < 100, it.name())));
    assertEquals(others, scene.running());
    scene.assertSettled();
    scene.assertNobodyRejoined();
  }

  @Test
  void aMachineWithTheRelayAndItsNextSevenFailsUnnoticed() {
    Scene scene = Scene.of(40);
    List<Peer> view = new ArrayList<>();
    scene.world.links().setTap((_, _, _, _, message) -> noteView(message, view));
    scene.start("late");
    scene.world.runFor(2 * SECONDS);
    for (CheckedCache cache : scene.caches) {
      if (view.subList(0, 8).contains(cache.node.self())) {
        cache.node.powerOff();
      }
    }
    scene.assertKeepServing(scene.running(), 3 * SECONDS);
    scene.assertSettled();
  }

  @Test
  void aPausedRelayThatResumesGivesWayWithoutDisturbingTheOthers() {
    Scene scene = Scene.of(5);
    CheckedCache old = scene.relay();
    old.node.pause();
    scene.world.runFor(3 * SECONDS);
    CheckedCache successor = scene.relay();
    old.node.resume();
    scene.assertKeepServing(scene.allBut(old), 2 * SECONDS);
    scene.assertSettled();
    assertEquals(successor, scene.relay());
  }

  @Test
  void aSiteThatIsPausedAsAWholeBlamesNobody() {
    Scene scene = Scene.of(5);
    List<Integer> changes = scene.caches.stream().map(cache -> cache.memberChanges).toList();
    for (int round = 0; round < 5; round++) {
      scene.caches.forEach(cache -> cache.node.pause());
      scene.world.runFor(SECONDS);
      scene.caches.forEach(cache -> cache.node.resume());
      scene.world.runFor(400 * MILLIS);
    }
    assertEquals(changes, scene.caches.stream().map(cache -> cache.memberChanges).toList());
  }

  @Test
  void aSiteWhoseNodesAllStallNowAndThenSeldomChangesRelayOrView() {
    Scene scene = Scene.of(5);
    RandomGenerator random = scene.world.newRandom();
    scene.caches.forEach(cache -> stallAgainAndAgain(scene, cache, random));
    scene.world.runFor(120 * SECONDS);
    CheckedCache witness = scene.caches.getLast();
    double relayChanges = witness.metrics.value("tidemark_relay_changes_total");
    assertTrue(relayChanges <= 6, relayChanges + " relays");
    assertTrue(witness.memberChanges <= 30, witness.memberChanges + " views");
  }

  private static void stallAgainAndAgain(Scene scene, CheckedCache cache, RandomGenerator random) {
    long stallNanos = random.nextLong(800 * MILLIS);
    cache.node.pause();
    scene.world.after(stallNanos, cache.node::resume);
    scene.world.after(
        stallNanos + random.nextLong(2 * SECONDS), () -> stallAgainAndAgain(scene, cache, random));
  }

  @Test
  void aSilentInnerNodeCostsItsSubtreeAFifthOfASecondAndIsDropped() {
    Scene scene = Scene.of(40);
    List<Peer> forwarders = new ArrayList<>();
    Peer relay = scene.relay().node.self();
    scene
        .world
        .links()
        .setTap(
            (from, to, _, _, message) -> {
              if (from.site().equals(SITE)
                  && !from.equals(relay)
                  && FeedCodec.decode(message) instanceof FeedMessage.Piece) {
                forwarders.add(from);
              }
            });
    scene.world.runFor(100 * MILLIS);
    for (CheckedCache cache : scene.caches) {
      if (cache.node.self().equals(forwarders.getFirst())) {
        cache.node.pause();
      }
    }
    scene.runChecking(
        700 * MILLIS,
        () -> scene.running().forEach(each -> assertTrue(each.extraLagMillis() < 200)));
    assertEquals(39, scene.running().size());
    scene.assertSettled();
  }

  @Test
  void aFailoverOfOneSecondGoesUnnoticed() {
    Scene scene = Scene.of(5);
    CheckedCache relay = scene.relay();
    scene.home.failOver(SECONDS);
    scene.assertKeepServing(scene.caches, 4 * SECONDS);
    scene.assertSettled();
    assertEquals(relay, scene.relay());
    scene.caches.forEach(cache -> assertEquals("db-1", cache.feed.leader().name()));
  }

  /** A mirror that lags by about as long as a question may wait answers only the lucky ones. */
  @Test
  void aNewLeaderThatAnswersOnlyNowAndThenRaisesNoRivals() {
    Scene scene = Scene.of(1);
    // Nodes that start together would all ask in the same instant.
    for (int i = 0; i < 184; i++) {
      scene.start("a" + i);
      scene.world.runFor(19 * MILLIS);
    }
    scene.world.runFor(2 * SECONDS);
    RandomGenerator random = scene.world.newRandom();
    Runnable hasOneRelay = scene::relay;
    scene.home.failOver(SECONDS);
    for (int seal = 0; seal < 25; seal++) {
      scene.home.isCatchingUp = true;
      scene.runChecking(random.nextLong(200, 900) * MILLIS, hasOneRelay);
      scene.home.isCatchingUp = false;
      scene.runChecking(random.nextLong(10, 30) * MILLIS, hasOneRelay);
    }
    scene.runChecking(2 * SECONDS, hasOneRelay);
    scene.assertSettled();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRelayThatAloneIsCutOffFromHomeLosesTheDuty(boolean outbound) {
    Scene scene = Scene.of(5);
    CheckedCache old = scene.relay();
    Peer peer = old.node.self();
    scene
        .world
        .links()
        .cut(
            (from, to) ->
                outbound
                    ? from.equals(peer) && to.site().equals(Links.HOME)
                    : to.equals(peer) && from.site().equals(Links.HOME));
    scene.assertKeepServing(scene.allBut(old), 4 * SECONDS);
    scene.assertSettled();
    assertNotEquals(old, scene.relay());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 10})
  void theOnlyNodeThatHearsHomeGetsTheDuty(int which) {
    Scene scene = Scene.of(12);
    CheckedCache spared = scene.allBut(scene.relay()).get(which);
    scene
        .world
        .links()
        .cut((from, to) -> from.site().equals(Links.HOME) && !to.equals(spared.node.self()));
    scene.world.runFor(5 * SECONDS);
    assertEquals(spared, scene.relay());
  }

  @Test
  void aSiteSplitInTwoServesOnBothSidesAndMergesAgain() {
    Scene scene = Scene.of(7);
    CheckedCache first = scene.relay();
    List<Peer> minority = List.of(first.node.self(), scene.allBut(first).getLast().node.self());
    scene
        .world
        .links()
        .cut(
            (from, to) ->
                from.site().equals(to.site()) && minority.contains(from) != minority.contains(to));
    scene.assertKeepServing(scene.caches, 3 * SECONDS);
    assertEquals(2, scene.relays().size());
    scene.world.links().heal();
    scene.assertKeepServing(scene.caches, 2 * SECONDS);
    scene.assertSettled();
    assertNotEquals(first, scene.relay());
  }

  @Test
  void nodesJoinAndLeaveARunningSite() {
    Scene scene = Scene.of(3);
    CheckedCache relay = scene.relay();
    List<CheckedCache> stayers = List.copyOf(scene.caches);
    List<CheckedCache> visitors =
        IntStream.range(0, 3).mapToObj(i -> scene.start("a" + i)).toList();
    scene.assertKeepServing(stayers, 2 * SECONDS);
    scene.assertSettled();
    visitors.forEach(cache -> cache.node.kill());
    scene.assertKeepServing(stayers, 300 * MILLIS);
    scene.assertSettled();
    assertEquals(relay, scene.relay());
  }

  private static void noteView(byte[] message, List<Peer> into) {
    if (FeedCodec.decode(message) instanceof FeedMessage.View view) {
      into.clear();
      into.addAll(view.members());
    }
  }
}
