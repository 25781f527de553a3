package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.SharedCluster.warm;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/** Ways in which other caches have been reported to serve stale results. */
@ExtendWith(SharedCluster.class)
class StaleResultTrapsTest {
  private static final String PRICE = "SELECT price FROM fare WHERE id = 1";
  private static final Duration STALENESS_BOUND = Duration.ofSeconds(2);

  private DevCluster cluster;
  private Session home;
  private Session far;

  @BeforeEach
  void createTables() throws Exception {
    cluster = SharedCluster.get();
    home = cluster.session("home-1");
    far = cluster.session("ap-1");
    home.write("DROP TABLE IF EXISTS fare");
    home.write("DROP TABLE IF EXISTS hold");
    home.write("CREATE TABLE fare (id int PRIMARY KEY, route text, price numeric)");
    home.write("CREATE TABLE hold (id int PRIMARY KEY, fare_id int)");
    far.withToken(home.write("INSERT INTO fare VALUES (1, 'AB', 10)"));
  }

  @AfterEach
  void disconnect() throws SQLException {
    home.close();
    far.close();
  }

  /** The write lands while the fill is on its 125 ms way back, at a different point each time. */
  @Test
  void aSlowFillDoesNotOutliveItsInvalidation() throws Exception {
    try (ExecutorService reader = Executors.newSingleThreadExecutor()) {
      for (int delayMillis = 90; delayMillis <= 210; delayMillis += 40) {
        String table = "slow_fill_" + delayMillis;
        String price = "SELECT price FROM " + table + " WHERE id = 1";
        home.write("CREATE TABLE " + table + " (id int PRIMARY KEY, price numeric)");
        long created = home.write("INSERT INTO " + table + " VALUES (1, 10)");
        cluster.awaitWatermarks(created);
        far.withToken(created);
        Future<String> fill = reader.submit(() -> far.read(price));
        Thread.sleep(delayMillis);
        long token = home.write("UPDATE " + table + " SET price = 20");
        assertEquals(fill.get(), far.snapshot() < token ? "10" : "20");
        assertEquals("20", far.withToken(token).read(price));
      }
    }
  }

  @Test
  void anEmptyResultDoesNotSurviveAnInsert() throws Exception {
    String sql = "SELECT id FROM fare WHERE route = 'CD'";
    assertEquals("", warm(far, sql));
    assertEquals("2", far.withToken(home.write("INSERT INTO fare VALUES (2, 'CD', 5)")).read(sql));
  }

  @Test
  void aWriteInsideATransactionIsNoticed() throws Exception {
    assertEquals("10", warm(far, PRICE));
    home.write("BEGIN");
    home.write("UPDATE fare SET price = 30 WHERE id = 1");
    assertEquals("30", far.withToken(home.write("COMMIT")).read(PRICE));
  }

  @Test
  void equalValuesThatAreWrittenDifferentlyAllMatch() throws Exception {
    String sql = "SELECT id FROM fare WHERE price = ";
    BigDecimal bound = new BigDecimal("7.1000");
    assertEquals(
        "", warm(far, sql + "7.1") + warm(far, sql + "7.10") + warm(far, sql + "?", bound));
    far.withToken(home.write("INSERT INTO fare VALUES (3, 'EF', 7.100)"));
    assertEquals(
        "333", far.read(sql + "7.1") + far.read(sql + "7.10") + far.read(sql + "?", bound));
  }

  @Test
  void theEmptySideOfALeftJoinIsADependency() throws Exception {
    String sql = "SELECT count(h.id) FROM fare f LEFT JOIN hold h ON h.fare_id = f.id";
    assertEquals("0", warm(far, sql));
    assertEquals("1", far.withToken(home.write("INSERT INTO hold VALUES (9, 1)")).read(sql));
  }

  @Test
  void aRestartingNodeGivesTheRightAnswerOrNone() throws Exception {
    String sql = "SELECT count(*) FROM fare";
    assertEquals("1", warm(far, sql));
    cluster.fault("kill", "ap-1");
    String rows =
        IntStream.rangeClosed(2, 1001)
            .mapToObj(id -> "(" + id + ", 'XY', 1)")
            .collect(Collectors.joining(","));
    long token = home.write("INSERT INTO fare VALUES " + rows);
    try (ExecutorService starter = Executors.newSingleThreadExecutor()) {
      Future<?> started =
          starter.submit(
              () -> {
                cluster.fault("start", "ap-1");
                return null;
              });
      Eventually.expect(
          "the node to answer locally again",
          () -> {
            try (Session restarted = cluster.session("ap-1")) {
              assertEquals("1001", restarted.withToken(token).read(sql));
              return !restarted.source().equals("home");
            }
          });
      started.get();
    }
    assertTrue(cluster.metric("ap-1", "tidemark_recovered_watermark") >= token);
  }

  @Test
  void aPausedNodeOrSiteDoesNotHoldUpAnother() throws Exception {
    warm(far, PRICE);
    int price = 100;
    try {
      for (String node : List.of("eu-1", "eu-2")) {
        cluster.fault("pause", node);
        long token = home.write("UPDATE fare SET price = " + ++price);
        Eventually.expect(
            "ap's watermark", () -> cluster.metric("ap-1", "tidemark_watermark") >= token);
        assertEquals("" + price, warm(far.withToken(token), PRICE));
      }
    } finally {
      cluster.fault("resume", "eu-1");
      cluster.fault("resume", "eu-2");
    }
    cluster.awaitWatermarks(home.token());
  }

  @Test
  void invalidationGoesOnAfterTheDatabaseRestarts() throws Exception {
    assertEquals("10", warm(far, PRICE));
    long before = home.token();
    cluster.fault("kill", "db-1");
    cluster.fault("start", "db-1");
    cluster.awaitReady("db-1");
    try (Session database = cluster.session("db-1")) {
      assertEquals("10", database.withToken(before).read(PRICE));
      assertTrue(database.write("UPDATE fare SET price = 40") > before);
      Thread.sleep(STALENESS_BOUND);
      far.write("RESET tidemark.token");
      Eventually.expect(
          "a local answer",
          () -> {
            assertEquals("40", far.read(PRICE));
            return !far.source().equals("home");
          });
      cluster.awaitWatermarks(database.token());
    }
  }

  @Test
  void aCutOffSiteRefusesOnceItCannotProveFreshnessAndThenRecovers() throws Exception {
    assertEquals("10", warm(far, PRICE));
    cluster.fault("cut", "ap");
    try {
      home.write("UPDATE fare SET price = 50");
      Thread.sleep(STALENESS_BOUND);
      assertEquals("72000", assertThrows(SQLException.class, () -> far.read(PRICE)).getSQLState());
      assertEquals(200, cluster.get("ap-1", "/healthz").statusCode());
      Eventually.expect(
          "ap to say it is not ready", () -> cluster.get("ap-1", "/readyz").statusCode() == 503);
    } finally {
      cluster.fault("heal");
    }
    assertEquals("50", warm(far, PRICE));
    cluster.awaitReady("ap-1");
  }
}
