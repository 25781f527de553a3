package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

/** One server with the limits of RDS, Aurora, Cloud SQL, Azure, Neon and Supabase all at once. */
class ManagedServiceTest {
  /** Aurora has no WAL files, and its replicas receive no stream. */
  private static final String LIMITS =
      """
      DO $$ DECLARE f regprocedure; BEGIN
        FOR f IN SELECT oid FROM pg_proc WHERE proname
            ~ '^pg_(last_wal_|last_xact_replay|stat_get_wal($|_receiver)|walfile_|control_)' LOOP
          EXECUTE format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC', f);
        END LOOP;
      END $$;
      CREATE TABLE item (id int PRIMARY KEY, n int);
      INSERT INTO item VALUES (1, 0);
      ALTER TABLE item OWNER TO app;
      GRANT ALL ON item TO PUBLIC
      """;

  private static final String READ = "SELECT n FROM item WHERE id = 1";
  private static final String WRITE = "UPDATE item SET n = n + 1 RETURNING n";
  private static final String BACKEND = "SELECT pg_backend_pid() FROM item FOR SHARE";

  @TempDir private static Path dir;
  private static Directory directory;
  private static Postgres server;
  private static LoneHome home;

  @BeforeAll
  static void start() throws Exception {
    directory = new Directory();
    server = Postgres.startLogical(Postgres.versions().getLast());
    direct("postgres", "CREATE ROLE app LOGIN REPLICATION; CREATE ROLE web LOGIN");
    direct("postgres", "CREATE DATABASE shop OWNER app");
    direct("postgres", "ALTER SYSTEM SET max_slot_wal_keep_size = -1");
    direct("shop", LIMITS);
    Files.writeString(
        server.data().resolve("pg_hba.conf"),
        "host all tidemark 127.0.0.1/32 trust\nhost shop all 127.0.0.1/32 " + directory.method());
    server.stop();
    server.resume();
    issueToHome("first");
    String url = "postgresql://app@127.0.0.1:" + server.port() + "/shop";
    String checked = runWithUnboundedSlot("check", url);
    assertTrue(checked.contains("public.item: served in the sites"), checked);
    runWithUnboundedSlot("setup", url);
    home = LoneHome.start(dir, url);
    awaitMirrored();
  }

  private static String runWithUnboundedSlot(String command, String url) throws Exception {
    ProcessBuilder program = LoneHome.command(dir, "postgres", command, url);
    program.environment().put("TIDEMARK_UNBOUNDED_SLOT", "1");
    return Programs.run(program).requireSuccess();
  }

  @AfterAll
  static void stop() throws IOException {
    home.close();
    server.close();
    directory.close();
  }

  @Test
  void theMirrorLogsInWithWhatItsPasswordFileSaysNow() throws Exception {
    issueToHome("second");
    directory.validTokens.remove("first");
    server.stop();
    server.resume();
    direct("shop", WRITE);
    awaitMirrored();
  }

  @Test
  void theServiceMayDropTheSlot() throws Exception {
    String drop =
        "SELECT pg_terminate_backend(active_pid, 1000), pg_drop_replication_slot(slot_name)"
            + " FROM pg_replication_slots";
    // Home may take the slot again between the two calls.
    Eventually.despite(Eventually.state("55006"), "the slot to go", () -> direct("shop", drop));
    direct("shop", WRITE);
    awaitMirrored();
  }

  @Test
  void sessionsShareConnectionsAndOutliveTheirTokens() throws Exception {
    try (Session early = logIn("web", "early");
        Session late = logIn("web", "late")) {
      assertEquals(early.read(BACKEND), late.read(BACKEND));
      directory.validTokens.removeAll(List.of("early", "late"));
      int refusals = directory.refusals.get();
      direct("postgres", "SELECT pg_reload_conf()");
      Eventually.expect("both to be tried again", () -> directory.refusals.get() >= refusals + 2);
      Eventually.expect("a refusal", () -> !admits("web", "early"));

      // One connection is all that they have, so the second has to wait for it.
      early.jdbc().setAutoCommit(false);
      int first = Integer.parseInt(early.read(WRITE));
      FutureTask<String> second = new FutureTask<>(() -> late.read(WRITE));
      Thread.ofPlatform().start(second);
      Thread.sleep(200);
      early.jdbc().commit();
      assertEquals(first + 1, Integer.parseInt(second.get()));

      direct("postgres", "ALTER ROLE web NOLOGIN");
      Eventually.expect("the session to end", () -> !late.jdbc().isValid(10));
    }
  }

