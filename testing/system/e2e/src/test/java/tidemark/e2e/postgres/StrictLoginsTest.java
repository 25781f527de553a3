package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.harness.StatusPage;
import tidemark.testkit.Postgres;

/** Clients that will not send a password in clear, once a superuser has run the set-up. */
class StrictLoginsTest {
  private static final String BOUND = "&channelBinding=require";

  @TempDir private static Path dir;
  private static Postgres server;
  private static LoneHome home;

  @BeforeAll
  static void start() throws Exception {
    server = Postgres.startLogical(Postgres.versions().getLast());
    direct("CREATE ROLE ann LOGIN PASSWORD 'sécret'; CREATE ROLE bob LOGIN PASSWORD 'old'");
    direct(
        "CREATE ROLE home LOGIN REPLICATION PASSWORD 'h'; GRANT CREATE ON DATABASE postgres TO home");
    String url = "postgresql://%s@127.0.0.1:" + server.port() + "/postgres";
    Programs.run(Programs.tidemark("postgres", "setup", url.formatted("home:h"))).requireSuccess();
    Programs.run(
            Programs.tidemark("postgres", "setup", "--scram-verifiers", url.formatted("tidemark")))
        .requireSuccess();
    home = LoneHome.start(dir, url.formatted("home:h"));
    Eventually.expect("the node to take logins", () -> roleAfter("ann", "sécret", "") != null);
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

  /** Logs in, and asks PostgreSQL itself who that was. */
  private static String roleAfter(String role, String password, String options)
      throws SQLException {
    try (Session session = home.connect("postgres", role, password, options)) {
      return session.read("SELECT usename FROM pg_stat_activity WHERE pid = pg_backend_pid()");
    }
  }

  @Test
  void scramIsBoundToTheNodesCertificate() throws Exception {
    assertEquals("ann", roleAfter("ann", "sécret", BOUND));
    assertEquals("ann", roleAfter("ann", "sécret", BOUND + "&sslNegotiation=direct"));
    assertEquals("ann", roleAfter("ann", "sécret", "&channelBinding=disable"));
    assertThrows(SQLException.class, () -> roleAfter("ann", "wrong", BOUND));
    assertEquals(
        "28P01",
        assertThrows(SQLException.class, () -> roleAfter("ann", "wrong", "")).getSQLState());
  }

  /** Asked for its password, a client that demands binding would give an error of its own. */
  @Test
  void aWrongPasswordIsNotAskedForInClear() {
    assertEquals(
        "28P01",
        assertThrows(SQLException.class, () -> roleAfter("ann", "wrong", BOUND)).getSQLState());
  }

  @Test
  void aChangedPasswordReplacesTheOldOne() throws Exception {
    assertEquals("bob", roleAfter("bob", "old", BOUND));
    direct("ALTER ROLE bob PASSWORD 'new'");
    assertEquals("bob", roleAfter("bob", "new", ""));
    Eventually.despite(
        Eventually.state("28..."),
        "the new verifier",
        () -> roleAfter("bob", "new", BOUND) != null);
    assertThrows(SQLException.class, () -> roleAfter("bob", "old", BOUND));
  }

  @Test
  void aSessionWhoseTokenHasExpiredSharesTheConnectionsOfANewerOne() throws Exception {
    direct("CREATE ROLE cloud LOGIN");
    try (Directory directory = new Directory()) {
      directory.validTokens.addAll(List.of("old", "new"));
      Path rules = server.data().resolve("pg_hba.conf");
      Files.writeString(
          rules,
          "host all cloud 127.0.0.1/32 %s\n%s"
              .formatted(directory.method(), Files.readString(rules)));
      direct("SELECT pg_reload_conf()");
      Eventually.despite(
          Eventually.state("28..."),
          "the rule to be read",
          () -> roleAfter("cloud", "old", "") != null);
      try (Session old = home.connect("postgres", "cloud", "old", "")) {
        directory.validTokens.remove("old");
        assertEquals("cloud", roleAfter("cloud", "new", ""));
        direct(
            "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'cloud'");
        Eventually.expect(
            "a new connection", () -> old.jdbc().isClosed() || old.read("SELECT random()") != null);
        assertEquals("cloud", old.read("SELECT current_user WHERE random() < 2"));
      }
    }
  }

  @Test
  void theStatusPageWorksBehindTlsAndAPassword() throws Exception {
    try (StatusPage page = new StatusPage()) {
      page.visit(home.statusPage("wrong"));
      assertEquals(0, page.count("#nodes"));
      page.visit(home.statusPage(home.password()));
      page.await("#nodes tbody tr", "^db-1\\thome");
      // Its scripts and styles need the password too.
      assertEquals(4, page.count(".plot canvas"));
      assertEquals(
          "grid", page.run("return getComputedStyle(document.querySelector('main')).display"));
    }
  }
}
