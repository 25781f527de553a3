package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/** Which sessions end when a role loses its login, and which must not. */
@SharesCluster
class RevokedLoginsTest {
  private static final String READ = "SELECT n FROM item WHERE id = 1";
  private static final String WRITE = "UPDATE item SET n = n + 1 WHERE id = 1 RETURNING n";

  private static final Duration PROMISED = Duration.ofSeconds(10);

  private static Directory directory;
  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    directory = new Directory();
    fronted =
        Fronted.start(
            dir,
            20,
            8,
            """
            CREATE TABLE item (id serial PRIMARY KEY, n int);
            INSERT INTO item (n) VALUES (0);
            GRANT ALL ON item, item_id_seq TO public;
            REVOKE CONNECT ON DATABASE shop FROM public;
            """);
    fronted.direct(
        """
        CREATE ROLE by_token; CREATE ROLE in_clear;
        CREATE ROLE guests; GRANT CONNECT ON DATABASE shop TO guests""");
    putRule("host all +by_token 127.0.0.1/32 " + directory.method());
    putRule("host all +in_clear 127.0.0.1/32 password");
    fronted.awaitLocal(READ);
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
    directory.close();
  }

  private static void putRule(String line) throws Exception {
    Path rules = fronted.server().data().resolve("pg_hba.conf");
    String loaded = "SELECT pg_conf_load_time()";
    String before = fronted.direct(loaded);
    Files.writeString(rules, line + "\n" + Files.readString(rules));
    fronted.direct("SELECT pg_reload_conf()");
    Eventually.expect("the rules to be read", () -> !fronted.direct(loaded).equals(before));
  }

  private static Session logIn(String role, String password) throws SQLException {
    return new Session(Fronted.connect(fronted.port(Fronted.FAR), "shop", role, password));
  }

  /** Its password, or its token, is its name. */
  private static Session newRole(String role, String groups) throws SQLException {
    directory.validTokens.add(role);
    fronted.direct("CREATE ROLE %s LOGIN PASSWORD '%1$s' IN ROLE %s".formatted(role, groups));
    Session session = logIn(role, role);
    session.read(READ);
    return session;
  }

  private static void awaitEnd(Session session) throws Exception {
    Eventually.expect("the session to end", () -> !session.jdbc().isValid(30));
  }

  /** Waits for a change after all earlier ones to have had its effect. */
  private static void awaitNews(String witness) throws Exception {
    try (Session session = newRole(witness, "guests")) {
      fronted.direct("ALTER ROLE " + witness + " NOLOGIN");
      awaitEnd(session);
    }
  }

  @Test
  void aRevokedConnectEndsSessionsAtTheRolesLimitButAnotherChangeDoesNot() throws Exception {
    try (Session revoked = newRole("revoked", "guests");
        Session kept = newRole("kept", "guests");
        Session _ = new Session(Fronted.connect(fronted.server().port(), "shop", "kept", "kept"));
        Session _ =
            new Session(Fronted.connect(fronted.server().port(), "shop", "revoked", "revoked"))) {
      fronted.direct(
          """
          ALTER ROLE kept CONNECTION LIMIT 1; ALTER ROLE revoked CONNECTION LIMIT 1;
          REVOKE guests FROM revoked""");
      awaitEnd(revoked);
      awaitNews("after_limit");
      assertTrue(kept.jdbc().isValid(30));
    }
  }

  @Test
  void aChangedPasswordEndsSessionsOnAFullServer() throws Exception {
    List<Session> crowd = new ArrayList<>();
    try (Session session = newRole("crowded", "guests");
        Session admin = fronted.admin()) {
      fill(crowd);
      admin.jdbc().createStatement().execute("ALTER ROLE crowded PASSWORD 'new'");
      Eventually.expect(
          "the session to end",
          () -> {
            fill(crowd);
            return !session.jdbc().isValid(30);
          });
    } finally {
      for (Session each : crowd) {
        each.close();
      }
    }
  }

  private static void fill(List<Session> crowd) {
    SQLException full =
        assertThrows(
            SQLException.class,
            () -> {
              while (crowd.size() < 1_000) {
                crowd.add(fronted.admin());
              }
            });
    assertEquals("53300", full.getSQLState());
  }

  @Test
  void aCacheThatWasPausedGivesNoRowsUntilItHasConfirmedTheLogin() throws Exception {
    try (Session session = newRole("sleeper", "guests")) {
      Eventually.expect(
          "a local answer",
          () -> session.read(READ) != null && !session.source().equals("postgres"));
      fronted.cluster().fault("pause", Fronted.FAR);
      try {
        fronted.direct("ALTER ROLE sleeper PASSWORD 'new'");
        Thread.sleep(PROMISED);
        fronted.direct("UPDATE item SET n = 1000 WHERE id = 1");
      } finally {
        fronted.cluster().fault("resume", Fronted.FAR);
      }
      while (!session.jdbc().isClosed()) {
        try {
          assertNotEquals("1000", session.read(READ));
        } catch (SQLException refusal) {
          assertTrue(
              refusal.getSQLState().matches("28000|72000|08...")
                  || String.valueOf(refusal.getMessage())
                      .contains("not confirmed this session's login"),
              refusal::toString);
        }
      }
    }
  }

  @Test
  void sessionsThatHoldAConnectionEndToo() throws Exception {
    String before = fronted.direct(READ);
    try (Session writing = newRole("holder", "guests");
        Session pinned = logIn("holder", "holder");
        Session running = logIn("holder", "holder")) {
      writing.jdbc().setAutoCommit(false);
      writing.read(WRITE);
      pinned.read("SELECT pg_try_advisory_lock(7)");
      fronted.direct("ALTER ROLE holder NOLOGIN");
      assertThrows(SQLException.class, () -> running.read("SELECT pg_sleep(50)"));
      awaitEnd(writing);
      awaitEnd(pinned);
      Eventually.expect(
          "the lock to be freed",
          () -> fronted.direct("SELECT pg_try_advisory_lock(7)::text").equals("true"));
      assertEquals(before, fronted.direct(READ + " FOR UPDATE"));
    }
  }

  @Test
  void aSessionWhoseTokenHasExpiredEndsWithItsRolesRight() throws Exception {
    try (Session revoked = newRole("t_revoked", "guests, by_token");
        Session remade = newRole("t_remade", "guests, by_token");
        Session kept = newRole("t_kept", "guests, by_token")) {
      directory.validTokens.removeAll(List.of("t_revoked", "t_remade", "t_kept"));
      fronted.direct(
          """
          REVOKE guests FROM t_revoked; ALTER ROLE t_kept CONNECTION LIMIT 50;
          DROP ROLE t_remade; CREATE ROLE t_remade LOGIN IN ROLE guests, by_token""");
      awaitEnd(revoked);
      awaitEnd(remade);
      awaitNews("after_expiry");
      assertTrue(kept.jdbc().isValid(30));
    }
  }

  @Test
  void aRoleThatIsMadeAgainEndsItsOldSessionsAndNoNewOne() throws Exception {
    try (Session old = newRole("again", "guests")) {
      awaitNews("before_again");
      for (int round = 0; round < 3; round++) {
        fronted.direct("DROP ROLE again; CREATE ROLE again LOGIN PASSWORD 'again' IN ROLE guests");
        try (Session fresh = logIn("again", "again")) {
          awaitNews("after_again_" + round);
          assertTrue(fresh.jdbc().isValid(30));
        }
      }
      awaitEnd(old);
    }
  }

  @Test
  void aRuleThatRejectsARoleEndsSessionsThatSentTheirPasswordInClear() throws Exception {
    try (Session session = newRole("rejected", "guests, in_clear")) {
      putRule("host all rejected 127.0.0.1/32 reject");
      awaitEnd(session);
    }
  }

  @Test
  void aChangedPasswordInClearEndsSessionsThatTheWatchCannotSee() throws Exception {
    fronted.direct("ALTER SYSTEM SET track_counts = off");
    try {
      putRule("# Only to have the setting read.");
      try (Session session = newRole("unseen", "guests, in_clear")) {
        fronted.direct("ALTER ROLE unseen PASSWORD 'new'");
        awaitEnd(session);
      }
    } finally {
      fronted.direct("ALTER SYSTEM RESET track_counts");
      putRule("# And again.");
    }
  }

  @Test
  void aRevokedConnectEndsTheSessionsOfAnotherDatabase() throws Exception {
    fronted.direct("CREATE DATABASE other");
    fronted.direct("CREATE ROLE visitor LOGIN PASSWORD 'v'");
    try (Session session =
        new Session(Fronted.connect(fronted.port(Fronted.FAR), "other", "visitor", "v"))) {
      session.read("SELECT pg_try_advisory_lock(8)");
      fronted.direct("REVOKE CONNECT ON DATABASE other FROM public");
      awaitEnd(session);
    }
  }

  @Test
  void aRevokedConnectOnAnotherDatabaseEndsASessionWhoseTokenHasExpired() throws Exception {
    fronted.direct("CREATE DATABASE third");
    fronted.direct(
        """
        CREATE ROLE t_gone LOGIN IN ROLE by_token; CREATE ROLE t_stays LOGIN IN ROLE by_token, guests;
        GRANT CONNECT ON DATABASE third TO guests""");
    directory.validTokens.add("brief");
    int port = fronted.port(Fronted.FAR);
    try (Session revoked = new Session(Fronted.connect(port, "third", "t_gone", "brief"));
        Session kept = new Session(Fronted.connect(port, "third", "t_stays", "brief"))) {
      revoked.read("SELECT random()");
      kept.read("SELECT random()");
      directory.validTokens.remove("brief");
      for (String role : List.of("t_gone", "t_stays")) {
        Eventually.expect(
            "the token to be refused",
            () -> {
              try (var _ = Fronted.connect(port, "third", role, "brief")) {
                return false;
              } catch (SQLException _) {
                return true;
              }
            });
      }
      fronted.direct("REVOKE CONNECT ON DATABASE third FROM public");
      awaitEnd(revoked);
      awaitNews("after_third");
      assertTrue(kept.jdbc().isValid(30));
    }
  }

  @Test
  void aSessionWhoseTokenHasExpiredTakesAConnectionThatUsedASequence() throws Exception {
    try (Session first = newRole("t_serial", "guests, by_token");
        Session second = logIn("t_serial", "t_serial")) {
      first.write("INSERT INTO item (n) VALUES (1)");
      directory.validTokens.remove("t_serial");
      assertEquals("2", second.read("INSERT INTO item (n) VALUES (2) RETURNING n"));
    }
  }

  @Test
  void aSessionThatCanNeverHaveTheLastConnectionIsToldToLogInAgain() throws Exception {
    try (Session first = newRole("t_pinned", "guests, by_token");
        Session second = logIn("t_pinned", "t_pinned")) {
      first.read("SELECT pg_try_advisory_lock(9)");
      directory.validTokens.remove("t_pinned");
      SQLException refusal = assertThrows(SQLException.class, () -> second.read(WRITE));
      assertEquals("28000", refusal.getSQLState());
    }
  }

  @Test
  void aBusySessionWhoseTokenHasExpiredOutlivesHomeByAnothersToken() throws Exception {
    directory.validTokens.add("newer");
    try (Session old = newRole("t_restart", "guests, by_token");
        Session _ = logIn("t_restart", "newer")) {
      directory.validTokens.remove("t_restart");
      fronted.cluster().fault("kill", "db-1");
      fronted.cluster().fault("start", "db-1");
      Eventually.expect(
          "an answer or the session's end",
          () -> old.jdbc().isClosed() || old.read("SELECT random()") != null);
      assertTrue(old.jdbc().isValid(30));
    } finally {
      fronted.awaitLocal(READ);
    }
  }

  @Test
  void aWithdrawnTokenAdmitsNobodyAndEndsNoSession() throws Exception {
    try (Session open = newRole("t_withdrawn", "guests, by_token")) {
      directory.validTokens.remove("t_withdrawn");
      SQLException refusal =
          assertThrows(SQLException.class, () -> logIn("t_withdrawn", "t_withdrawn"));
      assertEquals("28000", refusal.getSQLState());
      assertTrue(open.jdbc().isValid(30));
    }
  }

  @Test
  void aLongTokenLogsIn() throws Exception {
    String token = "t".repeat(60_000);
    directory.validTokens.add(token);
    fronted.direct("CREATE ROLE t_long LOGIN IN ROLE guests, by_token");
    try (Session session = logIn("t_long", token)) {
      assertEquals("t_long", session.read("SELECT current_user FROM item LIMIT 1 FOR SHARE"));
    }
  }
}
