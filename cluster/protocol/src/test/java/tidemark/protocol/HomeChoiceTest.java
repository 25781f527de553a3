package tidemark.protocol;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.Reign;
import tidemark.net.HomeChoice;
import tidemark.net.HomeNodes;
import tidemark.net.HomeStanding;
import tidemark.net.Network;
import tidemark.testkit.KnownBug;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** Which home a cache uses when one is out of reach, or both have a primary. */
class HomeChoiceTest {
  private final World world = new World(1);
  private final Map<String, HomeChoice.Memory> disks = new HashMap<>();
  private @Nullable Reign original = new Reign(1, 1);
  private @Nullable Reign promoted;
  private SimNode first = startFirst();
  private SimNode second = startSecond();
  private final SimNode cache = world.start("eu-1", "eu");
  private final HomeChoice running = start(cache);

  HomeChoiceTest() {
    assertTrue(comesToUse(running, first));
  }

  private SimNode startFirst() {
    SimNode node = world.start("db-1", "home");
    var _ = new HomeStanding(node, node, () -> original);
    return node;
  }

  private SimNode startSecond() {
    SimNode node = world.start("db-4", "home");
    var _ = new HomeStanding(node, node, () -> promoted);
    return node;
  }

  private HomeChoice start(SimNode node) {
    HomeChoice choice = new HomeChoice(nodesOf(first, node), nodesOf(second, node));
    String name = node.self().name();
    choice.recall(disks.get(name), memory -> disks.put(name, memory));
    choice.start(node, node);
    return choice;
  }

  private static boolean uses(HomeChoice choice, SimNode home) {
    return !choice.bars(home.self(), Network.Service.POSTGRES);
  }

  private boolean comesToUse(HomeChoice choice, SimNode home) {
    return world.runUntil(() -> uses(choice, home), 20 * SECONDS);
  }

  private boolean usesFirst(SimNode node) {
    return comesToUse(start(node), first);
  }

  private static HomeNodes nodesOf(SimNode home, SimNode node) {
    return new HomeNodes(node.self(), List.of(home.self()), HomeNodes.Admission.LISTED, 0);
  }

  private void moveAndThenLoseAllButTheFirst() {
    first.kill();
    promoted = new Reign(1, 2);
    world.runFor(5 * SECONDS);
    cache.kill();
    second.kill();
    first = startFirst();
  }

  @Test
  void oneThatKnowsNothingDoesNotGoBackToAnAbandonedHome() {
    moveAndThenLoseAllButTheFirst();
    assertFalse(usesFirst(world.start("eu-2", "eu")));
  }

  @Test
  void itJoinsTheCachesThatUseTheFirst() {
    second.kill();
    assertTrue(usesFirst(world.start("eu-2", "eu")));
  }

  @Test
  void norDoesOneGoBackThatWasDownThroughTheMove() {
    cache.kill();
    moveAndThenLoseAllButTheFirst();
    assertFalse(usesFirst(world.start("eu-1", "eu")), "it uses the abandoned home");
  }

  @KnownBug(failsWith = "it uses the abandoned home")
  void norDoesOneStayThatCannotReachTheSecond() {
    second.kill();
    promoted = new Reign(1, 2);
    world.runFor(20 * SECONDS);
    assertFalse(uses(running, first), "it uses the abandoned home");
  }

