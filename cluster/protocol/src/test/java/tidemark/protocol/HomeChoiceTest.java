package tidemark.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.HomePrimary;
import tidemark.core.ServerRecord;
import tidemark.net.HomeChoice;
import tidemark.net.HomeNodes;
import tidemark.net.HomeStanding;
import tidemark.net.KnownServers;
import tidemark.net.Network;
import tidemark.net.Precedence;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** Which home a cache uses when one is out of reach, or both have a primary. */
class HomeChoiceTest {
  private static final ServerRecord RECORD = ServerRecord.first("a", 0, "shop", List.of("a:5432"));
  private static final HomePrimary PROMOTED = new HomePrimary(RECORD.id(), 0, /* hasSeat= */ false);

  private final World world = new World(1);
  private final Map<String, HomeChoice.Memory> disks = new HashMap<>();
  private @Nullable HomePrimary original = adopted(0);
  private @Nullable HomePrimary promoted;
  private SimNode first = startFirst();
  private SimNode second = startSecond();
  private final SimNode cache = world.start("eu-1", "eu");
  private final HomeChoice running = start(cache);

  HomeChoiceTest() {
    assertTrue(comesToUse(running, first));
  }

  private static HomePrimary adopted(long adoption) {
    return new HomePrimary(RECORD.id(), adoption, /* hasSeat= */ true);
  }

  private SimNode startFirst() {
    SimNode node = world.start("db-1", "home");
    var _ = new HomeStanding(node, node, () -> original, _ -> {});
    return node;
  }

  private SimNode startSecond() {
    SimNode node = world.start("db-4", "home");
    var _ = new HomeStanding(node, node, () -> promoted, _ -> {});
    return node;
  }

  private HomeChoice start(SimNode node) {
    HomeChoice choice =
        new HomeChoice(nodesOf(first, node), nodesOf(second, node), KnownServers.ofCache(RECORD));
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
    promoted = adopted(50);
    world.runFor(5 * SECONDS);
    cache.kill();
    second.kill();
    first = startFirst();
  }

  @Test
  void aCacheThatKnowsNothingDoesNotGoBackToAnAbandonedHome() {
    moveAndThenLoseAllButTheFirst();
    assertFalse(usesFirst(world.start("eu-2", "eu")));
  }

  @Test
  void aNewCacheJoinsThoseThatUseTheFirstHome() {
    second.kill();
    assertTrue(usesFirst(world.start("eu-2", "eu")));
  }

  @Test
  void aCacheThatWasDownThroughTheMoveDoesNotGoBackToTheAbandonedHome() {
    cache.kill();
    moveAndThenLoseAllButTheFirst();
    assertFalse(usesFirst(world.start("eu-1", "eu")), "it uses the abandoned home");
  }

  @Test
  void aCacheThatCannotReachTheSecondHomeStaysWithAnUnfencedFirst() {
    second.kill();
    promoted = adopted(50);
    world.runFor(20 * SECONDS);
    assertTrue(uses(running, first));
  }

