package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/** Legal traffic that asks for a great deal, against nodes with little memory. */
@Timeout(240)
class GreedyClientsTest {
  private static final int DOCS = 8_000;
  private static final int WIDTH = 10_000;
  private static final String ENDLESS =
      "SELECT count(*) FROM doc a, doc b, doc c WHERE a.id + b.id + c.id < 0";

  private static DevCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster =
        DevCluster.startWithShippedCollector(
            dir,
            "--empty",
            "--sites=eu=20",
            "--nodes=1",
            "--site-nodes=eu=2",
            "--db-nodes=1",
            "--memory=64m",
            "--db-memory=64m");
    try (Session db = cluster.session("db-1")) {
      db.write("CREATE TABLE doc (id int PRIMARY KEY, n int, body text)");
      for (int first = 1; first <= DOCS; first += 1_000) {
        db.write(
            "INSERT INTO doc SELECT g, 0, '%s' FROM generate_series(%d, %d) g"
                .formatted("x".repeat(WIDTH), first, first + 999));
      }
      cluster.awaitWatermarks(db.token());
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"db-1", "eu-1"})
  void aTableLargerThanAnyMessageIsExported(String node) throws Exception {
    try (Connection connection = cluster.connect(node)) {
      CopyOut copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY doc (id, body) TO STDOUT");
      int id = 0;
      for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
        assertEquals(
            ++id + "\t" + "x".repeat(WIDTH) + "\n", new String(line, StandardCharsets.UTF_8));
      }
      assertEquals(DOCS, id);
      assertEquals(DOCS, copy.getHandledRowCount());
    }
  }

  @Test
  void aCursorHoldsItsQueryBackUntilItIsClosed() throws Exception {
    try (Connection connection = cluster.connect("eu-1");
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(100);
      try (ResultSet rows =
          statement.executeQuery(
              "SELECT a.id, b.body FROM doc a, doc b WHERE b.id = 1 OR a.id = b.id - 1")) {
        for (int i = 0; i < 1_000; i++) {
          assertTrue(rows.next());
        }
        assertEquals(1, cluster.metric("db-1", "tidemark_home_cursors"));
      }
      statement.execute("SELECT 1");
      Eventually.expect(
          "the query to stop",
          () ->
              cluster.metric("db-1", "tidemark_home_cursors") == 0
                  && cluster.metric("db-1", "tidemark_db_query_bytes") == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"db-1", "eu-1", "eu-2"})
  void aReadStopsAtHomeWhenItsClientLeaves(String node) throws Exception {
    Session session = cluster.session(node);
    Thread reader =
        Thread.ofVirtual()
            .start(() -> assertThrows(SQLException.class, () -> session.read(ENDLESS)));
    Eventually.expect("the read to run", () -> underWay() > 0);
    try (Session other = cluster.session("db-1")) {
      assertEquals("7", other.read("SELECT id FROM doc WHERE id = 7"));
    }
    session.jdbc().abort(Runnable::run);
    reader.join();
    // Well within home's own limit of a minute.
    Eventually.within(Duration.ofSeconds(20), "the read to stop", () -> underWay() == 0);
  }

  @Test
  void aWriteThatTimesOutChangesNothing() throws Exception {
    try (Session session = cluster.session("eu-1")) {
      session.write("SET statement_timeout = 500");
      SQLException error =
          assertThrows(
              SQLException.class,
              () -> session.write("UPDATE doc SET n = -1 - (" + ENDLESS + ") WHERE id = 1"));
      assertEquals("57014", error.getSQLState());
      assertTrue(error.getMessage().contains("statement timeout"), error::getMessage);
      session.write("RESET statement_timeout");
      assertEquals("0", session.read("SELECT n FROM doc WHERE id = 1"));
    }
  }

  @Test
  void manyLargeSortsAtOnceAreAnsweredOrRefused() throws Exception {
    Callable<String> sort =
        () -> {
          try (Session session = cluster.session("home-1")) {
            return session.read(
                "SELECT count(*) FROM doc WHERE id IN (SELECT max(id) FROM doc GROUP BY body || id || ?)",
                UUID.randomUUID().toString());
          } catch (SQLException e) {
            if (!e.getSQLState().equals("53000")) {
              throw e;
            }
            return e.getSQLState();
          }
        };
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<String> outcome : clients.invokeAll(Collections.nCopies(40, sort))) {
        assertTrue(Set.of("" + DOCS, "53000").contains(outcome.get()), outcome.get());
      }
    }
    assertEquals("" + DOCS, sort.call());
  }

  /** Each takes a third of such a cache's heap to parse. */
  @Test
  void manyVeryLongStatementsAtOnceAreAnsweredOrRefused() throws Exception {
    AtomicInteger values = new AtomicInteger(150_000);
    Callable<String> count =
        () -> {
          try (Connection connection = cluster.connect("home-1");
              Statement statement = connection.createStatement();
              ResultSet rows =
                  statement.executeQuery(
                      "SELECT count(*) FROM doc WHERE id IN (%s2)"
                          .formatted("1,".repeat(values.incrementAndGet())))) {
            assertTrue(rows.next());
            return rows.getString(1);
          } catch (SQLException e) {
            return e.getSQLState();
          }
        };
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<String> outcome : clients.invokeAll(Collections.nCopies(12, count))) {
        assertTrue(Set.of("2", "53000", "53200").contains(outcome.get()), outcome.get());
      }
    }
    assertEquals("2", count.call());
  }

  private static double underWay() throws Exception {
    return cluster.metric("db-1", "tidemark_db_reads_under_way");
  }
}
