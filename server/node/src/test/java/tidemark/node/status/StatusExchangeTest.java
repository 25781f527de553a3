package tidemark.node.status;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.frontend.queries.Kind;
import tidemark.frontend.queries.Place;
import tidemark.frontend.queries.QueryStatistics;
import tidemark.frontend.queries.Tallies;
import tidemark.net.Peer;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

class StatusExchangeTest {
  private static final long SECOND = Scheduler.SECONDS;

  private final World world = new World(1);
  private final SimNode leader = world.start("db-1", "home");
  private final StatusExchange atHome = exchange(leader, 0);

  @Test
  void aFarNodeSeesEverySiteWithItsWorstLagAndItsSummedRates() {
    world.links().setRoundTrip("eu", 80 * Scheduler.MILLIS);
    StatusExchange atEu = exchange(world.start("eu-1", "eu"), 10);
    exchange(world.start("eu-2", "eu"), 30);
    exchange(world.start("ap-1", "ap"), 5);
    world.runFor(20 * SECOND);

    Overview overview = gather(atEu);

    assertTrue(overview.wholeCluster());
    assertEquals(
        List.of(
            new Overview.Site("ap", 1, 1, List.of(5L, 95L), new Traffic(10, 5, 5, 5, 5)),
            new Overview.Site("eu", 2, 2, List.of(30L, 90L), new Traffic(80, 40, 40, 40, 40))),
        overview.sites());
    assertEquals(1, overview.queries().size());
    QueryLoad load = overview.queries().getFirst();
    assertEquals(
        List.of("SELECT ?", 45L, "a write"),
        List.of(load.sql(), load.invalidations(), load.invalidatedBy()));
    assertEquals(45, (double) load.reads(), 3);
    assertEquals(List.of(0.0, "it is far"), List.of(load.localShare(), load.whyNotLocal()));
    assertEquals(300, load.p99Ms(), 1);
    assertEquals(overview, Overview.fromJson(overview.toJson()));
  }

  @Test
  void aCutSiteIsSilentAtHomeAndSeesOnlyItself() {
    StatusExchange atEu = exchange(world.start("eu-1", "eu"), 10);
    world.runFor(3 * SECOND);
    world.links().cutSite("eu");
    world.runFor(4 * SECOND);

    Overview fromHome = gather(atHome);
    assertEquals(
        List.of("ready", "silent"),
        fromHome.nodes().stream().map(Overview.NodeState::state).toList());
    assertEquals(List.of(new Overview.Site("eu", 1, 0, List.of(), Traffic.NONE)), fromHome.sites());

    Overview fromEu = gather(atEu);
    assertFalse(fromEu.wholeCluster());
    assertEquals(List.of("eu-1"), fromEu.nodes().stream().map(Overview.NodeState::name).toList());
  }

  private Overview gather(StatusExchange exchange) {
    List<StatusExchange.Gathered> answers = new ArrayList<>();
    exchange.gather(answers::add);
    world.runFor(3 * SECOND);
    assertEquals(1, answers.size());
    return Overview.of(answers.getFirst());
  }

  /** A node all of whose counters rise by {@code rate} each second. */
  private StatusExchange exchange(SimNode node, long rate) {
    LongSupplier total = () -> rate * (node.nowNanos() / SECOND);
    Observed observed =
        new Observed() {
          @Override
          public boolean isReplica() {
            return node.equals(leader);
          }

          @Override
          public boolean hasDuty() {
            return isReplica();
          }

          @Override
          public boolean isReady() {
            return true;
          }

          @Override
          public Peer leader() {
            return leader.self();
          }

          @Override
          public List<Long> partitionLagMillis() {
            return List.of(rate, 100 - rate);
          }

          @Override
          public List<Invalidations> invalidations() {
            return List.of(new Invalidations("SELECT $1", total.getAsLong(), "a write"));
          }
        };
    QueryStatistics queries = new QueryStatistics(Metrics.NONE, node::nowNanos);
    Tallies tallies = new Tallies(queries, node);
    if (rate > 0) {
      node.repeat(
          SECOND / rate,
          () -> {
            tallies
                .of("SELECT $1", Kind.READ)
                .add(Place.POSTGRES, 260 * Scheduler.MILLIS, "it is far");
            tallies.handOver();
          });
    }
    return new StatusExchange(node, node, observed, (_, _) -> (double) total.getAsLong(), queries);
  }
}
