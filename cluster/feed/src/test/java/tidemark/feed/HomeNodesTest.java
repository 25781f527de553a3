package tidemark.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.net.HomeNodes;
import tidemark.net.HomeNodesExchange;
import tidemark.net.Peer;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

class HomeNodesTest {
  private static final Peer FIRST = new Peer("db-1", "home", "10.0.0.1:7400");
  private static final Peer SECOND = new Peer("db-2", "home", "10.0.0.2:7400");
  private static final Peer CACHE = new Peer("home-1", "home", "10.0.0.9:7400");

  private final World world = new World(1);
  private final Map<Peer, SimNode> running = new HashMap<>();

  @Test
  void oneNodeLeadsToTheRestAndToNewcomersUntilThoseAreForgotten() {
    HomeNodes first = start(FIRST, FIRST, SECOND);
    start(SECOND, FIRST, SECOND);
    HomeNodes cache = start(CACHE, SECOND);
    Peer third = new Peer("db-3", "home", "10.0.0.3:7400");
    assertFalse(first.admit(third));
    first.configure(List.of(FIRST, SECOND, third));
    assertTrue(first.admit(third));
    assertFalse(first.admit(new Peer("eu-1", "eu", "10.1.0.1:7400")));
    assertFalse(first.admit(CACHE));
    world.runFor(3 * SECONDS);
    assertEquals(List.of(SECOND, FIRST, third), cache);

    first.forget("db-3");
    HomeNodes outdated = start(new Peer("home-2", "home", "10.0.0.8:7400"), third, SECOND);
    world.runFor(3 * SECONDS);
    assertEquals(List.of(SECOND, FIRST), cache);
    assertEquals(List.of(SECOND, FIRST), outdated);

    assertTrue(first.admit(third));
    world.runFor(3 * SECONDS);
    assertEquals(List.of(SECOND, FIRST, third), cache);
  }

  @Test
  void aNameThatNoSettingHasIsShutOutThoughTheNodesRestartInTurn() {
    Peer third = new Peer("db-3", "home", "10.0.0.3:7400");
    Peer accomplice = new Peer("db-4", "home", "10.0.0.4:7400");
    start(FIRST, FIRST, SECOND, third);
    start(SECOND, FIRST, SECOND, third);
    HomeNodes lost = start(third, FIRST, SECOND, third, accomplice);
    HomeNodes cache = start(CACHE, FIRST);
    world.runFor(3 * SECONDS);
    assertEquals(List.of(FIRST, SECOND, third, accomplice), cache);

    HomeNodes first = start(FIRST, FIRST, SECOND);
    world.runFor(3 * SECONDS);
    assertFalse(lost.isShutOut());
    start(SECOND, FIRST, SECOND);
    world.runFor(3 * SECONDS);

    assertEquals(List.of(FIRST, SECOND), first);
    assertEquals(List.of(FIRST, SECOND), cache);
    assertFalse(first.admit(third) || first.trusts("db-3") || first.trusts("db-4"));
    assertTrue(lost.isShutOut());
  }

  @Test
  void aCacheOutlastsTheNodeThroughWhichItFoundHome() {
    Peer third = new Peer("db-3", "home", "10.0.0.3:7400");
    start(FIRST, FIRST, SECOND);
    HomeNodes second = start(SECOND, FIRST, SECOND);
    HomeNodes cache = start(CACHE, Peer.unnamed("home", "home.example:7400"));
    HomeNodesExchange.askOnce(
        world.start("search", "home"), FIRST, answer -> cache.onFound(answer, true));
    world.runFor(3 * SECONDS);

    second.configure(List.of(SECOND));
    second.forget("db-1");
    running.get(FIRST).kill();
    world.runFor(3 * SECONDS);
    assertFalse(cache.trusts("db-1"));

    second.configure(List.of(SECOND, third));
    world.runFor(3 * SECONDS);
    assertEquals(List.of(SECOND, third), cache);
  }

  @Test
  void aCacheOutlastsTheNodeThroughWhichItHeardOfAnother() {
    Peer third = new Peer("db-3", "home", "10.0.0.3:7400");
    start(FIRST, FIRST, SECOND);
    start(SECOND, SECOND, third);
    HomeNodes last = start(third, SECOND, third);
    HomeNodes cache = start(CACHE, FIRST);
    world.runFor(4 * SECONDS);

    List.of(FIRST, SECOND).forEach(node -> running.get(node).kill());
    world.runFor(SECONDS);
    last.configure(List.of(third));
    last.forget("db-2");
    world.runFor(3 * SECONDS);
    assertEquals(List.of(FIRST, third), cache);
  }

  @Test
  void aSilentNodeIsTriedAtItsOwnAddressUnlessAddressesAreTranslated() {
    Peer moved = new Peer("db-2", "home", "10.0.0.4:7400");
    start(FIRST, FIRST, SECOND);
    start(moved, FIRST, moved);
    HomeNodes cache = start(CACHE, FIRST, SECOND);
    Peer[] translated = {
      new Peer("db-1", "home", "router:1"), new Peer("db-2", "home", "router:2")
    };
    HomeNodes behindRouter = start(new Peer("home-2", "home", "10.0.0.8:7400"), translated);
    world.links().cut((from, to) -> to.name().equals("db-2") && !from.equals(FIRST));
    world.runFor(5 * SECONDS);
    assertEquals(List.of(FIRST, moved), cache);
    assertEquals(List.of(translated), behindRouter);

    world.links().heal();
    world.runFor(4 * SECONDS);
    assertEquals(List.of(FIRST, moved), cache);
  }

  private HomeNodes start(Peer self, Peer... given) {
    if (running.containsKey(self)) {
      running.get(self).kill();
    }
    SimNode node = world.start(self);
    running.put(self, node);
    HomeNodes nodes =
        new HomeNodes(self, List.of(given), HomeNodes.Admission.LISTED, node.wallMicros());
    new HomeNodesExchange(node, nodes).keepAsking(node, () -> {});
    return nodes;
  }
}
