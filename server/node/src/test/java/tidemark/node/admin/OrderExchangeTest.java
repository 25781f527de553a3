package tidemark.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.node.admin.Orders.Kind;
import tidemark.node.admin.Orders.Subject;
import tidemark.sql.catalog.TakenOut;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

class OrderExchangeTest {
  private static final Subject ITEM = new Subject(Kind.TABLE, "item");
  private static final Subject PRICE = new Subject(Kind.TABLE, "price");

  private final World world = new World(1);
  private final List<Peer> homeNodes = new ArrayList<>();
  private final Map<String, SimNode> nodes = new HashMap<>();

  @Test
  void aHomeNodeWithAnOldListLearnsTheLastWordFromACache(@TempDir Path dir) {
    AtomicReference<TakenOut> mirrored = new AtomicReference<>();
    start("db-1", new OrdersFile(dir, Runnable::run, mirrored::set));
    homeNodes.add(nodes.get("db-1").self());
    OrderExchange cache = start("eu-1", OrderExchange.Store.NONE);
    cache.give(ITEM, true, 5_000);
    world.runFor(5 * Scheduler.SECONDS);

    nodes.get("db-1").kill();
    // Its clock has gone back.
    cache.give(ITEM, false, 1_000);
    cache.give(PRICE, true, 1_000);
    world.runFor(5 * Scheduler.SECONDS);
    start("db-1", new OrdersFile(dir, Runnable::run, mirrored::set));
    assertEquals(Set.of("item"), mirrored.get().tables());
    world.runFor(5 * Scheduler.SECONDS);
    assertEquals(Set.of("price"), mirrored.get().tables());

    mirrored.set(TakenOut.NOTHING);
    assertEquals(cache.orders(), new OrdersFile(dir, Runnable::run, mirrored::set).initial());
    assertEquals(Set.of("price"), mirrored.get().tables());
  }

  @Test
  void ordersGivenAtOnceInTwoSitesBothHold() {
    OrderExchange home = start("db-1", OrderExchange.Store.NONE);
    homeNodes.add(nodes.get("db-1").self());
    OrderExchange eu = start("eu-1", OrderExchange.Store.NONE);
    OrderExchange ap = start("ap-1", OrderExchange.Store.NONE);
    eu.give(ITEM, true, 1_000);
    ap.give(ITEM, false, 1_000);
    ap.give(PRICE, true, 1_000);
    world.runFor(5 * Scheduler.SECONDS);

    for (OrderExchange each : List.of(home, eu, ap)) {
      assertEquals(Set.of("item", "price"), each.orders().takenOut().tables());
    }
  }

  @Test
  void onlyWhatWasPutBackIsForgotten() {
    Orders orders = Orders.NONE.and(ITEM, true, 0);
    for (int i = 0; i < Orders.MAX_PUT_BACK + 5; i++) {
      orders = orders.and(new Subject(Kind.TABLE, "t" + i), false, 0);
    }
    assertEquals(Orders.MAX_PUT_BACK + 1, orders.all().size());
    assertEquals(Set.of("item"), orders.takenOut().tables());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{}",
        "null",
        "{\"all\": [{\"subject\": null, \"is_out\": true, \"time_millis\": 1}]}"
      })
  void aDamagedFileCountsAsEmpty(String text, @TempDir Path dir) throws IOException {
    Files.writeString(dir.resolve("taken-out.json"), text);
    assertEquals(Orders.NONE, new OrdersFile(dir, Runnable::run, _ -> {}).initial());
  }

  private OrderExchange start(String name, OrderExchange.Store store) {
    SimNode node = world.start(name, name.substring(0, 2));
    nodes.put(name, node);
    return new OrderExchange(node, node, () -> homeNodes, store);
  }
}
