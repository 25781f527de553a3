package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

/**
 * Keeps results through random migrations and writes, on tables so large and so skewed that rival
 * plans win, and compares every answer with PostgreSQL's. A cache that holds no rows gets all its
 * results from home, which plans afresh where the cache has inherited its plans. The offers are
 * many and have been searched often, so home puts off each of their indexes until PostgreSQL has
 * used it.
 */
class RacingPlansTest {
  private static final String SCHEMA =
      """
      CREATE TYPE state AS ENUM ('new', 'sold');
      CREATE TABLE item (id int PRIMARY KEY, shop int, brand int, day int, price int, state state);
      INSERT INTO item SELECT g, CASE WHEN g % 2 = 0 THEN 1 ELSE g % 2000 END,
        CASE WHEN g IN (100, 200) THEN 777 ELSE g % 100 END, g, 100, 'new' FROM generate_series(1, 20000) g;
      CREATE TABLE offer (id int PRIMARY KEY, item int, campaign int, price int);
      INSERT INTO offer SELECT g, g, g % 20, 100 FROM generate_series(1, 20000) g;
      INSERT INTO offer SELECT 100000 + g, 1 + g % 20000, 1 + g % 19, 100 FROM generate_series(1, 32000) g;
      CREATE INDEX item_shop ON item (shop);
      CREATE INDEX item_day ON item (day);
      CREATE INDEX offer_item ON offer (item);
      CREATE INDEX offer_campaign ON offer (campaign);
      ANALYZE;
      GRANT SELECT ON item, offer TO PUBLIC;
      SELECT count((SELECT price FROM offer WHERE id = g)) FROM generate_series(1, 100000) g;
      SELECT pg_stat_force_next_flush();
      """;

  /** Each takes a shop. The first has half of all items, and the others have ten. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT id, price FROM item WHERE shop = %d ORDER BY day DESC, id LIMIT 3",
          "SELECT id, price, state FROM item WHERE shop = %d ORDER BY day, id LIMIT 5",
          "SELECT max(day) FROM item WHERE shop = %d",
          "SELECT id, price FROM offer WHERE (item, price) IN (SELECT id, price FROM item WHERE shop = %d) ORDER BY id DESC LIMIT 4",
          "SELECT day, id, price FROM item WHERE shop = %d UNION SELECT item, id, price FROM offer ORDER BY 1 DESC, 2, 3 LIMIT 150",
          "SELECT id, price FROM item WHERE shop = %d AND brand = 777 ORDER BY id",
          "SELECT sum(o.price) FROM item i JOIN offer o ON o.item = i.id WHERE i.shop = %d AND i.brand = 777",
          "SELECT sum(o.price) FROM item i JOIN offer o ON o.item = i.id WHERE i.shop = %d AND i.brand = 777 AND o.campaign = 0",
          "SELECT o.id, o.price FROM offer o JOIN item i ON i.id = o.item WHERE i.shop = %d ORDER BY i.day DESC, o.id LIMIT 4",
          "SELECT a.id, b.price FROM item a JOIN item b ON b.day = a.day WHERE a.shop = %d AND b.brand = 777 ORDER BY 1, 2",
          "SELECT id FROM item i WHERE shop = %d AND EXISTS (SELECT 1 FROM offer WHERE item = i.id AND price > 100) ORDER BY day DESC, id LIMIT 2");

  private static final List<String> INDEXES =
      List.of(
          "item_shop ON item (shop)",
          "item_day ON item (day)",
          "item_brand ON item (brand)",
          "item_wider ON item (day, id)",
          "item_both ON item (shop, day DESC)",
          "item_priced ON item (brand, price)",
          "offer_campaign ON offer (campaign)",
          "offer_price ON offer (price)",
          "offer_wider ON offer (item, campaign)");

  /** A rival's index goes, and then one comes that gives other queries a new rival. */
  private static final List<String> FIRST_MIGRATIONS =
      List.of("DROP INDEX item_day", "CREATE INDEX item_brand ON item (brand)");

  /** Each run has these after those, whatever its seed. */
  private static final List<Migration> NEXT_KINDS =
      List.of(Migration.POLICY, Migration.RENAMED_LABEL);

  private static final List<String> POLICIES =
      List.of("brand <> 7", "state <> 'sold' OR shop = 3", "day % 3 <> 0");

  private enum Migration {
    NEW_INDEX,
    DROPPED_INDEX,
    REPLACED_INDEX,
    NEW_COLUMN,
    DROPPED_COLUMN,
    NEW_TYPE,
    NEW_LABEL,
    RENAMED_LABEL,
    POLICY,
    NO_POLICIES
  }

  private static final int STEPS = Integer.getInteger("steps", 20);

  private static final long FIRST_SEED = Long.getLong("seed", 1);
  private static final int SEEDS = Integer.getInteger("seeds", 2);

