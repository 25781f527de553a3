package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.cache.fetch.CacheSettings;
import tidemark.disk.DiskSettings;
import tidemark.disk.memory.MemoryDisk;
import tidemark.home.HomeLimits;
import tidemark.origin.ReadResult;
import tidemark.results.Source;

/** How soon a cold site has its rows, and at what cost. All times are simulated. */
class WarmingTest {
  private Scene scene = Scene.withRows(0, 3, 0);

  private static CacheSettings settings(long memoryBytes, String... pinned) {
    return new CacheSettings(memoryBytes, Set.of(pinned), Set.of(), true);
  }

  private void insert(String table, int count, IntFunction<String> row) {
    for (int from = 0; from < count; from += 100) {
      List<String> rows = IntStream.range(from, Math.min(count, from + 100)).mapToObj(row).toList();
      scene.write("INSERT INTO %s VALUES (%s)".formatted(table, String.join("), (", rows)));
    }
  }

  private void assertHeld(int node, String sql) {
    ReadResult result = scene.read(node, sql, 0);
    assertEquals(Source.NODE, result.source(), sql);
    assertEquals(Scene.text(scene.readAtHome(sql)), Scene.text(result));
  }

  @ParameterizedTest
  @CsvSource({"1, 8000, 1000", "3, 8000, 1000", "1, 100000, 50"})
  void rowsThatShareTheirFirstColumnComeSideBySide(int nodes, int rows, int width) {
    scene.write(
        "CREATE TABLE posts (org int, id int, body text DEFAULT '%s', PRIMARY KEY (org, id))"
            .formatted("x".repeat(width)));
    insert("posts (org, id)", rows, id -> "1, " + id);
    for (int node = 0; node < nodes; node++) {
      scene.start(node, settings(64 << 20, "posts"));
    }
    for (int step = 0; step < 60; step++) {
      scene.pass(100);
      double heldPart = scene.metrics(0).value("tidemark_held_bytes") / rows / width;
      assertTrue(scene.metrics(0).value("tidemark_warmth") < heldPart + 0.2, "said to be warm");
    }
    for (int node = 0; node < nodes; node++) {
      assertHeld(node, "SELECT count(*), sum(id) FROM posts");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aRowCrossesTheLinkOnceForAllItsIndexes(int nodes) {
    scene.write(
        "CREATE TABLE orders (shop text, id int, buyer int, total numeric, note text DEFAULT '%s', PRIMARY KEY (shop, id))"
            .formatted("x".repeat(500)));
    scene.write("CREATE INDEX by_buyer ON orders (buyer)");
    scene.write("CREATE INDEX by_total ON orders (total, id)");
    scene.write("CREATE UNIQUE INDEX by_id ON orders (id)");
    IntFunction<String> order =
        id ->
            "'s%d', %d, %s, %d.5"
                .formatted(id % 7, id, id % 9 == 0 ? "NULL" : id * 31 % 200, id % 300 - 100);
    insert("orders (shop, id, buyer, total)", 2_000, order);
    for (int node = 0; node < nodes; node++) {
      scene.start(node, settings(64 << 20, "orders"));
    }
    for (int i = 0; i < 1_600; i++) {
      scene.writeLater(
          switch (i % 4) {
            case 0 ->
                "UPDATE orders SET buyer = %d WHERE id = %d".formatted(i % 200, i * 7 % 2_000);
            case 1 ->
                "UPDATE orders SET total = total + 1, note = 'n%d' WHERE id = %d".formatted(i, i);
            case 2 -> "DELETE FROM orders WHERE id = " + i;
            default ->
                "INSERT INTO orders (shop, id, buyer, total) VALUES (%s)"
                    .formatted(order.apply(2_000 + i));
          });
      scene.pass(5);
    }
    scene.pass(2_500);

    assertTrue(scene.fetchedBytes() < 2_000_000, "fetched " + scene.fetchedBytes());
    for (int node = 0; node < nodes; node++) {
      assertEquals(1, scene.metrics(node).value("tidemark_warmth"));
      for (int i = 0; i < 200; i++) {
        for (String where : List.of("buyer = %d", "total = %d.5", "id = 9 * %d")) {
          assertHeld(
              node, "SELECT * FROM orders WHERE " + where.formatted(i) + " ORDER BY note, id");
        }
      }
    }
  }

  @Test
  void aSecondaryIndexIsNotHeldUpByPiecesOfThePrimaryThatFailed() {
    scene = new Scene(0, 1, settings(0), new HomeLimits(200_000, 300 << 10, 1 << 20));
    scene.write(
        "CREATE TABLE posts (org int, id int, body text DEFAULT '%s', PRIMARY KEY (org, id))"
            .formatted("x".repeat(1_000)));
    scene.write("CREATE INDEX by_id ON posts (id)");
    insert("posts (org, id)", 3_000, id -> id % 8 + ", " + id);
    scene.start(0, settings(64 << 20, "posts"));
    for (int id = 3_000; id < 3_400; id++) {
      scene.writeLater("INSERT INTO posts (org, id) VALUES (0, %d)".formatted(-id));
      scene.pass(50);
    }

    assertHeld(0, "SELECT org FROM posts WHERE id = 1234");
  }

  @Test
  void ofManySmallTablesEachTakesOneFetchAndNoneWaitsForItsFirstRead() {
    int tables = 200;
    for (int table = 0; table < tables; table++) {
      scene.write("CREATE TABLE t%d (id int PRIMARY KEY, v int)".formatted(table));
      insert("t" + table, 100, id -> id + ", 7");
    }
    scene.start(0, settings(1 << 30));
    scene.pass(3_000);
    for (int table = 0; table < tables / 2; table++) {
      scene.ask(0, "SELECT v FROM t%d WHERE id = 1".formatted(table), 0, 0);
    }
    scene.pass(3_000);

    assertEquals(tables, scene.fetchedRanges());
    for (int table = 0; table < tables; table++) {
      assertHeld(0, "SELECT sum(v) FROM t" + table);
    }
  }

  @Test
  void aJoinsTablesAreAllPlannedBeforeTheFirstHasCome() {

    scene.loadHotels();
    scene.start(0, settings(64 << 20));
    scene.pass(3_000);
    scene.read(0, Scene.cheapest(1, 1), 0);
    scene.pass(2_000);

    assertHeld(0, Scene.cheapest(2, 2));
  }

  @Test
  void aCacheThatIsFarTooSmallFillsItsDiskAndLeavesItsMemoryToResults() {
    int budget = 256 << 10;
    scene =
        new Scene(
            0,
            1,
            settings(0),
            HomeLimits.DEFAULT,
            node -> new DiskSettings(new MemoryDisk(budget), node, node, node, 1 << 20));
    scene.write("CREATE TABLE notes (id int PRIMARY KEY, note text)");
    Random random = new Random(1);
    insert(
        "notes",
        8_000,
        id ->
            "%d, '%s%s'".formatted(id, new BigInteger(800, random).toString(36), "x".repeat(350)));
    scene.start(0, settings(budget));
    scene.pass(3_000);
    for (int i = 0; i < 6_000; i++) {
      scene.ask(0, "SELECT note FROM notes WHERE id = " + i * 7_919 % 8_000, 0, 0);
      scene.pass(5);
    }

    double diskBytes = scene.metrics(0).value("tidemark_disk_bytes");
    assertTrue(diskBytes > 0.65 * budget && diskBytes < budget, "on the disk: " + diskBytes);
    assertEquals(0, scene.metrics(0).value("tidemark_held_bytes"), "rows that were read once");
  }
}