  @Test
  void aCacheThatMissedTheMoveBackUsesAnUnfencedSecondHome() {
    first.kill();
    promoted = adopted(50);
    assertTrue(comesToUse(running, second));
    cache.kill();
    original = adopted(100);
    assertTrue(comesToUse(start(world.start("eu-1", "eu")), second));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTrialPromotionOfTheSecondHomeMovesNoCache(boolean isAnyRunning) {
    if (!isAnyRunning) {
      cache.kill();
    }
    promoted = PROMOTED;
    HomeChoice started = start(world.start("eu-2", "eu"));
    assertFalse(
        world.runUntil(() -> uses(running, second) || uses(started, second), 20 * SECONDS),
        "it has left the home that is in use");
    assertFalse(uses(started, first), "the fence may have failed");

    first.kill();
    assertFalse(comesToUse(started, second), "a later fault has moved it");
    first = startFirst();
    original = adopted(100);
    assertTrue(comesToUse(started, first));
    assertTrue(usesFirst(world.start("eu-3", "eu")));
  }

  @Test
  void aTrialPromotionWhileTheFirstHomeIsOutOfReachMovesNoCache() {
    first.kill();
    promoted = PROMOTED;
    assertFalse(comesToUse(running, second), "it has left the home that is in use");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartsAfterATrialPromotionMoveNoCache(boolean doesTheFirstRemember) {
    promoted = PROMOTED;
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
    original = adopted(100);
    assertTrue(comesToUse(restarted, first));
  }

  @Test
  void aCacheThatCanTellOnlyTheFirstHomeOfATrialPromotionMovesNoOther() {
    promoted = PROMOTED;
    world.runFor(2 * SECONDS);
    world.links().cut((from, to) -> from.equals(cache.self()) && to.equals(second.self()));
    HomeChoice later = start(world.start("eu-2", "eu"));
    assertFalse(comesToUse(later, second), "it uses the trial server");

    promoted = adopted(100);
    assertTrue(comesToUse(later, second));
  }

  @Test
  void aCacheThatMissedTheAdoptionAfterATrialStopsNoOther() {
    SimNode late = world.start("eu-2", "eu");
    start(late);
    promoted = PROMOTED;
    world.runFor(10 * SECONDS);
    late.kill();
    original = adopted(100);
    assertTrue(comesToUse(running, first));

    HomeChoice restarted = start(world.start("eu-2", "eu"));
    assertFalse(world.runUntil(() -> !uses(running, first), 20 * SECONDS));
    assertTrue(uses(restarted, first));
  }

  @Test
  void aCacheThatReachesOnlyTheSecondHomeHearsOfTheMoveBackAndRemembersIt() {
    first.kill();
    promoted = adopted(50);
    assertTrue(comesToUse(running, second));
    world.runFor(SECONDS);
    world.links().cut((from, to) -> from.name().equals("eu-1") && to.name().equals("db-1"));
    original = adopted(100);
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
    promoted = PROMOTED;
    world.runFor(SECONDS);
    assertFalse(world.runUntil(() -> uses(running, first) || uses(running, second), 20 * SECONDS));
    promoted = adopted(100);
    assertTrue(comesToUse(running, second));
    assertFalse(usesFirst(world.start("eu-2", "eu")));
  }

  @Test
  void meanwhileNoHomeSaysThatAnotherIsUsed() {
    first.kill();
    first = world.start("db-1", "home");
    HomeStanding standing = new HomeStanding(first, first, () -> original, _ -> {});
    world.runFor(10 * SECONDS);
    assertTrue(uses(running, first));
    promoted = PROMOTED;
    world.runFor(10 * SECONDS);
    assertFalse(uses(running, first) || uses(running, second));
    assertEquals(Precedence.Use.NEITHER, standing.use());
  }

  @Test
  void aSecondHomeThatIsGivenAnotherClustersServerMovesNoCache() {
    promoted = new HomePrimary("0123456789abcdef", 100, /* hasSeat= */ true);
    assertFalse(world.runUntil(() -> !uses(running, first), 20 * SECONDS));
  }

  @Test
  void aNodeOfTheHomeInUseThatIsGivenACopyStopsNoCache() {
    original = PROMOTED;
    assertFalse(world.runUntil(() -> !uses(running, first), 20 * SECONDS));
  }

  @Test
  void theWayBackNeedsAnAdoptionToo() {
    promoted = adopted(50);
    assertTrue(comesToUse(running, second));
    second.kill();
    original = new HomePrimary(RECORD.id(), 50, /* hasSeat= */ false);
    assertFalse(comesToUse(running, first));
    original = adopted(100);
    assertTrue(comesToUse(running, first));
  }

  @Test
  void aCacheMovesIfOnlyThePrimaryIsFencedAndNotItsHomeNodes() {
    original = null;
    promoted = adopted(50);
    assertTrue(comesToUse(running, second));
  }

  @Test
  void aFirstHomeThatReturnsAfterTheMoveStopsNoNewCache() {
    first.kill();
    promoted = adopted(50);
    assertTrue(comesToUse(running, second));
    world.runFor(SECONDS / 4);
    cache.kill();
    world.runFor(5 * SECONDS);
    first = startFirst();
    assertTrue(comesToUse(start(world.start("eu-2", "eu")), second));
  }
}
