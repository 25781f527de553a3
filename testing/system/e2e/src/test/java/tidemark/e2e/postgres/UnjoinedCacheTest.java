package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.Scheduler;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.testkit.Deadline;

/** A cache that starts while the mirror cannot follow, and so cannot join the log. */
class UnjoinedCacheTest {
  private static final String READ = "SELECT count(*) FROM item";

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 20, 16, "CREATE TABLE item (id int PRIMARY KEY)");
    fronted.awaitLocal(READ);
    fronted.direct("ALTER SYSTEM SET synchronous_standby_names = 'gone'");
    fronted.direct("SELECT pg_reload_conf()");
    try (Session session = fronted.far()) {
      Eventually.expect(
          "seals to stop", () -> session.read(READ) != null && session.source().equals("postgres"));
    }
    fronted.cluster().fault("kill", Fronted.FAR);
    fronted.cluster().fault("start", Fronted.FAR);
    fronted.cluster().awaitReady(Fronted.FAR);
  }

  @AfterAll
  static void stop() throws IOException {
    if (fronted != null) {
      fronted.close();
    }
  }

  @Test
  void anUnjoinedCacheBecomesReadyAndPassesStatementsThrough() throws Exception {
    try (Session session = fronted.far()) {
      assertEquals("0", session.read(READ));
      assertEquals("postgres", session.source());
    }
  }

  @Test
  void aStatementThatIsPassedThroughMayAskForTheToken() throws Exception {
    try (RawClient client = new RawClient(fronted.port(Fronted.FAR), "app")) {
      String write = "BEGIN; SET LOCAL synchronous_commit = local; DELETE FROM item; COMMIT;";
      for (String sql :
          List.of(
              write + "SHOW tidemark.token",
              "SELECT current_setting('tidemark.token') FROM pg_sleep(0)")) {
        long before = tokenAfter(client, READ);
        long shown = Long.parseLong(RawClient.valuesIn(client.run(sql)));
        assertTrue(before <= shown && shown <= tokenAfter(client, READ), sql + " gave " + shown);
      }
    }
  }

  private static long tokenAfter(RawClient client, String sql) throws IOException {
    client.run(sql);
    return Long.parseLong(RawClient.valuesIn(client.run("SHOW tidemark.token")));
  }

  /** Four reads that stay at PostgreSQL start the throttle, which holds others back for 3 s. */
  @Test
  @Deadline
  void nothingWaitsForASiteThatHasNoCatalog() throws Exception {
    List<RawClient> clients = new ArrayList<>();
    try {
      for (int i = 0; i < 5; i++) {
        clients.add(new RawClient(fronted.port(Fronted.FAR), "app"));
      }
      for (RawClient idle : clients.subList(1, 5)) {
        idle.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        idle.run(READ);
      }
      long startNanos = System.nanoTime();
      clients.getFirst().run(READ);
      assertTrue(System.nanoTime() - startNanos < 3 * Scheduler.SECONDS, "it was held back");
    } finally {
      for (RawClient client : clients) {
        client.close();
      }
    }
  }

  @Test
  void anUnjoinedCacheAnswersOverHttp() throws Exception {
    var response = fronted.post("app:secret", "{\"sql\": \"SELECT 1\"}");
    assertEquals(200, response.statusCode(), response.body());
  }
}
