package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/** More writers wait for a lock than the pool has connections. */
@SharesCluster
class LockWaitsTest {
  private static final int POOL = 12;
  private static final String WAITS = "SELECT count(*) FROM pg_locks WHERE NOT granted";

  /** They keep the application's own pool from being crowded. */
  private static final List<Session> SPARE = new ArrayList<>();

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            10,
            POOL,
            """
            CREATE TABLE stock (id int PRIMARY KEY, n int);
            CREATE TABLE note (id int PRIMARY KEY);
            INSERT INTO stock VALUES (1, 0), (2, 0), (3, 0), (4, 0);
            CREATE TABLE seat (id int PRIMARY KEY, at timestamptz); INSERT INTO seat VALUES (1), (2);
            CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
              IF NEW.id < 0 THEN RAISE EXCEPTION 'no such seat'; END IF; NEW.at := now(); RETURN NEW; END$$;
            CREATE TRIGGER stamp BEFORE UPDATE ON seat FOR EACH ROW EXECUTE FUNCTION stamp();
            CREATE TABLE booking (id int PRIMARY KEY, failed bool); INSERT INTO booking VALUES (1);
            CREATE FUNCTION book() RETURNS void LANGUAGE plpgsql AS $$BEGIN
              UPDATE booking SET failed = false; EXCEPTION WHEN OTHERS THEN INSERT INTO booking VALUES (2, true); END$$;
            """);
    fronted.awaitLocal("SELECT count(*) FROM stock");
    while (SPARE.size() < POOL) {
      SPARE.add(fronted.far());
    }
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  @Test
  void writesOfOtherTablesAndOtherRowsGoOn() throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Session holder = fronted.admin();
        Session other = fronted.far()) {
      other.write("SET lock_timeout = '9s'");
      holder.jdbc().setAutoCommit(false);
      holder.read("SELECT n FROM stock WHERE id = 1 FOR UPDATE");
      List<Future<String>> blocked = crowd(threads, "UPDATE stock SET n = n + 1 WHERE id = 1");

      other.write("INSERT INTO note VALUES (1)");
      other.write("UPDATE stock SET n = n + 1 WHERE id = 2");
      SQLException refusal =
          assertThrows(
              SQLException.class, () -> other.write("UPDATE stock SET n = -1 WHERE id = 1"));
      assertEquals("53000", refusal.getSQLState());

      String url =
          "jdbc:postgresql://127.0.0.1:%d/shop?preferQueryMode=simple"
              .formatted(fronted.port(Fronted.FAR));
      try (Session simple = new Session(DriverManager.getConnection(url, "app", "secret"))) {
        simple.write("UPDATE stock SET n = 7 WHERE id = 4");
        assertEquals("7", fronted.direct("SELECT n FROM stock WHERE id = 4"));
      }

      // Only the first statement of a transaction is hurried.
      other.jdbc().setAutoCommit(false);
      assertEquals("2", other.read("UPDATE stock SET n = n + 1 WHERE id = 2 RETURNING n"));
      assertEquals(
          "9s",
          other.read(
              "SELECT setting::int / 1000 || 's' FROM pg_settings WHERE name = 'lock_timeout'"));
      other.jdbc().commit();
      other.jdbc().setAutoCommit(true);
      assertEquals("9s", other.read("SELECT current_setting('lock_timeout') WHERE random() < 2"));

      holder.jdbc().commit();
      assertEquals(written(blocked), fronted.direct("SELECT n FROM stock WHERE id = 1"));
    }
  }

  @Test
  void otherRowsOfATableWithATriggerAreWrittenToo() throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Session holder = fronted.admin();
        Session other = fronted.far()) {
      holder.jdbc().setAutoCommit(false);
      holder.read("SELECT id FROM seat WHERE id = 1 FOR UPDATE");
      List<Future<String>> blocked = crowd(threads, "UPDATE seat SET at = NULL WHERE id = 1");
      other.write("UPDATE seat SET at = NULL WHERE id = 2");
      holder.jdbc().commit();
      written(blocked);
    }
  }

  /** They have one connection between them. */
  @Test
  void writesOfOtherRowsWaitTheirTurns() throws Exception {
    String sql = "UPDATE stock SET n = n FROM pg_sleep(0.2) WHERE id = ";
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Session holder = fronted.admin()) {
      List<Session> others = List.of(fronted.far(), fronted.far(), fronted.far(), fronted.far());
      holder.jdbc().setAutoCommit(false);
      holder.read("SELECT n FROM stock WHERE id = 1 FOR UPDATE");
      List<Future<String>> blocked = crowd(threads, sql + 1);
      Eventually.expect(
          "the refusal of those without a connection",
          () -> blocked.stream().filter(Future::isDone).count() > POOL);
      List<Future<String>> outcomes =
          others.stream().map(other -> threads.submit(() -> outcomeOf(other, sql + 2))).toList();
      assertEquals("4", written(outcomes));
      holder.jdbc().commit();
      written(blocked);
    }
  }

  @Test
  void aRoutineThatCouldCatchATimeoutIsNotHurried() throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Session holder = fronted.admin();
        Session other = fronted.far()) {
      holder.jdbc().setAutoCommit(false);
      holder.read("SELECT id FROM booking FOR UPDATE");
      List<Future<String>> blocked = crowd(threads, "SELECT book()");
      SQLException refusal = assertThrows(SQLException.class, () -> other.write("SELECT book()"));
      assertEquals("53000", refusal.getSQLState());
      holder.jdbc().commit();
      written(blocked);
      assertEquals("1", fronted.direct("SELECT count(*) FROM booking"));
    }
  }

  @Test
  void aShortLockFailsNobody() throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Session holder = fronted.admin();
        Statement sql = holder.jdbc().createStatement()) {
      holder.jdbc().setAutoCommit(false);
      sql.execute("LOCK stock");
      List<Future<String>> blocked = crowd(threads, "UPDATE stock SET n = n + 1 WHERE id = 3");
      holder.jdbc().commit();
      assertEquals("" + blocked.size(), written(blocked));
    }
  }

  private static List<Future<String>> crowd(ExecutorService threads, String sql) throws Exception {
    List<Session> sessions = new ArrayList<>();
    while (sessions.size() < 2 * POOL) {
      sessions.add(fronted.far());
    }
    List<Future<String>> outcomes =
        sessions.stream().map(session -> threads.submit(() -> outcomeOf(session, sql))).toList();
    Eventually.expect(
        "the pool to notice the waits",
        () -> fronted.cluster().metric("db-1", "tidemark_pool_lock_waits") >= POOL * 3 / 4);
    if (Integer.parseInt(fronted.direct(WAITS)) >= POOL) {
      // A hurried statement waits too, on the connection that is kept free, but only for 5 ms.
      Thread.sleep(500);
      String lasting = WAITS + " AND waitstart < clock_timestamp() - interval '0.5 s'";
      assertTrue(Integer.parseInt(fronted.direct(lasting)) < POOL);
    }
    return outcomes;
  }

  private static String outcomeOf(Session session, String sql) {
    try (session) {
      session.write(sql);
      return "written";
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }

  private static String written(List<Future<String>> outcomes) throws Exception {
    int count = 0;
    for (Future<String> outcome : outcomes) {
      assertTrue(outcome.get().matches("written|53000"), outcome.get());
      count += outcome.get().equals("written") ? 1 : 0;
    }
    return "" + count;
  }
}