  @KnownBug(failsWith = "it uses the abandoned home")
  void norDoesOneThatMissedTheMoveBackUseTheSecond() {
    first.kill();
    promoted = new Reign(1, 2);
    assertTrue(comesToUse(running, second));
    cache.kill();
    original = new Reign(1, 3, 100);
    assertFalse(comesToUse(start(world.start("eu-1", "eu")), second), "it uses the abandoned home");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTrialPromotionOfTheSecondHomeMovesNoCache(boolean isAnyRunning) {
    if (!isAnyRunning) {
      cache.kill();
    }
    promoted = new Reign(1, 2);
    HomeChoice started = start(world.start("eu-2", "eu"));
    assertFalse(
        world.runUntil(() -> uses(running, second) || uses(started, second), 20 * SECONDS),
        "it has left the home that is in use");
    assertFalse(uses(started, first), "the fence may have failed");

    first.kill();
    assertFalse(comesToUse(started, second), "a later fault has moved it");
    first = startFirst();
    original = new Reign(1, 1, 100);
    assertTrue(comesToUse(started, first));
    assertTrue(usesFirst(world.start("eu-3", "eu")));
  }

  @KnownBug(failsWith = "it has left the home that is in use")
  void norDoesOneWhileTheFirstIsOutOfReach() {
    first.kill();
    promoted = new Reign(1, 2);
    assertFalse(comesToUse(running, second), "it has left the home that is in use");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoRestartsAfterIt(boolean doesTheFirstRemember) {
    promoted = new Reign(1, 2);
    world.runFor(10 * SECONDS);
    cache.kill();
    second.kill();
    second = startSecond();
    if (doesTheFirstRemember) {
      disks.clear();
    } else {
      first.kill();
    }
    HomeChoice restarted = start(world.start("eu-1", "eu"));
    assertFalse(comesToUse(restarted, second), "it uses the trial server");

    first.kill();
    first = startFirst();
    original = new Reign(1, 1, 100);
    assertTrue(comesToUse(restarted, first));
  }

  @Test
  void norDoesACacheThatCanTellOnlyTheFirstOfIt() {
    promoted = new Reign(1, 2);
    world.runFor(2 * SECONDS);
    world.links().cut((from, to) -> from.equals(cache.self()) && to.equals(second.self()));
    HomeChoice later = start(world.start("eu-2", "eu"));
    assertFalse(comesToUse(later, second), "it uses the trial server");

    promoted = new Reign(1, 2, 100);
    assertTrue(comesToUse(later, second));
  }

  @Test
  void aCacheThatMissedTheAdoptionAfterATrialStopsNoOther() {
    SimNode late = world.start("eu-2", "eu");
    start(late);
    promoted = new Reign(1, 2);
    world.runFor(10 * SECONDS);
    late.kill();
    original = new Reign(1, 1, 100);
    assertTrue(comesToUse(running, first));

    HomeChoice restarted = start(world.start("eu-2", "eu"));
    assertFalse(world.runUntil(() -> !uses(running, first), 20 * SECONDS));
    assertTrue(uses(restarted, first));
  }

  @Test
  void oneThatReachesOnlyTheSecondHearsOfTheMoveBackAndRemembersIt() {
    first.kill();
    promoted = new Reign(1, 2);
    assertTrue(comesToUse(running, second));
    world.runFor(SECONDS);
    world.links().cut((from, to) -> from.name().equals("eu-1") && to.name().equals("db-1"));
    original = new Reign(1, 3, 100);
    first = startFirst();
    SimNode other = world.start("eu-2", "eu");
    assertTrue(comesToUse(start(other), first));
    assertTrue(world.runUntil(() -> !uses(running, second), 20 * SECONDS));

    List.of(cache, other, second).forEach(SimNode::kill);
    world.runFor(SECONDS);
    second = startSecond();
    assertFalse(comesToUse(start(world.start("eu-1", "eu")), second), "it uses the abandoned home");
  }

  @Test
  void afterAFailedFenceItUsesNeitherUntilTheSecondIsAdopted() {
    promoted = new Reign(1, 2);
    world.runFor(SECONDS);
    assertFalse(world.runUntil(() -> uses(running, first) || uses(running, second), 20 * SECONDS));
    promoted = new Reign(1, 2, 100);
    assertTrue(comesToUse(running, second));
    assertFalse(usesFirst(world.start("eu-2", "eu")));
  }

  @KnownBug(failsWith = "it says that caches use another home")
  void meanwhileNoHomeSaysThatAnotherIsUsed() {
    first.kill();
    first = world.start("db-1", "home");
    HomeStanding standing = new HomeStanding(first, first, () -> original);
    world.runFor(10 * SECONDS);
    assertTrue(uses(running, first));
    promoted = new Reign(1, 2);
    world.runFor(10 * SECONDS);
    assertFalse(uses(running, first) || uses(running, second));
    assertNull(standing.rival(), "it says that caches use another home");
  }

  @Test
  void itMovesIfOnlyThePrimaryIsFencedAndNotItsHomeNodes() {
    original = null;
    promoted = new Reign(1, 2);
    assertTrue(comesToUse(running, second));
  }

  @Test
  void aFirstHomeThatReturnsAfterTheMoveStopsNoNewCache() {
    first.kill();
    promoted = new Reign(1, 2);
    assertTrue(comesToUse(running, second));
    world.runFor(SECONDS / 4);
    cache.kill();
    world.runFor(5 * SECONDS);
    first = startFirst();
    assertTrue(comesToUse(start(world.start("eu-2", "eu")), second));
  }
}
