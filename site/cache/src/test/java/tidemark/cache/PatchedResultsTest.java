package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.core.SqlException;
import tidemark.feed.FeedFault;
import tidemark.origin.ReadResult;
import tidemark.results.Source;
import tidemark.sql.planner.MemoryTables;

/**
 * A cache that patches its results, against whole runs over a plain copy of the tables. {@code
 * -Dpatch.seeds=N} runs more seeds.
 */
class PatchedResultsTest {
  private static final int SHOPS = 160;
  private static final int DAYS = 6;
  private static final int STEPS = 400;
  private static final long ROOMY = 1 << 24;

  /** Holds the rows, but only the last few hundred changes. */
  private static final long FORGETFUL = 1 << 19;

  private static final String JOIN = " FROM shops s JOIN sales d ON d.shop = s.id ";
  private static final String LOWEST =
      "SELECT s.id, s.name, sum(d.units) AS total"
          + JOIN
          + "WHERE s.town = 0 AND d.day BETWEEN %d AND %d AND d.units > 0"
          + " GROUP BY s.id HAVING count(*) = 2 ORDER BY total LIMIT 4";
  private static final List<String> QUERIES =
      List.of(
          LOWEST.formatted(1, 2),
          LOWEST.formatted(3, 5),
          "SELECT s.id, sum(d.weight), avg(d.price)"
              + JOIN
              + "WHERE s.town IN (0, 1) GROUP BY s.id ORDER BY 2 DESC, 3 LIMIT 3 OFFSET 2",
          "SELECT s.name, d.day, d.price"
              + JOIN
              + "WHERE s.town = 1 AND d.day < 3 ORDER BY d.price NULLS FIRST LIMIT 5",
          "SELECT s.id, d.day, p.name FROM shops s LEFT JOIN sales d ON d.shop = s.id AND d.day = 4"
              + " LEFT JOIN shops p ON p.id = d.units WHERE s.town = 0",
          "SELECT s.id, d.units" + JOIN + "WHERE s.id < 70 AND d.day = 0 ORDER BY s.id DESC",
          "SELECT id, name FROM shops WHERE id >= 0 AND name <> 'b' ORDER BY name DESC LIMIT 3",
          "SELECT shop, day, price FROM sales WHERE shop < 50 ORDER BY weight, price DESC LIMIT 2");

  private final MemoryTables model = new MemoryTables();

  /** Each query's rows from each timestamp on. */
  private final NavigableMap<Long, Map<String, String>> history = new TreeMap<>();

  private Scene scene;
  private Random random;
  private int addedColumns;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("patch.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAnswerIsWhatAWholeRunGivesAtItsLabel(long seed) {
    start(seed, seed % 2 == 0 ? ROOMY : FORGETFUL);
    for (int step = 0; step < STEPS; step++) {
      long token = write(randomWrite());
      if (random.nextInt(25) == 0) {
        long lagging = random.nextBoolean() ? random.nextLong() & 0x5555_5555_5555_5555L : 0;
        scene.feedServer.setFault(Scene.SITE, new FeedFault(0, lagging, false));
      }
      for (int i = 0; i < QUERIES.size(); i++) {
        // The later a query, the more writes gather between its reads.
        if (random.nextInt(1 + i * i) == 0) {
          check(QUERIES.get(i), random.nextBoolean() ? token : 0);
        }
      }
    }
    assertTrue(patches() > STEPS / 10, patches() + " patches");
  }

  @Test
  void aResultIsRunAgainOnlyOnceItsSpareRowsAreUsedUp() {
    start(0, ROOMY);
    String sql = "SELECT id FROM shops WHERE id >= 0 ORDER BY id % 1000 LIMIT 2";
    readAndClose(sql);
    scene.read(0, sql, write(newShop(0)));
    long runs = count("tidemark_recomputes_total");
    // A patch meets this row, which must not pass for a spare one.
    scene.read(0, sql, write(newShop(SHOPS + 1)));
    for (int id = 0; id < 9; id++) {
      assertEquals(runs, count("tidemark_recomputes_total"));
      long token = write("DELETE FROM shops WHERE id = " + id);
      assertEquals("[[%d], [%d]]".formatted(id + 1, id + 2), Scene.text(scene.read(0, sql, token)));
    }
    assertEquals(runs + 1, count("tidemark_recomputes_total"));
  }

  @Test
  void aResultTooLargeToPatchIsStillWhole() {
    start(0, ROOMY);
    apply(newShop(1000));
    String sql =
        "SELECT d.day, d.note" + JOIN + "WHERE s.id >= 150 ORDER BY d.day DESC LIMIT 80 OFFSET 3";
    assertEquals(model.execute(sql).toString(), Scene.text(scene.read(0, sql, write(newShop(0)))));
    long before = patches();
    long token = write("DELETE FROM sales WHERE shop = 1000 AND day = 90");
    assertEquals(model.execute(sql).toString(), Scene.text(scene.read(0, sql, token)));
    assertEquals(before, patches());
  }

