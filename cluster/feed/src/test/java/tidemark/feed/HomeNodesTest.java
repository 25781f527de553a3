package tidemark.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.SECONDS;

import java.util.List;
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

  @Test
  void oneNodeLeadsToTheRestAndToNewcomersUntilThoseAreForgotten() {
    HomeNodes first = start(FIRST, FIRST, SECOND);
    start(SECOND, FIRST, SECOND);
    HomeNodes cache = start(CACHE, SECOND);
    Peer third = new Peer("db-3", "home", "10.0.0.3:7400");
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

  private static final class Trusting implements HomeNodes.Trust {
    @Override
    public boolean isCertified(String name) {
      return !name.equals(CACHE.name());
    }

    @Override
    public void extendTo(String name) {}
  }

  private HomeNodes start(Peer self, Peer... given) {
    SimNode node = world.start(self);
    HomeNodes nodes = new HomeNodes(self, List.of(given), new Trusting(), node.wallMicros());
    new HomeNodesExchange(node, nodes).keepAsking(node, () -> {});
    return nodes;
  }
}