  private final List<String> history = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);
  private String firstLabel = "new";
  private int labels;

  static LongStream seeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS);
  }

  /** The cache holds rows if the seed is odd. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noResultOutlivesAWrite(long seed, @TempDir Path dir) throws Exception {
    random = new SplittableRandom(seed);
    history.add("seed " + seed);
    try (Fronted fronted =
            Fronted.start(
                dir,
                Postgres.versions().getLast(),
                "",
                2,
                8,
                SCHEMA,
                "--cache-flag=--hold-rows=" + (seed % 2 == 1));
        Session admin = fronted.admin();
        Session open = fronted.admin()) {
      run(admin, "CREATE ROLE reader LOGIN PASSWORD 'secret'");
      try (Session direct = reader(fronted.server().port());
          Session far = reader(fronted.port(Fronted.FAR))) {
        compareAll(direct, far);
        for (int step = 0; step < STEPS; step++) {
          String migration = migrationAt(step);
          // A migration would wait for a transaction that has written its table.
          run(open, "BEGIN");
          run(open, migration.contains("offer") ? writeOfItems() : writeOfOffers());
          run(admin, migration);
          run(admin, migration.contains("offer") ? writeOfOffers() : writeOfItems());
          compareAll(direct, far);
          run(open, random.nextInt(4) == 0 ? "ROLLBACK" : "COMMIT");
          for (int round = 0; round < 2; round++) {
            run(admin, writeOfItems());
            run(admin, writeOfOffers());
            compareAll(direct, far);
          }
        }
      }
    }
  }

  /** Policies do not bind the owner. */
  private static Session reader(int port) throws SQLException {
    return new Session(Fronted.connect(port, "shop", "reader", "secret"));
  }

  private String migrationAt(int step) {
    int next = step - FIRST_MIGRATIONS.size();
    if (next < 0) {
      return FIRST_MIGRATIONS.get(step);
    }
    if (next < NEXT_KINDS.size()) {
      return migration(NEXT_KINDS.get(next));
    }
    return migration(
        random.nextInt(5) < 2
            ? pick(List.of(Migration.NEW_INDEX, Migration.DROPPED_INDEX))
            : pick(List.of(Migration.values())));
  }

  private String migration(Migration kind) {
    String index = pick(INDEXES);
    String name = index.substring(0, index.indexOf(' '));
    String table = pick(List.of("item", "offer"));
    String leading = table.equals("item") ? pick(List.of("day", "brand")) : "price";
    return switch (kind) {
      case NEW_INDEX -> "CREATE INDEX IF NOT EXISTS " + index;
      case DROPPED_INDEX -> "DROP INDEX IF EXISTS " + name;
      case REPLACED_INDEX -> "DROP INDEX IF EXISTS %s; CREATE INDEX %s".formatted(name, index);
      case NEW_COLUMN ->
          "ALTER TABLE %1$s ADD IF NOT EXISTS extra int DEFAULT 1; CREATE INDEX ON %1$s (%2$s, extra)"
              .formatted(table, leading);
      case DROPPED_COLUMN -> "ALTER TABLE %s DROP IF EXISTS extra".formatted(table);
      case NEW_TYPE ->
          "ALTER TABLE %s ALTER price TYPE %s".formatted(table, pick(List.of("int", "bigint")));
      case NEW_LABEL -> "ALTER TYPE state ADD VALUE 'label%d'".formatted(labels++);
      case RENAMED_LABEL -> {
        String old = firstLabel;
        firstLabel = "label" + labels++;
        yield "ALTER TYPE state RENAME VALUE '%s' TO '%s'".formatted(old, firstLabel);
      }
      case POLICY ->
          """
          ALTER TABLE item ENABLE ROW LEVEL SECURITY; DROP POLICY IF EXISTS shown ON item;
          CREATE POLICY shown ON item USING (%s)"""
              .formatted(pick(POLICIES));
      case NO_POLICIES -> "ALTER TABLE item DISABLE ROW LEVEL SECURITY";
    };
  }

  private String writeOfItems() {
    int id = watchedId();
    return switch (random.nextInt(5)) {
      case 0 -> "UPDATE item SET day = day + %d WHERE id = %d".formatted(random.nextInt(-9, 9), id);
      case 1 ->
          "UPDATE item SET brand = %d, state = 'sold' WHERE id = %d"
              .formatted(pick(List.of(777, 7)), id);
      case 2 -> "UPDATE item SET shop = %d WHERE id = %d".formatted(pick(List.of(1, 3)), id);
      case 3 -> "UPDATE item SET price = price + 1 WHERE id % 4 = 0";
      default ->
          "UPDATE item SET price = price + 1 WHERE id IN (2, 100, 200, 19998, %d)".formatted(id);
    };
  }

  private String writeOfOffers() {
    int id = watchedId();
    return switch (random.nextInt(4)) {
      case 0 -> "DELETE FROM offer WHERE id = " + (id + 20000);
      case 1 ->
          "INSERT INTO offer VALUES (%d, %d, 0, 101) ON CONFLICT DO NOTHING"
              .formatted(id + 20000, id);
      default -> "UPDATE offer SET price = price + 1 WHERE id IN (100, %d)".formatted(id);
    };
  }

  /** One that some answer is likely to show. */
  private int watchedId() {
    return pick(List.of(2, 3, 4, 100, 200, 18003, 19996, 19998, 20000));
  }

  private void compareAll(Session direct, Session far) throws Exception {
    far.write("SET tidemark.token = '" + direct.read("SELECT pg_current_wal_insert_lsn()") + "'");
    for (String query : QUERIES) {
      for (int shop : List.of(3, 1)) {
        String sql = query.formatted(shop);
        String expected = direct.read(sql);
        Eventually.expect(
            "an answer to " + sql + " without PostgreSQL",
            () -> {
              assertEquals(expected, far.read(sql), () -> sql + " after " + history);
              return !far.source().equals("postgres");
            });
      }
    }
  }

  private void run(Session session, String sql) throws Exception {
    history.add(sql);
    try (var statement = session.jdbc().createStatement()) {
      statement.execute(sql);
    }
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