  @Test
  void onlyAnErrorThatAWholeRunRaisesReachesTheClient() {
    start(0, ROOMY);
    String spared = "SELECT 10 / (5 - id) FROM shops WHERE id >= 0 ORDER BY id % 1000 LIMIT 1";
    readAndClose(spared);
    ReadResult result = scene.read(0, spared, write(newShop(0)));
    assertEquals("[[2]]", Scene.text(result));
    assertEquals(Source.NODE, result.source());

    String dividing = "SELECT id FROM shops WHERE id >= 0 ORDER BY 1 / (town - 7), id LIMIT 1";
    readAndClose(dividing);
    assertEquals("[[0]]", Scene.text(scene.read(0, dividing, write(newShop(0)))));
    long token = write("UPDATE shops SET town = 7 WHERE id = 50");
    assertEquals(
        "22012", assertThrows(SqlException.class, () -> scene.read(0, dividing, token)).state());
  }

  private void start(long seed, long memoryBytes) {
    random = new Random(seed);
    scene = Scene.withRows(1, memoryBytes);
    apply("CREATE TABLE shops (id int PRIMARY KEY, town int, name text)");
    apply("CREATE INDEX ON shops (town)");
    apply(
        "CREATE TABLE sales (shop int, day int, units int, price numeric, weight float8, note text, PRIMARY KEY (shop, day))");
    // An update that reaches these is too large to be logged row by row.
    apply(
        "INSERT INTO sales (shop, day, price, note) SELECT 1000, d, 0, '%s' FROM generate_series(1, 100) d"
            .formatted("x".repeat(1_400)));
    for (int shop = 0; shop < SHOPS; shop++) {
      apply(newShop(shop));
      List<String> sales = new ArrayList<>();
      for (int day = 0; day < DAYS; day++) {
        if (shop % 10 != 0 && random.nextInt(5) > 0) {
          sales.add(sale(shop, day));
        }
      }
      if (!sales.isEmpty()) {
        apply(newSales(sales));
      }
    }
    long token = write(newShop(SHOPS));
    for (int round = 0; round < 10; round++) {
      QUERIES.forEach(sql -> check(sql, token));
      scene.pass(500);
    }
  }

  /** The query's next run is then a ranked one. */
  private void readAndClose(String sql) {
    scene.read(0, sql, write(newShop(0)));
    write(newShop(SHOPS + 10));
    write("DELETE FROM shops WHERE id = " + (SHOPS + 10));
  }

  private void check(String sql, long token) {
    ReadResult result = scene.read(0, sql, token);
    assertTrue(result.label() >= token);
    assertEquals(history.floorEntry(result.label()).getValue().get(sql), Scene.text(result), sql);
  }

  private long apply(String sql) {
    model.execute(sql);
    return scene.write(sql);
  }

  private long write(String sql) {
    long token = apply(sql);
    Map<String, String> answers = new HashMap<>();
    QUERIES.forEach(query -> answers.put(query, model.execute(query).toString()));
    history.put(token, answers);
    return token;
  }

  private String randomWrite() {
    int shop = random.nextInt(SHOPS + 5);
    int day = random.nextInt(DAYS);
    String sale = " WHERE shop = %d AND day = %d".formatted(shop, day);
    return switch (random.nextInt(random.nextInt(8) == 0 ? 14 : 9)) {
      case 0 -> newShop(shop);
      case 1 ->
          "UPDATE shops SET %s WHERE id = %d"
              .formatted(pick("town = " + town(), "name = " + name()), shop);
      case 2, 3 -> newSales(List.of(sale(shop, day)));
      case 4 -> "DELETE FROM sales" + sale;
      case 5, 6 -> "UPDATE sales SET units = " + units() + sale;
      case 7 -> "UPDATE sales SET price = " + price() + sale;
      case 8 -> "UPDATE sales SET weight = " + weight() + sale;
      case 9 -> "DELETE FROM shops WHERE id = " + shop;
      case 10 ->
          "UPDATE sales SET units = units + 1 WHERE shop BETWEEN %d AND %d"
              .formatted(shop, shop + 9);
      case 11 -> "UPDATE sales SET price = price + 1 WHERE shop >= " + shop;
      case 12 -> "UPDATE shops SET name = %s WHERE id %% 7 = %d".formatted(name(), day);
      default -> "ALTER TABLE sales ADD COLUMN extra%d int".formatted(addedColumns++);
    };
  }

  private String newShop(int shop) {
    return "INSERT INTO shops VALUES (%d, %s, %s) ON CONFLICT DO NOTHING"
        .formatted(shop, town(), name());
  }

  private static String newSales(List<String> rows) {
    return "INSERT INTO sales (shop, day, units, price, weight) VALUES %s ON CONFLICT DO NOTHING"
        .formatted(String.join(", ", rows));
  }

  private String sale(int shop, int day) {
    return "(%d, %d, %s, %s, %s)".formatted(shop, day, units(), price(), weight());
  }

  private String town() {
    return pick("0", "0", "0", "1", "1", "1", "2", "NULL");
  }

  private String name() {
    return pick("''", "'a'", "'ab'", "'b'", "'é'", "NULL");
  }

  private String units() {
    return pick("NULL", "-1", "0", "1", "2", "3", "40");
  }

  /** Some are equal and print differently. */
  private String price() {
    return pick("NULL", "-2.5", "0", "1.0", "1.00", "7.25", "100");
  }

  /** Their sums depend on the order of adding. */
  private String weight() {
    return pick("NULL", "0.1", "0.2", "-0.3", "1e17", "-1e17", "'-0'", "'Infinity'", "3");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private long patches() {
    return count("tidemark_patches_total");
  }

  private long count(String metric) {
    return (long) scene.metrics(0).value(metric);
  }
}
