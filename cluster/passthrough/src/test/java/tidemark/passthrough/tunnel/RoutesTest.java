package tidemark.passthrough.tunnel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** Which of three gateways a far cache's sessions go to, as one dies and returns. */
class RoutesTest {
  private static final int ROUTES = 300;

  private final World world = new World(1);
  private final List<String> reached = new ArrayList<>();
  private final List<HomeEnd> tunnels = new ArrayList<>();
  private final List<SimNode> gateways = List.of(start("db-1"), start("db-2"), start("db-3"));
  private final Peer first = gateways.getFirst().self();
  private SiteEnd site;
  private int ended;

  @BeforeEach
  void connect() {
    world.links().setRoundTrip("ap", 250 * MILLIS);
    SimNode cache = world.start("ap-1", "ap");
    List<Peer> home = gateways.stream().map(SimNode::self).toList();
    site = new SiteEnd(cache, cache, home, home::getLast, world.newRandom(), () -> {});
    // Across a real link a dead process refuses nothing.
    cache.listen(Network.Service.POSTGRES_REPLY, (from, message) -> site.onMessage(from, message));
    site.setWanted(true);
    world.runFor(30 * SECONDS);
  }

  @Test
  void theOthersWordOfADeathSparesNewWritesAndEndsItsOwnEarly() {
    assertEquals(ROUTES / 3, openAll());
    gateways.getFirst().kill();
    world.runFor(600 * MILLIS);

    assertEquals(0, openAll());
    assertEquals(ROUTES, reached.size());
    site.onUnreachable(first);
    world.runFor(SECONDS);
    assertEquals(ROUTES / 3, ended);
  }

  @Test
  void aGatewayThatOnlyTheOthersMissKeepsItsSessions() {
    gateways.getLast().repeat(100 * MILLIS, () -> tunnels.getLast().onUnreachable(first));
    for (int i = 0; i < 10; i++) {
      assertEquals(ROUTES / 3, openAll());
    }
    assertEquals(0, ended);
  }

  @Test
  void aGatewayThatReturnsGetsItsSessionsBackLittleByLittle() {
    gateways.getFirst().kill();
    start("db-1");

    world.runFor(3 * SECONDS);
    assertTrue(openAll() < 5);
    world.runFor(7 * SECONDS);
    assertEquals(25, (double) openAll(), 5);
    world.runFor(11 * SECONDS);
    assertEquals(ROUTES / 3, openAll());
  }

  /** Gives how many reach the first gateway. */
  private int openAll() {
    reached.clear();
    for (int route = 1; route <= ROUTES; route++) {
      site.open(route, new Counting()).write(new byte[] {1});
    }
    world.runFor(170 * MILLIS);
    return Collections.frequency(reached, "db-1");
  }

  private SimNode start(String name) {
    SimNode node = world.start(name, "home");
    tunnels.add(
        new HomeEnd(
            node,
            node,
            world.newRandom(),
            (_, wishes) -> wishes,
            (_, _) -> {
              reached.add(name);
              return new Counting();
            }));
    node.listen(Network.Service.ACCORD, (_, _) -> {});
    node.repeat(
        200 * MILLIS,
        () -> node.send(first, Network.Service.ACCORD, Network.Lane.LIVE, new byte[0]));
    return node;
  }

  private final class Counting implements Stream.Listener {
    @Override
    public void onBytes(byte[] bytes) {}

    @Override
    public void onConsumed(long totalBytes) {}

    @Override
    public void onEnd() {
      ended++;
    }
  }
}
