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
import java.util.function.Supplier;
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
import tidemark.testkit.KnownBug;

/** Tokens and staleness bounds, when they come and go with statements that are passed through. */
@SharesCluster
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
            CREATE TABLE item (id int PRIMARY KEY, n int) WITH (autovacuum_enabled = false);
            INSERT INTO item VALUES (1, 0);
            CREATE TABLE note (id serial PRIMARY KEY) WITH (autovacuum_enabled = false);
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
    // No test may begin with a read that misses what the last one has done.
    fronted.direct(WRITE);
    try (Session scout = fronted.far()) {
      Eventually.expect(
          "the site to catch up",
          () -> scout.read(READ).equals(fronted.direct(READ)) && scout.source().equals("node"));
    }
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
    fronted.gate().holdLog();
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
      fronted.gate().holdLog();
      writer.jdbc().createStatement().execute("COMMIT");
    }
    requireCovers(Groups.answers(client).getLast());
  }

  @Test
  void aTokenThatIsShownAfterAChainedCommitCoversIt() throws Exception {
    fronted.gate().holdLog();
    requireCovers(ask(client, true, "BEGIN", WRITE, "COMMIT AND CHAIN", SHOW).getLast());
  }

  @Test
  void aTokenThatIsShownAfterAProcedureCoversItsCommit() throws Exception {
    fronted.gate().holdLog();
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
      fronted.gate().holdLog();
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
      fronted.gate().holdLog();
      assertEquals(last(client, WRITE), last(sibling, READ));
    }
  }

  @ParameterizedTest
  @CsvSource({"SELECT tidemark.use_token(''), false", "RESET ALL, true"})
  void aConnectionThatClearsItsTokenBesideTheReadStillSharesItsRoles(
      String clearing, boolean isSimple) throws Exception {
    try (RawClient sibling = new RawClient(fronted.port(Fronted.FAR), "app")) {
      last(sibling, READ);
      fronted.gate().holdLog();
      // A block counts for every table.
      last(client, "DO 'BEGIN UPDATE item SET n = n + 1 WHERE id = 1; END'");
      assertEquals(fronted.direct(READ), ask(sibling, isSimple, clearing, READ).getLast());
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
    ask(client, isSimple, "BEGIN ISOLATION LEVEL REPEATABLE READ");
    readBesideWrites(isSimple, () -> position);

    // The site can vouch for the token only if no write falls between the seals around it.
    awaitLog("/* tidemark.token=%s */ ".formatted(last(client, PASSED + "; " + SHOW)));
    ask(client, isSimple, "BEGIN ISOLATION LEVEL REPEATABLE READ");
    ask(client, isSimple, READ);
    awaitLog("/* tidemark.token=%s */ ".formatted(tokenOf(client)));
    readBesideWrites(isSimple, () -> tokenOf(client));
  }

  private void readBesideWrites(boolean isSimple, Supplier<String> token) throws Exception {
    List<String> first = List.of(fronted.direct(READ));
    for (int i = 0; i < 3; i++) {
      assertEquals(
          first, ask(client, isSimple, "/* tidemark.token=%s */ %s".formatted(token.get(), READ)));
      fronted.direct(WRITE);
    }
    assertEquals("COMMIT", last(client, "COMMIT"));
  }

  @ParameterizedTest
  @ValueSource(strings = {READ, PASSED, "COPY item TO STDOUT"})
  void aTransactionsOwnTokenFailsAQueryThatWouldMissAWriteMadeDuringTheFirst(String query)
      throws Exception {
    beginAround(WRITE);
    assertEquals(
        "40001", last(client, "/* tidemark.token=%s */ %s".formatted(tokenOf(client), query)));
  }

  @KnownBug(failsWith = "but was: <40001>")
  void aTransactionsOwnTokenNeedNotFailAQueryOfOtherRows() throws Exception {
    beginAround("INSERT INTO item SELECT min(id) - 1, 0 FROM item");
    assertEquals(
        fronted.direct(READ),
        last(client, "/* tidemark.token=%s */ %s".formatted(tokenOf(client), READ)));
  }

  private void awaitLog(String comment) throws InterruptedException {
    Eventually.expect(
        "the log to reach a token",
        () -> {
          last(guest, comment + READ);
          return "node".equals(guest.parameters.get("tidemark.source"));
        });
  }

  @Test
  void aTransactionsOwnTokenFailsNeitherAQueryOfOtherTablesNorAWrite() throws Exception {
    // What an earlier test wrote has to be sealed before the transaction begins.
    String sealed = "/* tidemark.token=%s */ ".formatted(last(client, PASSED + "; " + SHOW));
    awaitLog(sealed);
    beginAround(NOTE);
    String comment = "/* tidemark.token=%s */ ".formatted(tokenOf(client));
    awaitLog(comment);
    assertEquals(fronted.direct(READ), last(client, comment + READ));
    assertEquals("INSERT 0 1", last(client, comment + NOTE));
  }

  /**
   * Begins a transaction whose first query has its snapshot before a write, and its token after.
   */
  private void beginAround(String write) throws Exception {
    last(client, "BEGIN ISOLATION LEVEL REPEATABLE READ");
    try (Session writer = fronted.admin()) {
      writer.jdbc().createStatement().execute("BEGIN; LOCK item; " + write);
      client.send(query(READ));
      Eventually.expect(
          "the query to wait",
          () -> fronted.direct("SELECT count(*) FROM pg_locks WHERE NOT granted").equals("1"));
      writer.jdbc().createStatement().execute("COMMIT");
    }
    Groups.answers(client);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN ISOLATION LEVEL REPEATABLE READ | " + NOTE + " | COMMIT AND CHAIN; " + SHOW,
        "BEGIN ISOLATION LEVEL REPEATABLE READ | CLOSE ALL",
        "DO 'BEGIN SET default_transaction_isolation = serial' \n 'izable; END'; COMMIT; BEGIN; "
            + PASSED
      })
  void aSnapshotThatItsWordsDoNotShowFailsALaterTokenToo(String queries) throws Exception {
    for (String sql : queries.split("\\|", -1)) {
      last(client, sql);
    }
    last(guest, WRITE);
    assertEquals(
        "40001", last(client, "/* tidemark.token=%s */ %s".formatted(tokenOf(guest), READ)));
  }

  @Test
  void anImportedSnapshotFailsALaterToken() throws Exception {
    try (RawClient exporter = new RawClient(fronted.port(Fronted.FAR), "app")) {
      String name =
          last(exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()");
      last(guest, WRITE);
      last(client, "SET tidemark.token = '%s'".formatted(tokenOf(guest)));
      last(
          client,
          "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%s'".formatted(name));
      assertEquals("40001", last(client, READ));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLaterTokenFailsNothingAtALowerLevelThanTheDefault(boolean isSimple) throws Exception {
    last(client, "SET default_transaction_isolation = 'serializable'");
    last(client, "BEGIN ISOLATION LEVEL READ COMMITTED; " + NOTE);
    String written = last(guest, WRITE);
    assertEquals(
        List.of(written),
        ask(client, isSimple, "/* tidemark.token=%s */ %s".formatted(tokenOf(guest), PASSED)));
    assertEquals("COMMIT", last(client, "COMMIT"));
  }

  @ParameterizedTest
  @CsvSource({"LISTEN news, true", "LISTEN news, false", "BEGIN; " + NOTE + ", true"})
  void aTokenIsCheckedInASessionThatHoldsItsConnection(String holding, boolean isSimple)
      throws Exception {
    last(client, holding);
    assertEquals(
        List.of("22023"),
        ask(client, isSimple, "/* tidemark.token=%s */ %s".formatted(NEVER_ISSUED, PASSED)));
    last(client, "ROLLBACK");
    last(client, "RESET tidemark.token");
    assertEquals(List.of(fronted.direct(READ)), ask(client, isSimple, PASSED));
  }

  @Test
  void aPositionThatIsHandedToAHeldTransactionIsCoveredByItsToken() throws Exception {
    last(client, "BEGIN; " + NOTE);
    stallAndWrite();
    last(client, "SET tidemark.token = '0/1@1767225600.000000'");
    requireCovers(last(client, SHOW));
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
  void theTokenOfASnapshotThatBeganByFillingATableCoversItsRows() throws Exception {
    last(client, "SELECT random()");
    last(client, "BEGIN ISOLATION LEVEL REPEATABLE READ");
    stallAndWrite();
    last(client, "CREATE TEMP TABLE copied AS TABLE item");
    last(client, READ);
    requireCovers(tokenOf(client));
  }

  @Test
  void aNewConnectionShowsTheTokenBehindTheEndOfAFailedTransaction() throws Exception {
    fronted.direct("CREATE ROLE newcomer LOGIN");
    try (RawClient fresh = new RawClient(fronted.port(Fronted.FAR), "newcomer")) {
      assertEquals("42P01", last(fresh, "BEGIN; TABLE missing"));
      assertTrue(ask(fresh, false, "ROLLBACK", SHOW).getLast().matches("\\d{6,}"));
    }
  }

  @Test
  void aLevelThatWasRefusedKeepsNoToken() throws Exception {
    last(client, "BEGIN; SAVEPOINT s");
    assertEquals("25001", last(client, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"));
    last(client, "ROLLBACK TO s; " + PASSED);
    stallAndWrite();
    last(client, PASSED);
    requireCovers(tokenOf(client));
  }

  @Test
  void anImportedSnapshotTakesATokenThatIsOlderThanItself() throws Exception {
    importWithAnOlderToken(guest);
  }

  @KnownBug(failsWith = "but was: <40001>")
  void aSnapshotThatWasExportedElsewhereTakesATokenThatIsOlderThanItself() throws Exception {
    try (RawClient direct = new RawClient(fronted.server().port(), "app")) {
      importWithAnOlderToken(direct);
    }
  }

  private void importWithAnOlderToken(RawClient exporter) throws Exception {
    String written = last(client, WRITE);
    String handing = "SET tidemark.token = '%s'".formatted(tokenOf(client));
    last(client, handing);
    last(exporter, handing);
    String name =
        last(exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()");
    last(
        client,
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%s'".formatted(name));
    assertEquals(written, last(client, READ));
  }

  @Test
  void aRoutineMayLowerTheBound() throws Exception {
    last(
        client,
        "CREATE PROCEDURE insist() LANGUAGE plpgsql AS 'BEGIN SET tidemark.max_staleness = 0; END'");
    last(client, "CALL insist()");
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
      last(guest, "COMMIT");
      assertEquals(fronted.direct(READ), last(guest, PASSED), "one that home objects to");
    } finally {
      fronted.direct("ALTER ROLE app LOGIN");
    }
  }
}