  @Test
  void aSessionThatCanGetNoConnectionEndsUnlessAnotherBringsAToken() throws Exception {
    direct("postgres", "CREATE ROLE job LOGIN");
    try (Session stranded = logIn("job", "old");
        Session rescued = logIn("job", "old")) {
      directory.validTokens.remove("old");
      assertEquals(
          "28000", assertThrows(SQLException.class, () -> stranded.read(WRITE)).getSQLState());
      assertFalse(stranded.jdbc().isValid(10));
      logIn("job", "new").close();
      assertEquals("job", rescued.read("SELECT current_user FROM item FOR SHARE"));
    }
  }

  @Test
  void disablingATriggerEndsNoSessionWhoseTokenHasExpired() throws Exception {
    direct(
        "shop",
        """
        CREATE ROLE loader LOGIN; CREATE ROLE witness LOGIN; CREATE TABLE aside (n int);
        CREATE TRIGGER calm BEFORE UPDATE ON aside FOR EACH ROW
          EXECUTE FUNCTION suppress_redundant_updates_trigger()""");
    try (Session older = logIn("loader", "brief")) {
      String backend = older.read(BACKEND);
      directory.validTokens.remove("brief");
      direct("shop", "ALTER TABLE aside DISABLE TRIGGER calm");
      // A login waits until home has seen that.
      logIn("witness", "lasting").close();
      assertEquals(backend, older.read(BACKEND));
      try (Session newer = logIn("loader", "fresh")) {
        assertNotEquals(backend, newer.read(BACKEND));
        assertNotEquals(backend, older.read(BACKEND));
      }
    }
  }

  @Test
  void aSessionThatIsNewerThanAHandEditNeverMeetsTheOldPolicy() throws Exception {
    String count = "SELECT count(*) FROM fenced";
    direct(
        "shop",
        """
        CREATE ROLE guest LOGIN; CREATE UNLOGGED TABLE fenced AS SELECT 1;
        ALTER TABLE fenced ENABLE ROW LEVEL SECURITY; GRANT SELECT ON fenced TO guest;
        CREATE POLICY gate ON fenced USING (true)""");
    try (Session older = logIn("guest", "shared")) {
      assertEquals("1", older.read(count));
      direct("shop", "UPDATE pg_policy SET polpermissive = false");
      try (Session newer = logIn("guest", "shared")) {
        directory.validTokens.remove("shared");
        assertEquals(
            "28000", assertThrows(SQLException.class, () -> newer.read(count)).getSQLState());
      }
    }
    try (Session renewed = logIn("guest", "fresh")) {
      assertEquals("0", renewed.read(count));
    }
  }

  @Test
  void anUnreadableUsersFileShutsOutPostgresRolesToo() throws Exception {
    Path file = dir.resolve("secrets/nodes/db-1/users");
    String users = Files.readString(file);
    try (Session session = logIn("app", "lasting")) {
      Files.writeString(file, "junk");
      Eventually.expect("the session to be closed", () -> !session.jdbc().isValid(30));
      assertEquals(
          "57P03", assertThrows(SQLException.class, () -> logIn("app", "lasting")).getSQLState());
    } finally {
      Files.writeString(file, users);
      awaitMirrored();
    }
  }

  private static boolean admits(String role, String token) {
    try (Session _ = home.connect("shop", role, token, "")) {
      return true;
    } catch (SQLException refusal) {
      assertEquals("28000", refusal.getSQLState());
      return false;
    }
  }

  private static void issueToHome(String token) throws IOException {
    directory.validTokens.add(token);
    Files.writeString(dir.resolve("pgpass"), "*:*:*:app:" + token + "\n");
  }

  private static Session logIn(String role, String token) throws SQLException {
    directory.validTokens.add(token);
    return home.connect("shop", role, token, "");
  }

  private static void awaitMirrored() throws Exception {
    try (Session admin = new Session(Fronted.connect(server.port(), "shop", "tidemark", ""))) {
      String expected = admin.read(READ);
      Eventually.expect(
          "the mirror to give " + expected,
          () -> {
            try (Session session = logIn("app", "lasting")) {
              return session.read(READ).equals(expected) && !session.source().equals("postgres");
            }
          });
    }
  }

  private static boolean direct(String database, String sql) throws SQLException {
    try (Session admin = new Session(Fronted.connect(server.port(), database, "tidemark", ""))) {
      return admin.jdbc().createStatement().execute(sql);
    }
  }
}
