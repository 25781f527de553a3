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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.node.admin.Orders.Kind;
import tidemark.node.admin.Orders.Subject;
import tidemark.postgres.catalog.TakeOutList.Standing;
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
    start("db-1", new OrdersFile(dir, Runnable::run));
    homeNodes.add(nodes.get("db-1").self());
    OrderExchange cache = start("eu-1", OrderExchange.Store.NONE);
    cache.give(ITEM, true, 5_000);
    world.runFor(5 * Scheduler.SECONDS);

    nodes.get("db-1").kill();
    // Its clock has gone back.
    cache.give(ITEM, false, 1_000);
    cache.give(PRICE, true, 1_000);
    world.runFor(5 * Scheduler.SECONDS);
    OrdersFile file = new OrdersFile(dir, Runnable::run);
    start("db-1", file);
    assertEquals(Set.of("item"), file.standing().takenOut().tables());
    world.runFor(5 * Scheduler.SECONDS);
    assertEquals(Set.of("price"), file.standing().takenOut().tables());

    file = new OrdersFile(dir, Runnable::run);
    assertEquals(cache.orders(), file.orders());
    assertEquals(Set.of("price"), file.standing().takenOut().tables());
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
    OrdersFile file = new OrdersFile(dir, Runnable::run);
    file.onCopy(text);
    assertEquals(Orders.NONE, file.orders());
  }

  @Test
  void aFileFromBeforeRelationsWereNotedGetsThem(@TempDir Path dir) throws IOException {
    Files.writeString(
        dir.resolve("taken-out.json"),
        """
        {"all":[{"subject":{"kind":"table","text":"item"},"is_out":true,"time_millis":1}]}""");
    OrdersFile file = new OrdersFile(dir, Runnable::run);
    OrderExchange home = start("db-1", file);

    file.onNamed("item", List.of(20_000L));
    world.runFor(2 * Scheduler.SECONDS);
    home.give(ITEM, true, 2);

    assertEquals(Set.of(20_000L), new OrdersFile(dir, Runnable::run).standing().relations());
    home.give(ITEM, false, 3);
    assertEquals(Standing.NOTHING, file.standing());
  }

  @Test
  void aForgedCopyPutsNothingBackAndKeepsToTheLimits() {
    Orders own = Orders.NONE.and(ITEM, true, 1);
    Orders forged =
        own.and(ITEM, false, 2)
            .and(new Subject(Kind.TABLE, "*a*a*a*a"), true, 3)
            .and(PRICE, true, Long.MAX_VALUE);
    assertEquals(own, own.mergeCopy(forged, 5));

    Orders many = Orders.NONE;
    for (int i = 0; i < Orders.MAX_OUT + 5; i++) {
      many = many.and(new Subject(Kind.TABLE, "t" + i), true, 0);
    }
    assertEquals(Orders.MAX_OUT, own.mergeCopy(many, 5).all().size());
  }

  private OrderExchange start(String name, OrderExchange.Store store) {
    SimNode node = world.start(name, name.substring(0, 2));
    nodes.put(name, node);
    return new OrderExchange(node, node, () -> homeNodes, store);
  }
}
