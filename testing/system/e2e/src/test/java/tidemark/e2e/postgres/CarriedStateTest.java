package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.Deadline;
import tidemark.testkit.KnownBug;
import tidemark.testkit.Postgres;

/** A session that has lost the pool's one connection gets its state back, or an error. */
@SharesCluster
class CarriedStateTest {
  private static final String ELSEWHERE = " FROM pg_sleep(0)";
  private static final String INSERT = "INSERT INTO item DEFAULT VALUES RETURNING id";

  private static final String READ_HIDDEN =
      "SELECT current_setting(concat('app', '.hidden'), true)";

  private static final String READ_NAME = "SELECT current_setting('application_name')" + ELSEWHERE;

  private static final String INSERT_SLOWLY =
      "INSERT INTO item DEFAULT VALUES RETURNING pg_sleep(%d) IS NOT NULL";

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            Postgres.versions().getLast(),
            "",
            4,
            1,
            """
            CREATE TABLE item (id serial PRIMARY KEY); GRANT SELECT ON item TO PUBLIC;
            CREATE FUNCTION run(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; END';
            CREATE FUNCTION answer(text, OUT value text) LANGUAGE plpgsql AS 'BEGIN EXECUTE $1 INTO value; END';
            CREATE FUNCTION worth(text, OUT value text) LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT ' || $1 INTO value; END$$;
            CREATE TABLE post (body text); CREATE TABLE post_audit (who text);
            CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
              EXECUTE 'INSERT INTO ' || TG_ARGV[0] || ' (who) VALUES ($1)' USING current_user;
              PERFORM worth('1'); RETURN NEW; END$$;
            CREATE TRIGGER audit AFTER INSERT ON post FOR EACH ROW EXECUTE FUNCTION audit('post_audit');
            CREATE TABLE job (command text);
            CREATE FUNCTION zone() RETURNS text LANGUAGE sql AS $$SELECT current_setting('shop.zone')$$;
            CREATE FUNCTION obey() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.command; RETURN NEW; END';
            """,
            "--db-flag=--stateless=public.aud*");
    fronted.direct(
        "CREATE FUNCTION alike(text, text) RETURNS real AS '$libdir/pg_trgm', 'similarity' LANGUAGE c IMMUTABLE");
    setOnServer("shop.region", "eu");
    setOnServer("shop.zone", "old");
    setOnServer("shop.lane", "old");
    fronted.direct("ALTER ROLE app SET shop.aisle = 'eu'");
    fronted.direct("ALTER SYSTEM SET autovacuum = off");
    fronted.trustEveryone();
    fronted.awaitLocal("SELECT id FROM item");
  }

  private static void setOnServer(String name, String value) throws SQLException {
    try (var admin = fronted.admin();
        var statement = admin.jdbc().createStatement()) {
      statement.execute("SET %s = ''".formatted(name));
      statement.execute("ALTER SYSTEM SET %s = '%s'".formatted(name, value));
    }
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static RawClient connect() throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), "app");
  }

  private static String ask(RawClient client, String sql) throws IOException {
    return RawClient.valuesIn(client.run(sql));
  }

  private static void runEach(RawClient client, String statements) throws IOException {
    for (String sql : statements.split(" / ", -1)) {
      assertTrue(client.run(sql).stream().noneMatch(line -> line.startsWith("E ")), sql);
    }
  }

  private static void takeConnection() throws IOException {
    try (RawClient other = connect()) {
      assertEquals("1", ask(other, "SELECT 1" + ELSEWHERE));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN / SET LOCAL shop.region = 'us' / COMMIT",
        "BEGIN / SET shop.region = 'us' / ROLLBACK",
        "SET shop.region = 'us' / RESET shop.region",
        "SET shop.region = 'us' / DISCARD ALL"
      })
  void aCustomSettingReturnsToTheServersDefault(String steps) throws Exception {
    try (RawClient client = connect()) {
      runEach(client, steps);
      assertEquals("eu", ask(client, "SHOW shop.region"));
      runEach(client, "SELECT set_config('shop.region', '', false)" + ELSEWHERE);
      takeConnection();
      assertEquals("t", ask(client, "SELECT current_setting('shop.region') = ''" + ELSEWHERE));
    }
  }

  /** Only the role may use the first schema, and only the login the second. */
  @ParameterizedTest
  @CsvSource({"tenant, SET ROLE tenant; %s", "app, %s; SET ROLE tenant"})
  void aSettingThatNamesAnObjectFollowsItsSessionWhileThatLasts(String owner, String steps)
      throws Exception {
    fronted.direct(
        """
        CREATE ROLE tenant; CREATE ROLE between_them NOINHERIT IN ROLE tenant ROLE app;
        CREATE SCHEMA own AUTHORIZATION %s; CREATE TEXT SEARCH CONFIGURATION own.words (COPY = simple)
        """
            .formatted(owner));
    String show = "SELECT current_setting('default_text_search_config')" + ELSEWHERE;
    try (RawClient client = connect()) {
      runEach(client, steps.formatted("SET default_text_search_config = 'own.words'"));
      takeConnection();
      assertEquals("own.words", ask(client, show));
      takeConnection();
      fronted.direct("DROP TEXT SEARCH CONFIGURATION own.words");
      client.send(RawClient.query(show));
      String end = client.until("E").getLast();
      assertTrue(end.contains("28000"), end);
    } finally {
      fronted.direct("DROP SCHEMA own CASCADE; DROP ROLE tenant, between_them");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"RESET ALL", "RESET application_name"})
  void aPinnedSessionIsResetToTheNameThatItLoggedInWith(String reset) throws Exception {
    try (RawClient client =
        new RawClient(fronted.port(Fronted.FAR), "app", "application_name", "till")) {
      runEach(client, "LISTEN news / SET application_name = other / " + reset);
      assertEquals("till", ask(client, "SELECT current_setting('application_name')" + ELSEWHERE));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RESET ALL",
        "SET work_mem = '9MB';reset Application_Name;SET lock_timeout = 0",
        "BEGIN;SET CONSTRAINTS ALL DEFERRED;SET LOCAL \"application_name\" = DEFAULT",
        "SET SESSION application_name TO DEFAULT"
      })
  void aResetSessionHasItsLoginsNameForTheRestOfItsTransaction(String steps) throws Exception {
    String[] statements = ("SELECT 1" + ELSEWHERE + ";" + steps + ";" + READ_NAME).split(";", -1);
    for (boolean isSimple : List.of(true, false)) {
      try (RawClient direct = connectAsTill(fronted.server().port());
          RawClient client = connectAsTill(fronted.port(Fronted.FAR))) {
        Groups.send(direct, isSimple, statements);
        Groups.send(client, isSimple, statements);
        assertEquals(withoutReports(direct.until("Z")), withoutReports(client.until("Z")));
      }
    }
  }

  @Test
  void aSessionHasItsLoginsNameIfTheSiteAnsweredTheReset() throws Exception {
    try (RawClient client = connectAsTill(fronted.port(Fronted.FAR))) {
      runEach(client, "BEGIN / SET application_name = other / RESET application_name");
      assertEquals("till", ask(client, READ_NAME));
    }
  }

  @Test
  void aSessionsNameIsEmptyAfterAResetInARoutine() throws Exception {
    try (RawClient client = connectAsTill(fronted.port(Fronted.FAR))) {
      assertEquals("", ask(client, "DO 'BEGIN RESET ALL; END';" + READ_NAME));
    }
  }

  private static RawClient connectAsTill(int port) throws IOException {
    return new RawClient(port, "app", "application_name", "till");
  }

  private static List<String> withoutReports(List<String> replies) {
    return replies.stream().filter(reply -> !reply.startsWith("S ")).toList();
  }

  /** The catalog's code names only the first, so the login's profile lacks the second. */
  @ParameterizedTest
  @ValueSource(strings = {"shop.zone", "shop.lane"})
  void aSettingFollowsAReloadUnlessItWasSetEvenToItsDefault(String name) throws Exception {
    String set = "SET work_mem = '8MB'; SET %s = 'old'".formatted(name);
    String read = "SELECT current_setting('%s')".formatted(name) + ELSEWHERE;
    try (RawClient setter = connect();
        RawClient resetter = connect();
        RawClient undoer = connect()) {
      runEach(setter, set + " / SET work_mem = '9MB'");
      runEach(resetter, set + " / RESET work_mem; RESET " + name);
      runEach(undoer, "BEGIN; " + set + " / ROLLBACK");
      setOnServer(name, "new");
      fronted.direct("SELECT pg_reload_conf()");
      for (RawClient follower : List.of(resetter, undoer)) {
        Eventually.expect("the reload", () -> ask(follower, read).equals("new"));
      }
      assertEquals("old", ask(setter, read));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN / SET LOCAL %s = 0.5 / COMMIT",
        "SET %s = 0.5 / RESET %<s",
        "SELECT set_config('%s', '0.5', true) FROM pg_sleep(0)"
      })
  void aLibrarysSettingReturnsToItsDefault(String steps) throws Exception {
    String name = "pg_trgm.similarity_threshold";
    String read =
        "SELECT current_setting('%s')%s WHERE alike('a', 'a') > 0".formatted(name, ELSEWHERE);
    fronted.direct(
        "SELECT count(pg_terminate_backend(pid, 5000)) FROM pg_stat_activity WHERE usename = 'app' AND application_name = ''");
    try (RawClient client = connect();
        RawClient loader = connect()) {
      runEach(client, steps.formatted(name));
      assertEquals("0.3", ask(loader, read));
      assertEquals("0.3", ask(client, read));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_trgm.similarity_threshold = 7", "pg_trgm.of_a_later_release = on"})
  void aSettingThatItsLibraryRefusesFailsNoLaterQuery(String setting) throws Exception {
    String read =
        "SELECT current_setting('pg_trgm.similarity_threshold')%s WHERE alike('a', 'a') > 0"
            .formatted(ELSEWHERE);
    try (RawClient client = connect()) {
      assertEquals("0.3", ask(client, read));
      client.run("SET " + setting);
      for (int i = 0; i < 2; i++) {
        assertEquals("0.3", ask(client, read));
        takeConnection();
      }
      assertEquals("0.3", ask(client, "SHOW pg_trgm.similarity_threshold; " + read + " LIMIT 0"));
    }
  }

  @Test
  void aSessionKeepsItsRoleWhenRolesSwapNames() throws Exception {
    fronted.direct("CREATE ROLE one ROLE app; CREATE ROLE two ROLE app");
    String id = "SELECT oid::text FROM pg_roles, pg_sleep(0) WHERE rolname = current_user";
    try (RawClient client = connect()) {
      client.run("SET ROLE one");
      String before = ask(client, id);
      fronted.direct(
          "ALTER ROLE one RENAME TO was; ALTER ROLE two RENAME TO one; ALTER ROLE was RENAME TO two");
      takeConnection();
      assertEquals(before, ask(client, id));
    }
  }

  @Test
  void aSessionEndsWhenItsRoleHasBeenMadeAnew() throws Exception {
    fronted.direct("CREATE ROLE brief ROLE app");
    try (RawClient client = connect()) {
      client.run("SET ROLE brief");
      fronted.direct("DROP ROLE brief; CREATE ROLE brief ROLE app");
      takeConnection();
      client.send(RawClient.query("SELECT 1" + ELSEWHERE));
      assertEnds(client, "role can no longer be taken");
    }
  }

  @Test
  void aSessionEndsWhenTheRoleThatItStartedInHasLostItsName() throws Exception {
    fronted.direct(
        "CREATE ROLE first; CREATE ROLE second; CREATE ROLE clerk LOGIN IN ROLE first, second;"
            + "ALTER ROLE clerk SET role = first");
    try (RawClient client = new RawClient(fronted.port(Fronted.FAR), "clerk")) {
      assertEquals("first", ask(client, "SELECT current_user" + ELSEWHERE));
      fronted.direct("ALTER ROLE first RENAME TO former; ALTER ROLE second RENAME TO first");
      takeConnection();
      client.send(RawClient.query("SELECT 1" + ELSEWHERE));
      assertEnds(client, "role can no longer be taken");
    }
  }

  private static void assertEnds(RawClient client, String why) throws IOException {
    String reply = client.until("EZ").getLast();
    assertTrue(reply.contains("FATAL") && reply.contains(why), reply);
  }

  /** Any computed SQL may reach that trigger, so it is there for no other test. */
  private static void runBesideJobs(RawClient client, String sql) throws Exception {
    fronted.direct("CREATE TRIGGER obey AFTER INSERT ON job FOR EACH ROW EXECUTE FUNCTION obey()");
    runEach(client, sql);
    fronted.direct("DROP TRIGGER obey ON job");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT run(concat('SET app', '.hidden = 7'))",
        "SELECT worth(concat('set_', 'config(''app', '.hidden'', ''7'', false)'))",
        "INSERT INTO job VALUES (concat('SET app', '.hidden = 7'))",
        "SELECT query_to_xml(concat('SELECT set_', 'config(''app', '.hidden'', ''7'', false)'), true, true, '')",
        "DO $$BEGIN EXECUTE concat('SET app', '.hidden = 7'); END$$"
      })
  void aSessionThatHasRunUnreadCodeKeepsItsConnectionOrEnds(String code) throws Exception {
    try (RawClient client = connect()) {
      runBesideJobs(client, code);
      assertEquals("7", ask(client, READ_HIDDEN));
      takeConnection();
      client.send(RawClient.query("SELECT 1" + ELSEWHERE));
      assertEnds(client, "code that Tidemark cannot read");
    }
  }

  @Test
  void aSessionThatHasCalledAnUnknownExtensionKeepsItsConnectionOrEnds() throws Exception {
    fronted.direct(
        "CREATE FUNCTION recall() RETURNS real AS '$libdir/pg_trgm', 'show_limit' LANGUAGE c");
    try (RawClient client = connect()) {
      runEach(client, "SELECT recall()");
      takeConnection();
      assertEnds(client, "code that Tidemark cannot read");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT pg_advisory_lock(1)", "BEGIN / DELETE FROM job"})
  void aSessionThatIsKnownToHoldSomethingGivesWayToNobody(String holding) throws Exception {
    try (RawClient client = connect();
        RawClient other = connect()) {
      runEach(client, "SELECT run(concat('SET app', '.hidden = 7')) / " + holding);
      assertEquals("53000", ask(other, "SELECT 1" + ELSEWHERE));
      assertEquals("7", ask(client, READ_HIDDEN));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO post VALUES ('set_config(name, current_setting(name), false)')",
        "SELECT count(current_setting(name)) FROM pg_settings",
        "SELECT set_config('app.' || k, 'a', true) FROM lower('local') AS k",
        "SELECT current_setting('app.unset', true), answer('SELECT 1')"
      })
  void codeThatIsVouchedForOrProvedEndsNoSession(String sql) throws Exception {
    try (RawClient client = connect()) {
      runEach(client, "INSERT INTO post VALUES ('') / " + sql);
      takeConnection();
      runEach(client, sql);
      assertEquals("t", ask(client, "SELECT current_setting('app.unset', true) IS NULL"));
    }
  }

  @Test
  void theCheckListsTheRoutinesThatPin() throws Exception {
    String url = "postgresql://app@127.0.0.1:%d/shop".formatted(fronted.server().port());
    String output =
        Programs.run(Programs.tidemark("postgres", "check", url, "--stateless=aud*,worth"))
            .requireSuccess();
    assertTrue(output.matches("(?s).*pinned.* by running public.answer, public.obey, .*"), output);
    assertFalse(output.matches("(?s).*public.(audit|worth).*"), output);
  }

  @Test
  void aVouchedTriggerLeavesItsConnectionToOthers() throws Exception {
    String insert = "INSERT INTO post VALUES ('') RETURNING pg_backend_pid()";
    try (RawClient one = connect();
        RawClient other = connect()) {
      // A new connection's first look may find traces of the other tests' migrations.
      Eventually.expect("a shared connection", () -> ask(one, insert).equals(ask(other, insert)));
    }
  }

  /** Its transaction has called a function that was dropped before it ended. */
  private static RawClient afterPassingCode() throws Exception {
    RawClient client = connect();
    runEach(client, "BEGIN; INSERT INTO item DEFAULT VALUES");
    fronted.direct(
        "CREATE FUNCTION passing() RETURNS text LANGUAGE sql AS $$SELECT set_config('app.hidden', '7', false)$$");
    runEach(client, "SELECT passing()");
    fronted.direct("DROP FUNCTION passing");
    runEach(client, "COMMIT");
    takeConnection();
    return client;
  }

  @Test
  void aMigrationBesideATransactionEndsNoSessionThatCannotMissItsConnection() throws Exception {
    try (RawClient client = afterPassingCode()) {
      runEach(client, INSERT + " / INSERT INTO post VALUES ('') / SELECT zone()" + ELSEWHERE);
    }
  }

  @Test
  void aSeedPinsItsSessionThoughItsFunctionIsGoneByTheCommit() throws Exception {
    try (RawClient client = beginBeforeSowing("")) {
      runEach(client, "SELECT sow()");
      fronted.direct("DROP FUNCTION sow");
      runEach(client, "COMMIT");
      assertEquals(1, pinned(), "the seed may be lost");
    }
  }

  @KnownBug(failsWith = "the seed may be lost")
  void aSeedPinsItsSessionThoughItsFunctionIsGoneByTheEndOfTheStatement() throws Exception {
    try (RawClient client = beginBeforeSowing("DROP FUNCTION sow;")) {
      runEach(client, "SELECT sow(); COMMIT");
      assertEquals(1, pinned(), "the seed may be lost");
    }
  }

  private static RawClient beginBeforeSowing(String afterwards) throws Exception {
    RawClient client = connect();
    runEach(client, "BEGIN; INSERT INTO item DEFAULT VALUES");
    fronted.direct(
        """
        CREATE FUNCTION sow() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); %s END';
        ALTER FUNCTION sow OWNER TO app
        """
            .formatted(afterwards));
    return client;
  }

  private static double pinned() throws Exception {
    return fronted.cluster().metric("db-1", "tidemark_pool_pinned");
  }

  @Test
  @Deadline
  void aWritesTimeoutCountsItsWaitForTheConnection() throws Exception {
    try (RawClient client = connect()) {
      runEach(client, "SET statement_timeout = '4s'");
      assertEquals("57014", askAfterQueueing(client, INSERT_SLOWLY.formatted(2), 5));
    }
  }

  @KnownBug(failsWith = "expected: <57014>")
  @Deadline
  void theTimeoutOfABatchsFirstWriteCountsItsWaitForTheConnection() throws Exception {
    try (RawClient client = connect()) {
      runEach(client, "SET statement_timeout = '4s'");
      String batch = INSERT_SLOWLY.formatted(2) + ";" + INSERT;
      String lastId = "SELECT last_value + is_called::int FROM item_id_seq";
      long before = Long.parseLong(fronted.direct(lastId));
      String outcome = askAfterQueueing(client, batch, 5);
      assumeTrue(Long.parseLong(fronted.direct(lastId)) > before + 1, "it never left the queue");
      assertEquals("57014", outcome);
    }
  }

  @Test
  void theStatementAfterAQueuedWriteHasTheWholeTimeout() throws Exception {
    try (RawClient client = connect()) {
      runEach(client, "SET statement_timeout = '1min' / BEGIN");
      assertEquals("t", askAfterQueueing(client, INSERT_SLOWLY.formatted(0), 2));
      assertEquals("1min", ask(client, "SELECT current_setting('statement_timeout')" + ELSEWHERE));
    }
  }

  private static String askAfterQueueing(RawClient client, String sql, int halfSeconds)
      throws Exception {
    try (RawClient holder = connect()) {
      runEach(holder, "BEGIN; INSERT INTO item DEFAULT VALUES");
      client.send(RawClient.query(sql));
      runEach(holder, "SELECT pg_sleep(0.5) / ".repeat(halfSeconds) + "COMMIT");
    }
    return RawClient.valuesIn(client.until("Z"));
  }

  @Test
  void anotherSessionsTemporaryFunctionEndsNoSession() throws Exception {
    // Any routine is suspect for a few transactions after the slot has moved past older traces.
    String outcome = "";
    for (int tries = 0; tries < 8 && !outcome.equals("t"); tries++) {
      outcome = outcomeBesideAFunctionThatItNeverRan("pg_temp.other");
    }
    assertEquals("t", outcome);
  }

  @KnownBug(failsWith = "57P01")
  void aFunctionThatASessionNeverRanDoesNotEndIt() throws Exception {
    assertEquals("t", outcomeBesideAFunctionThatItNeverRan("other"));
  }

  private static String outcomeBesideAFunctionThatItNeverRan(String name) throws Exception {
    try (RawClient client = connect()) {
      runEach(client, "BEGIN; SELECT 1" + ELSEWHERE);
      fronted.direct(
          "CREATE FUNCTION %s() RETURNS int RETURN 1; DROP FUNCTION %1$s".formatted(name));
      runEach(client, "COMMIT");
      takeConnection();
      client.send(RawClient.query("SELECT current_setting('app.unset', true) IS NULL"));
      return RawClient.valuesIn(client.until("EZ"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SHOW app.hidden",
        READ_HIDDEN,
        "SELECT answer(concat('SH', 'OW app', '.hidden'))"
      })
  void aSessionsPassingCodeLosesNothingInSilence(String read) throws Exception {
    try (RawClient client = afterPassingCode()) {
      client.send(RawClient.query(read));
      assertEnds(client, "was lost");
    }
  }

  @Test
  void aPipelineRunsUpToTheStatementThatWouldMissIt() throws Exception {
    try (RawClient client = afterPassingCode()) {
      client.send(
          RawClient.parse("", "SELECT 1" + ELSEWHERE),
          RawClient.bind("", ""),
          RawClient.execute("", 0),
          RawClient.parse("", "SELECT current_setting('app.hidden', true)"),
          RawClient.bind("", ""),
          RawClient.execute("", 0),
          FramedMessage.SYNC);
      assertEquals("1", RawClient.valuesIn(client.until("CE")));
      assertEnds(client, "was lost");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"RESET ALL", "DISCARD ALL"})
  void aResetReachesASettingOfUnreadCodes(String reset) throws Exception {
    try (RawClient client = connect()) {
      runEach(client, "SELECT run(concat('SET app', '.hidden = 7')) / " + reset);
      assertEquals(
          "t",
          ask(client, "SELECT current_setting('app' || '.hidden', true) IS DISTINCT FROM '7'"));
    }
  }

  @Test
  void aFunctionThatIsGivenItsCommandsEndsNoSession() throws Exception {
    try (RawClient client = connect()) {
      client.exchange(RawClient.parse("run", "SELECT run($1)"), FramedMessage.SYNC);
      for (String command : List.of("SET app.bound = 8", "DELETE FROM post")) {
        runEach(client, "SELECT run('SET app' || '.joined = 7')");
        takeConnection();
        client.exchange(
            RawClient.bind("", "run", command), RawClient.execute("", 0), FramedMessage.SYNC);
        takeConnection();
      }
      String both = "SELECT current_setting('app' || '.joined') || current_setting('app.bound')";
      assertEquals("78", ask(client, both));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT set_config('shop.' || k, 'us', false) FROM lower('aisle') AS k",
        "INSERT INTO job VALUES (concat('SET shop', '.aisle = us'))"
      })
  void aSettingThatASessionStartedWithFollowsAComputedName(String change) throws Exception {
    String kept =
        "SELECT current_setting('shop.aisle'), count(to_tsvector('simple', '')) < 0 FROM item";
    try (RawClient client = connect()) {
      runBesideJobs(client, change);
      assertEquals("us", ask(client, "SHOW shop.aisle"));
      assertTrue(ask(client, kept).startsWith("us"));
    }
    try (RawClient other = connect()) {
      assertTrue(ask(other, kept).startsWith("eu"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1",
        "SET default_transaction_read_only = on",
        "BEGIN",
        "SELECT count(*) FROM item, pg_sleep(0)"
      })
  void lastvalOutlastsAFullPool(String between) throws Exception {
    try (RawClient client = connect();
        RawClient other = connect()) {
      String id = ask(client, INSERT);
      String others = ask(other, INSERT);
      runEach(client, between);
      assertEquals(id, ask(client, "SELECT lastval()"));
      runEach(client, "ROLLBACK");
      assertEquals(others, ask(other, "SELECT lastval()"));
      assertEquals(id, askBound(client, "SELECT lastval()"));
      assertEquals("0", ask(other, "SELECT pg_my_temp_schema()"));
      assertEquals(Long.parseLong(others) + 1, Long.parseLong(ask(other, INSERT)));
    }
  }

  private static String askBound(RawClient client, String sql) throws IOException {
    return RawClient.valuesIn(
        client.exchange(
            RawClient.parse("", sql),
            RawClient.bind("", ""),
            RawClient.execute("", 0),
            FramedMessage.SYNC));
  }

  @Test
  void lastvalOutlastsAConnectionThatIsClosed() throws Exception {
    try (RawClient client = connect()) {
      // A name that home cannot tell keeps the connection from others, so it is replaced.
      runEach(client, "SELECT set_config('app.' || k, 'a', true) FROM lower('local') AS k");
      String id = ask(client, INSERT);
      takeConnection();
      assertEquals(id, ask(client, "SELECT lastval()"));
    }
  }

  @Test
  void lastvalOutlastsAFullPoolWhereAnyStatementMayDrawAnId() throws Exception {
    fronted.direct("CREATE DOMAIN drawn AS bigint DEFAULT nextval('item_id_seq')");
    fronted.direct("CREATE TABLE ticket (id drawn); GRANT ALL ON ticket TO PUBLIC");
    try (RawClient client = connect()) {
      String id = ask(client, INSERT);
      for (int i = 0; i < 2; i++) {
        takeConnection();
        assertEquals(id, ask(client, "SELECT lastval()"));
      }
      for (String table : List.of("item", "ticket")) {
        takeConnection();
        runEach(client, "INSERT INTO %s DEFAULT VALUES; SELECT lastval()".formatted(table));
        assertEquals(
            fronted.direct("SELECT last_value FROM item_id_seq"),
            ask(client, "SELECT currval('item_id_seq')"));
      }
    } finally {
      fronted.direct("DROP TABLE ticket; DROP DOMAIN drawn");
      takeConnection();
    }
  }

  @Test
  void aCarriedValueNeverStandsForALaterOne() throws Exception {
    try (RawClient client = connect()) {
      ask(client, INSERT);
      takeConnection();
      String id = ask(client, INSERT);
      assertEquals(id, ask(client, "SELECT lastval()"));
      takeConnection();
      assertEquals(id, ask(client, "SELECT lastval()"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DISCARD SEQUENCES", "DISCARD ALL", "DO 'BEGIN DISCARD SEQUENCES; END'"})
  void aCarriedValueDoesNotOutliveADiscard(String discard) throws Exception {
    try (RawClient client = connect()) {
      ask(client, INSERT);
      takeConnection();
      runEach(client, discard);
      assertEquals("55000", ask(client, "SELECT lastval()"));
    }
  }

  @Test
  void readingItLeavesNoLibraryThatRefusesASetting() throws Exception {
    try (RawClient client = connect();
        RawClient other = connect()) {
      ask(other, INSERT);
      runEach(client, "SET plpgsql.variable_conflict = error");
      ask(other, INSERT);
      assertEquals(
          "error", ask(client, "SHOW plpgsql.variable_conflict; SELECT" + ELSEWHERE + " LIMIT 0"));
    }
  }

  @Test
  void theNextSessionDoesNotWaitForALockOnThatSequence() throws Exception {
    try (RawClient client = connect();
        RawClient migration = new RawClient(fronted.server().port(), "app")) {
      ask(client, INSERT);
      runEach(migration, "BEGIN / ALTER SEQUENCE item_id_seq CACHE 1");
      takeConnection();
    }
  }

  @Test
  void aSessionThatHasAskedForItsIdLeavesTheConnectionToOthers() throws Exception {
    try (RawClient client = connect();
        RawClient other = connect()) {
      runEach(client, INSERT + " / SELECT lastval() / " + INSERT);
      other.send(RawClient.query("SELECT 1" + ELSEWHERE));
      // These outlast the other's patience.
      for (long end = System.nanoTime() + 4_000_000_000L; System.nanoTime() < end; ) {
        assertEquals(ask(client, INSERT), ask(client, "SELECT currval('item_id_seq')"));
      }
      assertEquals("1", RawClient.valuesIn(other.until("Z")));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "; SELECT lastval() LIMIT 0"})
  void insertsThatDoNotComeBackForTheirIdsKeepNoConnection(String more) throws Exception {
    List<RawClient> crowd = new ArrayList<>();
    try (RawClient client = connect()) {
      runEach(client, String.join(" / ", INSERT, "SELECT lastval()", INSERT, INSERT));
      while (crowd.size() < 6) {
        crowd.add(connect());
      }
      for (RawClient each : crowd) {
        each.send(RawClient.query(INSERT + more));
      }
      for (RawClient each : crowd) {
        assertEquals(
            List.of(), each.until("Z").stream().filter(it -> it.startsWith("E ")).toList());
      }
    } finally {
      for (RawClient each : crowd) {
        each.close();
      }
    }
  }

  @KnownBug(failsWith = "but was: <55000>")
  void currvalOutlastsAFullPool() throws Exception {
    try (RawClient client = connect()) {
      String id = ask(client, INSERT);
      takeConnection();
      assertEquals(id, ask(client, "SELECT currval('item_id_seq')"));
    }
  }
}
