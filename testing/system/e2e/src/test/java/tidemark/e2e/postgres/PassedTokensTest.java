package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.Groups.ask;
import static tidemark.e2e.postgres.Groups.last;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.e2e.postgres.RawClient.query;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/** Tokens and staleness bounds, when they come and go with statements that are passed through. */
class PassedTokensTest {
  private static final String READ = "SELECT n FROM item WHERE id = 1";
  private static final String PASSED = READ + " AND random() >= 0";
  private static final String WRITE = "UPDATE item SET n = n + 1 WHERE id = 1 RETURNING n";
  private static final String NOTE = "INSERT INTO note DEFAULT VALUES";
  private static final String SHOW = "SHOW tidemark.token";
  private static final String NEVER_ISSUED = "999999999999999999";

  private static Fronted fronted;
  private RawClient client;

  /** Of another role, so that it shares no token with the client. */
  private RawClient guest;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            20,
            4,
            """
            CREATE TABLE item (id int PRIMARY KEY, n int);
            INSERT INTO item VALUES (1, 0);
            CREATE TABLE note (id serial PRIMARY KEY);
            CREATE PROCEDURE bump(fails bool) LANGUAGE plpgsql AS $$ BEGIN
              UPDATE item SET n = n + 1 WHERE id = 1; COMMIT;
              IF fails THEN RAISE 'too late'; END IF;
            END $$;
            GRANT ALL ON item TO public;
            """);
    fronted.direct("CREATE ROLE guest LOGIN");
    fronted.trustEveryone();
  }

  @BeforeEach
  void connect() throws Exception {
    fronted.cluster().fault("heal");
    fronted.awaitLocal(READ);
    client = new RawClient(fronted.port(Fronted.FAR), "app");
    guest = new RawClient(fronted.port(Fronted.FAR), "guest");
    last(guest, READ);
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
    guest.close();
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static String tokenOf(RawClient session) {
    return Objects.requireNonNull(session.parameters.get("tidemark.token"));
  }

  /** From now on, only a token or a lower bound keeps the site from giving an old row. */
  private static void stallAndWrite() throws Exception {
    fronted.cluster().fault("stall", "eu");
    fronted.direct(WRITE);
  }

  private void requireCovers(String token) throws Exception {
    assertEquals(
        fronted.direct(READ), last(guest, "/* tidemark.token=%s */ %s".formatted(token, READ)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTokenThatIsShownBesideAReadCoversIt(boolean isSimple) throws Exception {
    stallAndWrite();
    requireCovers(ask(client, isSimple, PASSED, SHOW).getLast());
  }

  @Test
  void aTokenThatIsShownInAnotherEncodingCoversTheReadBesideIt() throws Exception {
    last(client, "SET client_encoding = LATIN1");
    stallAndWrite();
    requireCovers(ask(client, true, PASSED, SHOW).getLast());
  }

  @Test
  void aTokenThatIsShownAmongAQuerysRowsCoversItsSnapshot() throws Exception {
    try (Session writer = fronted.admin()) {
      writer.jdbc().createStatement().execute("BEGIN; LOCK item; " + WRITE);
      client.send(
          query(
              "SELECT current_setting('tidemark.token') FROM item WHERE id = 1 AND random() < 2"));
      Eventually.expect(
          "the query to wait",
          () -> fronted.direct("SELECT count(*) FROM pg_locks WHERE NOT granted").equals("1"));
      // The site must have a token beyond the query's start, and no word of the commit.
      fronted.cluster().fault("stall", "eu");
      writer.jdbc().createStatement().execute("COMMIT");
    }
    requireCovers(Groups.answers(client).getLast());
  }

  @Test
  void aTokenThatIsShownAfterAChainedCommitCoversIt() throws Exception {
    fronted.cluster().fault("stall", "eu");
    requireCovers(ask(client, true, "BEGIN", WRITE, "COMMIT AND CHAIN", SHOW).getLast());
  }

  @Test
  void aTokenThatIsShownAfterAProcedureCoversItsCommit() throws Exception {
    fronted.cluster().fault("stall", "eu");
    requireCovers(ask(client, false, "CALL bump(false)", SHOW).getLast());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CALL bump(true)",
        "BEGIN; INSERT INTO item VALUES (1, 0)",
        "SELECT 1 / (n - n) FROM item WHERE random() >= 0"
      })
  void anErrorComesAfterItsToken(String failing) throws Exception {
    stallAndWrite();
    client.send(query(failing));
    client.until("E");
    requireCovers(tokenOf(client));
  }

  @Test
  void anotherConnectionOfTheRoleSeesTheRowThatAnErrorToldOf() throws Exception {
    try (RawClient sibling = new RawClient(fronted.port(Fronted.FAR), "app")) {
      fronted.cluster().fault("stall", "eu");
      fronted.direct("INSERT INTO item VALUES (2, 7)");
      assertEquals("23505", last(client, "BEGIN; INSERT INTO item VALUES (2, 0)"));
      assertEquals("7", last(sibling, "SELECT n FROM item WHERE id = 2"));
    }
  }

  @Test
  void aConnectionThatWasHandedATokenStillSharesItsRoles() throws Exception {
    try (RawClient sibling = new RawClient(fronted.port(Fronted.FAR), "app")) {
      last(client, "SELECT tidemark.use_token('1')");
      last(sibling, "SELECT tidemark.use_token('')");
      fronted.cluster().fault("stall", "eu");
      assertEquals(last(client, WRITE), last(sibling, READ));
    }
  }

  @ParameterizedTest
  @CsvSource({"REPEATABLE READ, true", "REPEATABLE READ, false", "SERIALIZABLE, true"})
  void aTokenThatIsLaterThanTheSnapshotFailsTheNextRead(String level, boolean isSimple)
      throws Exception {
    for (String way :
        List.of(
            "/* tidemark.token=%s */ SELECT 1",
            "SET tidemark.token = '%s'", "SELECT tidemark.use_token('%s')")) {
      ask(client, isSimple, "BEGIN ISOLATION LEVEL " + level);
      ask(client, isSimple, READ);
      last(guest, WRITE);
      String handing = way.formatted(tokenOf(guest));
      assertEquals("40001", ask(client, isSimple, handing, READ).getLast(), way);
      assertEquals("ROLLBACK", last(client, "COMMIT"));
    }
    last(client, "BEGIN ISOLATION LEVEL " + level + "; " + READ);
    last(guest, WRITE);
    assertEquals("SET", last(client, "SET tidemark.token = '%s'".formatted(tokenOf(guest))));
    assertEquals(List.of("40001"), ask(client, isSimple, READ));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTransactionMayHandBackItsOwnTokenOrRepeatAPosition(boolean isSimple) throws Exception {
    String position = fronted.direct("SELECT pg_current_wal_insert_lsn()");
    for (boolean echoes : List.of(true, false)) {
      ask(client, isSimple, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      List<String> first = List.of(fronted.direct(READ));
      for (int i = 0; i < 3; i++) {
        String token = echoes ? tokenOf(client) : position;
        assertEquals(
            first, ask(client, isSimple, "/* tidemark.token=%s */ %s".formatted(token, READ)));
        fronted.direct(WRITE);
      }
      last(client, "COMMIT");
    }
  }

  @Test
  void aRoleThatMayNotSleepCanBeShownItsToken() throws Exception {
    fronted.direct("REVOKE EXECUTE ON FUNCTION pg_sleep FROM PUBLIC");
    stallAndWrite();
    requireCovers(ask(client, true, PASSED, SHOW).getLast());
  }

  @Test
  void aLaterTokenFailsAReadAtTheDefaultLevelAfterATransactionAtALowerOne() throws Exception {
    last(client, "SET default_transaction_isolation = 'repeatable read'");
    last(client, "BEGIN ISOLATION LEVEL READ COMMITTED");
    last(client, NOTE);
    last(client, "COMMIT; BEGIN; " + READ);
    last(guest, WRITE);
    assertEquals(
        "40001", last(client, "/* tidemark.token=%s */ %s".formatted(tokenOf(guest), READ)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTokenThatTheSnapshotCoversFailsNothing(boolean isSimple) throws Exception {
    String written = last(guest, WRITE);
    String read = "/* tidemark.token=%s */ %s".formatted(tokenOf(guest), READ);
    ask(client, isSimple, "BEGIN ISOLATION LEVEL REPEATABLE READ");
    assertEquals(List.of(written), ask(client, isSimple, read));
    String later = last(guest, WRITE);
    assertEquals(List.of(written), ask(client, isSimple, read));
    last(client, "SET tidemark.token = '%s'".formatted(tokenOf(guest)));
    assertEquals(List.of("COMMIT", later), ask(client, isSimple, "COMMIT", PASSED));

    ask(client, isSimple, "BEGIN", PASSED);
    later = last(guest, WRITE);
    assertEquals(
        later, last(client, "/* tidemark.token=%s */ %s".formatted(tokenOf(guest), PASSED)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/* tidemark.token=%s */ ",
        "SET tidemark.token = '%s'; ",
        "SELECT tidemark.use_token('%s'); ",
        "SELECT set_config('tidemark.token', '%s', false); "
      })
  void aTokenBesideItsReadIsChecked(String way) throws Exception {
    assertEquals("22023", last(client, way.formatted(NEVER_ISSUED) + PASSED));
    String before = fronted.direct(READ);
    assertEquals("22023", last(guest, way.formatted("1x") + WRITE));
    assertEquals(before, fronted.direct(READ));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;",
        "RESET tidemark.token; UNLISTEN *",
        "SELECT tidemark.use_token(''); UNLISTEN *",
        "SELECT tidemark.use_token('1'); " + PASSED
      })
  void aTokenCanBeTakenBackBesideOtherStatements(String reset) throws Exception {
    last(client, "SET tidemark.token = '%s'".formatted(NEVER_ISSUED));
    assertEquals("42703", last(client, "UPDATE item SET missing = 1; " + reset));
    assertEquals(NEVER_ISSUED, last(client, SHOW));
    last(client, reset);
    assertNotEquals(NEVER_ISSUED, last(client, SHOW));
    assertEquals(fronted.direct(READ), last(client, READ));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'tidemark.max_staleness', $1", "lower('tidemark.max_staleness'), $1"})
  void aBoundThatIsLoweredInPostgresHoldsForTheRestOfTheTransaction(String arguments)
      throws Exception {
    last(client, "BEGIN");
    client.send(
        parse("", "SELECT set_config(%s, true)".formatted(arguments)),
        bind("", "", "0"),
        execute("", 0));
    ask(client, false, NOTE);
    stallAndWrite();
    assertEquals(fronted.direct(READ), last(client, READ));
    last(client, "COMMIT");
    assertEquals("2s", last(client, "SHOW tidemark.max_staleness"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN | LOWER | COMMIT AND CHAIN | ROLLBACK",
        "BEGIN | NOTE; LOWER | COMMIT; SHOW tidemark.token",
        "LOWER; COMMIT; SELECT 1 / (n - n) FROM item",
        "BEGIN | NOTE; SET tidemark.max_staleness = '1s' | LOWER | COMMIT",
        "LOWER | BEGIN; SET tidemark.max_staleness = '1s'; ROLLBACK AND CHAIN | COMMIT"
      })
  void aLoweredBoundOutlastsItsCommit(String queries) throws Exception {
    for (String sql : queries.split("\\|", -1)) {
      last(client, sql.replace("NOTE", NOTE).replace("LOWER", "SET tidemark.max_staleness = 0"));
    }
    assertEquals("0", last(client, "SHOW tidemark.max_staleness"));
  }

  @Test
  void rowsHaveTheirTokenWhileHomesRoleCannotConnect() throws Exception {
    last(guest, "BEGIN; " + PASSED);
    String endAll =
        "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE usename = 'app'";
    try {
      fronted.direct("ALTER ROLE app NOLOGIN");
      Eventually.expect("home's connections to end", () -> fronted.direct(endAll).equals("0"));
      last(guest, PASSED);
      long token = Long.parseLong(tokenOf(guest));
      fronted.direct(WRITE);
      assertEquals(fronted.direct(READ), last(guest, PASSED));
      assertTrue(Long.parseLong(tokenOf(guest)) > token);
    } finally {
      fronted.direct("ALTER ROLE app LOGIN");
    }
  }
}
