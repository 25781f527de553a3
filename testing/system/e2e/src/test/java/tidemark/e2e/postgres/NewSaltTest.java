package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.KnownBug;
import tidemark.testkit.Postgres;

/** A password that is set to what it already is, while the node runs SCRAM itself. */
class NewSaltTest {
  private static final String BOUND = "&channelBinding=require";

  @TempDir private static Path dir;
  private static Postgres server;
  private static LoneHome home;

  @BeforeAll
  static void start() throws Exception {
    server = Postgres.startLogical(Postgres.versions().getLast());
    direct("CREATE ROLE ann LOGIN PASSWORD 'same'; CREATE ROLE bob LOGIN PASSWORD 'same'");
    String url = "postgresql://tidemark@127.0.0.1:" + server.port() + "/postgres";
    Programs.run(Programs.tidemark("postgres", "setup", url)).requireSuccess();
    home = LoneHome.start(dir, url);
    Eventually.expect("the node to offer SCRAM", () -> roleOf("ann", BOUND).equals("ann"));
  }

  @AfterAll
  static void stop() throws IOException {
    home.close();
    server.close();
  }

  private static void direct(String sql) throws SQLException {
    try (Session admin = new Session(Fronted.connect(server.port(), "postgres", "tidemark", ""))) {
      admin.jdbc().createStatement().execute(sql);
    }
  }

  private static String roleOf(String role, String options) throws SQLException {
    try (Session session = home.connect("postgres", role, "same", options)) {
      return session.read("SELECT current_user");
    }
  }

  @Test
  void aPasswordThatIsSetAgainIsNeverRefused() throws Exception {
    for (int round = 0; round < 10; round++) {
      Eventually.expect("the newest verifier", () -> roleOf("ann", BOUND).equals("ann"));
      direct("ALTER ROLE ann PASSWORD 'same'");
      // A start-up parameter of its own makes it a new login, which home has to try.
      assertEquals("ann", roleOf("ann", "&options=-c%20app.round=" + round));
    }
  }

  @KnownBug(failsWith = "the session has ended")
  void aPasswordThatIsSetAgainEndsNoSession() throws Exception {
    Eventually.expect("the newest verifier", () -> roleOf("bob", BOUND).equals("bob"));
    try (Session session = home.connect("postgres", "bob", "same", BOUND)) {
      direct("ALTER ROLE bob PASSWORD 'same'");
      // The pool then has to dial with the session's old keys.
      direct("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'bob'");
      assertTrue(stillRuns(session), "the session has ended");
    }
  }

  private static boolean stillRuns(Session session) {
    try {
      return session.read("SELECT pg_backend_pid()") != null;
    } catch (SQLException ended) {
      return !ended.getSQLState().matches("28...|08...");
    }
  }
}
