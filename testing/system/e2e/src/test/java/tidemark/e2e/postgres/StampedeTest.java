package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

@SharesCluster
class StampedeTest {
  private static final int CONNECTIONS = 40;

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 100, 4, "CREATE TABLE item (id int PRIMARY KEY, n bigint)");
    fronted.awaitLocal("SELECT count(*) FROM item");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static Session logIn(String database, String role) throws SQLException {
    return new Session(Fronted.connect(fronted.port(Fronted.FAR), database, role, "secret"));
  }

  @Test
  void anotherDatabasesPinnedSessionsLeaveRoomForWrites() throws Exception {
    try (Session first = logIn("postgres", "app");
        Session second = logIn("postgres", "app");
        Session writer = fronted.far()) {
      String sql = "SELECT count(*) FROM pg_database WHERE datname = 'shop'";
      first.write("CREATE TEMPORARY TABLE mine ()");
      second.write("CREATE TEMPORARY TABLE mine ()");
      assertEquals("1", first.read(sql));
      assertEquals("1", second.read(sql));
      assertEquals(
          "53000",
          assertThrows(SQLException.class, () -> logIn("postgres", "app").read(sql)).getSQLState());
      assertTrue(writer.write("INSERT INTO item VALUES (0, 0)") > 0);
    }
  }

  @Test
  void anotherDatabasesSessionsShareConnectionsButNoState() throws Exception {
    fronted.direct("CREATE DATABASE second OWNER app");
    try (Session owner = logIn("second", "app")) {
      owner.write(
          """
          CREATE TABLE visit (tenant text);
          CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN PERFORM set_config('app.tenant', NEW.tenant, false); RETURN NEW; END $$;
          CREATE TRIGGER note BEFORE INSERT ON visit FOR EACH ROW EXECUTE FUNCTION note()
          """);
    }
    List<Session> sessions = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      sessions.add(logIn("second", "app"));
      sessions.getLast().write("INSERT INTO visit VALUES ('%d')".formatted(i));
    }
    for (int i = 0; i < sessions.size(); i++) {
      try (Session session = sessions.get(i)) {
        assertEquals(
            i + "|8", session.read("SELECT current_setting('app.tenant'), count(*) FROM visit"));
      }
    }
    Eventually.expect("it to be dropped", () -> fronted.direct("DROP DATABASE second").isEmpty());
  }

  @Test
  void moreRolesThanConnectionsAllWriteAsThemselves() throws Exception {
    List<Callable<Boolean>> writers = new ArrayList<>();
    for (int i = 1; i <= 12; i++) {
      String role = "writer" + i;
      fronted.direct("CREATE ROLE %s LOGIN PASSWORD 'secret' IN ROLE app".formatted(role));
      String sql = "INSERT INTO item VALUES (%d, 0) RETURNING current_user".formatted(i);
      writers.add(
          () -> {
            try (Session session = logIn("shop", role)) {
              return role.equals(session.read(sql));
            }
          });
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> wroteAsItself : threads.invokeAll(writers)) {
        assertTrue(wroteAsItself.get());
      }
    }
  }

  @Test
  void connectionsThatPrepareOneStatementTogetherShareATrip() throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<String>> good = new ArrayList<>();
      List<Callable<String>> bad = new ArrayList<>();
      for (int i = 0; i < CONNECTIONS; i++) {
        Session session = fronted.far();
        good.add(() -> describe(session, "SELECT random() FROM item WHERE n = ?"));
        bad.add(() -> describe(session, "SELECT random() FROM item WHERE m = ?"));
      }
      double before = fronted.cluster().metric("db-1", "tidemark_pool_loans_total");
      for (Future<String> type : threads.invokeAll(good)) {
        assertEquals("int8", type.get());
      }
      double trips = fronted.cluster().metric("db-1", "tidemark_pool_loans_total") - before;
      assertTrue(trips < CONNECTIONS / 4, trips + " trips");
      for (Future<String> error : threads.invokeAll(bad)) {
        assertEquals("42703", error.get());
      }
    }
  }

  /** Only PostgreSQL describes a write, so these share no trip. */
  @Test
  void connectionsThatPrepareOneWriteTogetherAreAllAnswered() throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<String>> both = new ArrayList<>();
      for (int i = 0; i < CONNECTIONS; i++) {
        Session session = fronted.far();
        both.add(
            () -> {
              try (session) {
                return describe(session, "UPDATE item SET n = ?")
                    + " "
                    + describe(session, "UPDATE item SET m = ?");
              }
            });
      }
      for (Future<String> answers : threads.invokeAll(both)) {
        assertEquals("int8 42703", answers.get());
      }
    }
  }

  private static String describe(Session session, String sql) {
    try (PreparedStatement statement = session.jdbc().prepareStatement(sql)) {
      return statement.getParameterMetaData().getParameterTypeName(1);
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }
}
