package tidemark.protocol;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tidemark.core.Reign;
import tidemark.net.HomeChoice;
import tidemark.net.HomeNodes;
import tidemark.net.HomeStanding;
import tidemark.net.Network;
import tidemark.testkit.KnownBug;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** Which home a cache uses that starts while the second is out of reach. */
class HomeChoiceTest {
  private final World world = new World(1);
  private final Map<String, HomeChoice.Memory> disks = new HashMap<>();
  private @Nullable Reign promoted;
  private SimNode first = startFirst();
  private final SimNode second = world.start("db-4", "home");
  private final SimNode cache = world.start("eu-1", "eu");

  HomeChoiceTest() {
    var _ = new HomeStanding(second, second, () -> promoted);
    assertTrue(usesFirst(cache));
  }

  private SimNode startFirst() {
    SimNode node = world.start("db-1", "home");
    var _ = new HomeStanding(node, node, () -> new Reign(1, 1));
    return node;
  }

  private boolean usesFirst(SimNode node) {
    HomeChoice choice = new HomeChoice(nodesOf(first, node), nodesOf(second, node));
    String name = node.self().name();
    choice.recall(disks.get(name), memory -> disks.put(name, memory));
    choice.start(node, node);
    return world.runUntil(() -> !choice.bars(first.self(), Network.Service.POSTGRES), 20 * SECONDS);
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
  @KnownBug(failsWith = "it uses the abandoned home")
  void norDoesOneGoBackThatWasDownThroughTheMove() {
    cache.kill();
    moveAndThenLoseAllButTheFirst();
    assertFalse(usesFirst(world.start("eu-1", "eu")), "it uses the abandoned home");
  }

  @Test
  @KnownBug(failsWith = "it has left the home that is in use")
  void aTrialPromotionOfTheSecondHomeMovesNoCache() {
    promoted = new Reign(1, 2);
    world.runFor(5 * SECONDS);
    assertTrue(usesFirst(world.start("eu-2", "eu")), "it has left the home that is in use");
  }
}
