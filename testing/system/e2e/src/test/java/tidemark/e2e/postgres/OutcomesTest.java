package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tidemark.e2e.postgres.Groups.answers;
import static tidemark.e2e.postgres.Groups.ask;
import static tidemark.e2e.postgres.Groups.last;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.e2e.postgres.RawClient.query;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.KnownBug;

/** What a client is told of a transaction is what became of it in PostgreSQL. */
@SharesCluster
class OutcomesTest {
  private static final String READ = "SELECT n FROM item WHERE id = 1";
  private static final String OTHER = "SELECT n FROM other WHERE id = 1";
  private static final String RECEIPTS = "SELECT count(*) FROM receipt";
  private static final String READ_ONLY = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

  private static Fronted fronted;
  private RawClient client;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            20,
            4,
            """
            CREATE TABLE item (id int PRIMARY KEY, n int);
            CREATE TABLE other (id int PRIMARY KEY, n int);
            INSERT INTO item VALUES (1, 0);
            INSERT INTO other VALUES (1, 0);
            CREATE TABLE receipt (id serial PRIMARY KEY, what text);
            CREATE TABLE gate (id int PRIMARY KEY);
            CREATE VIEW page AS SELECT 1 AS n;
            CREATE FUNCTION visit() RETURNS int LANGUAGE sql
              AS 'INSERT INTO receipt DEFAULT VALUES RETURNING 1';
            CREATE PROCEDURE save() LANGUAGE plpgsql
              AS 'BEGIN INSERT INTO receipt DEFAULT VALUES; COMMIT; END';
            """);
    fronted.trustEveryone();
  }

  @BeforeEach
  void connect() throws Exception {
    fronted.cluster().fault("heal");
    fronted.direct("DELETE FROM receipt; UPDATE item SET n = 0; UPDATE other SET n = 0");
    Eventually.expect(
        "the site to reach home again",
        () -> {
          fronted.far().close();
          return true;
        });
    fronted.awaitLocal(OTHER);
    client = new RawClient(fronted.port(Fronted.FAR), "app");
    last(client, "SELECT random()");
    Eventually.expect(
        "a local read",
        () ->
            last(client, READ).equals("0")
                && !"postgres".equals(client.parameters.get("tidemark.source")));
  }

  /** While a read in the site is unchecked, a view's commit waits for the site's ruling too. */
  private void forgetReads() throws Exception {
    client.close();
    client = new RawClient(fronted.port(Fronted.FAR), "app");
    last(client, "SELECT random()");
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  @Test
  void onlyPostgresConfirmsTheCommitOfATransactionThatItHolds() throws Exception {
    last(client, "BEGIN");
    last(client, "SELECT n FROM item WHERE random() >= 0");
    fronted.cluster().fault("cut", "eu");
    assertEquals("08006", last(client, "COMMIT"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWriteBehindAReadOnlyTransactionGetsItsOwnAnswer(boolean isSimple) throws Exception {
    last(client, READ_ONLY);
    last(client, READ);
    fronted.direct("UPDATE item SET n = 1");
    assertEquals(
        List.of("COMMIT", "INSERT 0 1"),
        ask(client, isSimple, "COMMIT", "INSERT INTO receipt DEFAULT VALUES"));
    assertEquals("1", fronted.direct(RECEIPTS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"item", "other"})
  void aReadOnlyTransactionKeepsTheSnapshotOfItsFirstRead(String table) throws Exception {
    last(client, READ_ONLY);
    last(client, READ);
    fronted.direct("UPDATE " + table + " SET n = 1");
    assertEquals("0", last(client, "SELECT n FROM " + table + " ORDER BY random()"));
    assertEquals("COMMIT", last(client, "COMMIT"));
  }

  @ParameterizedTest
  @ValueSource(strings = {READ_ONLY, "BEGIN ISOLATION LEVEL REPEATABLE READ"})
  void aTableThatASnapshotHasReadCannotBeTruncatedUnderIt(String begin) throws Exception {
    last(client, begin);
    last(client, OTHER);
    last(client, READ);
    SQLException refusal =
        assertThrows(SQLException.class, () -> fronted.direct("BEGIN; LOCK item NOWAIT; COMMIT"));
    assertEquals("55P03", refusal.getSQLState());
  }

  @Test
  void aViewThatHasBegunToWriteUnknownToTheSiteMayHaveCommitted() throws Exception {
    fronted.gate().holdLog();
    fronted.direct("CREATE OR REPLACE VIEW page AS SELECT visit() AS n");
    assertEquals("08007", loseAfterItsCommit("BEGIN; SELECT n, random() FROM page; COMMIT"));
  }

  @Test
  void aCommitThatABackslashHidesMayHaveHappened() throws Exception {
    last(client, "SET standard_conforming_strings = off; SET escape_string_warning = off");
    last(client, "BEGIN");
    assertEquals(
        "08007", loseAfterItsCommit("INSERT INTO receipt (what) VALUES ('O\\'Brien'); COMMIT"));
  }

  @Test
  void aCommitBehindAnEmptyRoutineMayHaveHappened() throws Exception {
    last(client, "BEGIN");
    assertEquals(
        "08007",
        loseAfterItsCommit(
            "CREATE PROCEDURE idle() BEGIN ATOMIC END; INSERT INTO receipt DEFAULT VALUES; COMMIT"));
  }

  /** Ends the server process once a Query has made its receipt, and gives the client's error. */
  private String loseAfterItsCommit(String sql) throws Exception {
    try (Session admin = fronted.admin()) {
      admin.jdbc().createStatement().execute("BEGIN; LOCK gate");
      client.send(query(sql + "; SELECT * FROM gate"));
      terminateOnceBlocked("%FROM gate%");
      assertEquals("1", fronted.direct(RECEIPTS));
      return answers(client).getLast();
    }
  }

  private static void terminateOnceBlocked(String pattern) throws InterruptedException {
    String terminate =
        "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity"
            + " WHERE wait_event_type = 'Lock' AND query LIKE '%s'".formatted(pattern);
    Eventually.expect("the statement to wait", () -> fronted.direct(terminate).equals("1"));
  }

  @Test
  void aWriteAfterASkippedQueryRuns() throws Exception {
    client.send(parse("", "SELECT missing FROM item"), FramedMessage.FLUSH);
    client.until("E");
    client.send(query("SELECT random()"));
    // The site must have dealt with the Query before the Sync comes.
    fronted.direct("SELECT pg_sleep(0.2)");
    assertEquals(List.of("Z I"), client.exchange(FramedMessage.SYNC));
    assertEquals(List.of("INSERT 0 1"), ask(client, false, "INSERT INTO receipt DEFAULT VALUES"));
  }

  @Test
  void aWriteBehindAnErrorOfTheSitesIsSkippedEvenIfItsConnectionIsDueToBeHeardFrom()
      throws Exception {
    last(client, "SET idle_session_timeout = '50s'; LISTEN news");
    client.send(
        parse("", "SET tidemark.source = 'node'"),
        bind("", ""),
        execute("", 0),
        FramedMessage.FLUSH);
    client.until("E");
    // After a fiftieth of the timeout, the site shows PostgreSQL that the session is alive.
    fronted.direct("SELECT pg_sleep(1.1)");
    assertEquals(List.of(), ask(client, false, "INSERT INTO receipt DEFAULT VALUES"));
    assertEquals("0", fronted.direct(RECEIPTS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a Query", "a pipeline", "a transaction"})
  void aViewThatBeginsToWriteWhileItsQueryWaitsCommitsNothingUnannounced(String form)
      throws Exception {
    String sql = "SELECT n, random() AS \"%s\" FROM late".formatted(form);
    fronted.direct("CREATE OR REPLACE VIEW late AS SELECT 1 AS n; GRANT SELECT ON late TO app");
    assertEquals("1", last(client, sql));
    if (form.equals("a transaction")) {
      last(client, "BEGIN");
    }
    try (Session migration = fronted.admin()) {
      migration
          .jdbc()
          .createStatement()
          .execute("BEGIN; CREATE OR REPLACE VIEW late AS SELECT visit() AS n");
      Groups.send(client, !form.equals("a pipeline"), sql);
      if (form.equals("a transaction")) {
        client.send(query("COMMIT"));
      }
      Eventually.expect(
          "the query to wait",
          () -> fronted.direct("SELECT count(*) FROM pg_locks WHERE NOT granted").equals("1"));
      // Its COMMIT has to be at home before the cut.
      fronted.direct("SELECT pg_sleep(0.2)");
      fronted.cluster().fault("cut", "eu");
      migration.jdbc().createStatement().execute("COMMIT");
    }
    String told = answers(client).getLast();
    String receipts = fronted.direct(RECEIPTS);
    assertTrue(told.equals("08007") || receipts.equals("0"), told + " with its write committed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aViewThatBeginsToWriteCommitsOnceItsSiteHasHeard(boolean isSimple) throws Exception {
    String sql = "SELECT n FROM changing WHERE " + isSimple + " IS NOT NULL AND random() < 2";
    fronted.direct(
        "CREATE OR REPLACE VIEW changing AS SELECT 1 AS n; GRANT SELECT ON changing TO app");
    last(client, sql);
    try (Session migration = fronted.admin()) {
      migration
          .jdbc()
          .createStatement()
          .execute("BEGIN; CREATE OR REPLACE VIEW changing AS SELECT visit() AS n");
      Groups.send(client, isSimple, sql);
      Eventually.expect(
          "the query to wait",
          () -> fronted.direct("SELECT count(*) FROM pg_locks WHERE NOT granted").equals("1"));
      migration.jdbc().createStatement().execute("COMMIT");
    }
    assertEquals(List.of("1"), answers(client));
    assertEquals("1", fronted.direct(RECEIPTS));
  }

  @Test
  void aPipelineMeetsOneObjectionAtMost() throws Exception {
    forgetReads();
    String sql = "SELECT n FROM visiting";
    fronted.direct(
        "CREATE OR REPLACE VIEW visiting AS SELECT visit() AS n; GRANT SELECT ON visiting TO app");
    last(client, "SELECT random()");
    List<FramedMessage> pipeline = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      String gated = i == 1 ? sql + " WHERE NOT EXISTS (TABLE gate)" : sql;
      pipeline.addAll(List.of(parse("", gated), bind("", ""), execute("", 0), FramedMessage.SYNC));
    }

    try (Session admin = fronted.admin()) {
      admin.jdbc().createStatement().execute("BEGIN; LOCK gate");
      client.send(pipeline.toArray(FramedMessage[]::new));
      Eventually.expect(
          "the second query to wait",
          () -> fronted.direct("SELECT count(*) FROM pg_locks WHERE NOT granted").equals("1"));
      // Whatever needs another word from the site will now never run.
      fronted.cluster().fault("cut", "eu");
    }
    Eventually.expect("the rest of the pipeline", () -> fronted.direct(RECEIPTS).equals("3"));
  }

  @Test
  void aSkippedParseLeavesTheUnnamedStatement() throws Exception {
    FramedMessage sync = FramedMessage.SYNC;
    client.exchange(parse("", "SELECT random() < 2"), sync);
    client.send(
        bind("", "none"),
        parse("", "SELECT random() > 2"),
        sync,
        bind("", ""),
        execute("", 0),
        sync);
    assertEquals(List.of("26000"), answers(client));
    assertEquals(List.of("t"), answers(client));
  }

  @Test
  void aQueryEndsAnUnnamedStatementWhoseParseIsUnanswered() throws Exception {
    client.exchange(
        parse("", "INSERT INTO receipt DEFAULT VALUES"),
        bind("", ""),
        execute("", 0),
        FramedMessage.SYNC,
        query("DELETE FROM receipt"));
    client.send(bind("", ""), execute("", 0), FramedMessage.SYNC);
    assertEquals(List.of("26000"), answers(client));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " AND random() < 2"})
  void aStatementKeepsItsResultTypeThoughItWasNeverDescribed(String condition) throws Exception {
    fronted.direct("ALTER TABLE other ALTER n TYPE int");
    last(client, "SELECT random()");
    // The second Parse gets the answer that was kept from the first.
    for (String name : List.of("first", "second")) {
      client.exchange(parse(name, OTHER + condition), FramedMessage.SYNC);
    }
    fronted.direct("ALTER TABLE other ALTER n TYPE bigint");
    try (RawClient crowd = new RawClient(fronted.port(Fronted.FAR), "app")) {
      last(client, "SELECT random()");
      last(crowd, "BEGIN; DEALLOCATE ALL");
      for (String name : List.of("first", "second")) {
        client.send(bind("", name), execute("", 0), FramedMessage.SYNC);
        assertEquals(List.of("0A000"), answers(client), name);
      }
    }
  }

  @Test
  void aStatementWhoseFirstRunCouldHaveHadAKeptAnswerKeepsItsResultType() throws Exception {
    String sql = "SELECT n FROM other WHERE to_tsvector('simple', 'a') @@ 'a'";
    fronted.direct("ALTER TABLE other ALTER n TYPE int");
    for (int i = 0; i < 5; i++) {
      last(client, "SELECT random()");
      client.exchange(parse("s" + i, sql), bind("", "s" + i), execute("", 0), FramedMessage.SYNC);
    }
    fronted.direct("ALTER TABLE other ALTER n TYPE bigint");
    last(client, "SELECT random()");
    client.send(bind("", "s4"), execute("", 0), FramedMessage.SYNC);
    assertEquals(List.of("0A000"), answers(client));
  }

  @Test
  void aWriteThatIsPreparedJustAfterAMigrationHasItsNewTypes() throws Exception {
    String sql = "UPDATE other SET n = $1 RETURNING n";
    FramedMessage describe = FramedMessage.about('D', 'S', "");
    fronted.direct("ALTER TABLE other ALTER n TYPE int");
    fronted.awaitLocal(OTHER);
    last(client, "SELECT random()");
    last(client, OTHER);
    client.exchange(parse("", sql), describe, FramedMessage.SYNC);
    fronted.gate().holdLog();
    fronted.direct("ALTER TABLE other ALTER n TYPE bigint");
    try (RawClient fresh = new RawClient(fronted.port(Fronted.FAR), "app")) {
      fresh.exchange(parse("", sql), describe, FramedMessage.SYNC);
      fresh.send(bind("", "", "5000000000"), execute("", 0), FramedMessage.SYNC);
      assertEquals(List.of("5000000000"), answers(fresh));
    }
  }

  @KnownBug(failsWith = "expected: <\\[0]> but was: <\\[0A000]>")
  void aQueryThatIsPreparedJustAfterAMigrationHasItsNewColumns() throws Exception {
    String sql = OTHER + " AND random() < 2";
    FramedMessage describe = FramedMessage.about('D', 'S', "");
    fronted.direct("ALTER TABLE other ALTER n TYPE int");
    fronted.settle();
    fronted.awaitCached(OTHER);
    try (Gate _ = fronted.gate().holdLog();
        RawClient earlier = new RawClient(fronted.port(Fronted.FAR), "app")) {
      earlier.exchange(parse("", sql), describe, FramedMessage.SYNC);
      fronted.direct("ALTER TABLE other ALTER n TYPE bigint");
      client.exchange(parse("", sql), describe, FramedMessage.SYNC);
      client.send(bind("", ""), execute("", 0), FramedMessage.SYNC);
      assertEquals(List.of("0"), answers(client));
    }
  }

  @KnownBug(failsWith = "expected: <t> but was: <f>")
  void theProcessIdThatADriverReportsIsThatOfItsServerProcess() throws Exception {
    try (Session session = fronted.far()) {
      session.jdbc().createStatement().execute("BEGIN; LOCK gate");
      int pid = session.jdbc().unwrap(PGConnection.class).getBackendPID();
      assertEquals(
          "t",
          fronted.direct(
              "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'gate'::regclass AND pid = "
                  + pid));
    }
  }

  @Test
  void aTransactionCountsItsTimeFromItsFirstStatementInPostgres() throws Exception {
    last(client, "BEGIN");
    String afterBegin = fronted.direct("SELECT clock_timestamp()");
    String isEarlier = "SELECT now() < '%s' AND random() >= 0".formatted(afterBegin);
    assertEquals("f", last(client, isEarlier));
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", READ_ONLY, "BEGIN; SAVEPOINT s; SET LOCAL app.tenant = 'a'"})
  void aTransactionsTimeInTheSiteCountsTowardsItsTimeout(String beginning) throws Exception {
    limitTransactions("3s");
    last(client, beginning);
    Thread.sleep(1_500);
    assertEquals("25P04", last(client, "SELECT pg_sleep(2)"));
  }

  @Test
  void aTransactionsTimeoutStaysAsItWasSet() throws Exception {
    limitTransactions("1h");
    last(client, "BEGIN");
    last(client, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE");
    assertEquals(
        List.of("1h", "serializable", "COMMIT", "1h"),
        ask(
            client,
            true,
            "SHOW transaction_timeout",
            "SHOW transaction_isolation",
            "COMMIT",
            "SHOW transaction_timeout"));
  }

  /** Home reads these views after the write has committed, to learn the session's state. */
  @ParameterizedTest
  @ValueSource(strings = {"pg_cursors", "pg_settings"})
  void aStatementTimeoutFailsNoWriteThatHasCommitted(String view) throws Exception {
    // It keeps its connection, since a new one would wait for the view too.
    last(client, "SELECT pg_advisory_lock(4); SET statement_timeout = '1s'");
    try (Session locker = fronted.admin()) {
      locker.jdbc().createStatement().execute("BEGIN; LOCK " + view);
      client.send(
          query(
              "SET work_mem = '9MB'; SELECT pg_advisory_lock(3); INSERT INTO receipt DEFAULT VALUES"));
      Eventually.expect("the commit", () -> fronted.direct(RECEIPTS).equals("1"));
      // Home tries three times.
      Thread.sleep(4_000);
    }
    assertEquals(List.of("SET", "", "INSERT 0 1"), answers(client));
    last(client, "SELECT pg_advisory_unlock_all()");
    assertEquals("1s", last(client, "SHOW statement_timeout"));
    assertEquals("9MB", last(client, "SHOW work_mem"));
  }

  private void limitTransactions(String limit) throws Exception {
    assumeTrue(fronted.direct("SELECT current_setting('server_version_num')").compareTo("17") > 0);
    last(client, "SET transaction_timeout = '" + limit + "'");
  }

  @Test
  void theDescriptionOfARelationThatIsNotMirroredFollowsItsMigration() throws Exception {
    last(client, "CREATE MATERIALIZED VIEW summary AS SELECT 1 AS before");
    FramedMessage[] describe = {
      parse("", "TABLE summary"), FramedMessage.about('D', 'S', ""), FramedMessage.SYNC
    };
    String loans = "tidemark_pool_loans_total";
    Eventually.expect(
        "a description to be kept",
        () -> {
          double earlier = fronted.cluster().metric("db-1", loans);
          client.exchange(describe);
          return fronted.cluster().metric("db-1", loans) == earlier;
        });
    last(client, "ALTER MATERIALIZED VIEW summary RENAME before TO after");
    fronted.awaitLocal(OTHER);
    last(client, OTHER);
    List<String> lines = client.exchange(describe);
    assertTrue(lines.toString().contains("after"), lines::toString);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"BEGIN / SET work_mem = '8MB' / COMMIT", "SELECT pg_try_advisory_lock(2)"})
  void aLossEndsASessionWhoseStateWasConfirmedInTheSameGroup(String steps) throws Exception {
    for (String sql : steps.split(" / ", -1)) {
      client.send(parse("", sql), bind("", ""), execute("", 0), FramedMessage.FLUSH);
      client.until("C");
    }
    fronted.cluster().fault("cut", "eu");
    client.send(parse("", "SELECT random()"), bind("", ""), execute("", 0), FramedMessage.SYNC);
    String reply = client.until("E").getLast();
    assertTrue(reply.matches(".*FATAL.*C0800[67].*"), reply);
  }

  @Test
  void aSettingThatTheSiteHasConfirmedIsKeptThroughALoss() throws Exception {
    for (String sql : List.of("BEGIN", "SET app.tenant = 'b'", "COMMIT")) {
      client.send(parse("", sql), bind("", ""), execute("", 0), FramedMessage.FLUSH);
      client.until("C");
    }
    fronted.cluster().fault("cut", "eu");
    client.send(parse("", "SELECT random()"), bind("", ""), execute("", 0), FramedMessage.SYNC);
    assertEquals(List.of("72000"), answers(client));
    assertEquals("b", last(client, "SHOW app.tenant"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET app.tenant = 'b'", "RESET app.tenant", "SET tidemark.token = '0'"})
  void aSettingBesideAReadLeavesNoDoubtAndIsUndone(String setting) throws Exception {
    assertEquals("0", last(client, "SET app.tenant = 'a'; SELECT (random() > 1)::int"));
    try (Session admin = fronted.admin()) {
      admin.jdbc().createStatement().execute("BEGIN; LOCK gate");
      client.send(query(setting + "; SELECT random() FROM gate"));
      Eventually.expect(
          "the query to wait",
          () -> fronted.direct("SELECT count(*) FROM pg_locks WHERE NOT granted").equals("1"));
      fronted.cluster().fault("cut", "eu");
    }
    assertEquals("72000", answers(client).getLast());
    assertEquals("a", last(client, "SHOW app.tenant"));
  }

  @Test
  void aLossAfterARollbackThatWasAnsweredLeavesNoDoubt() throws Exception {
    last(client, "BEGIN; INSERT INTO receipt DEFAULT VALUES");
    client.send(parse("", "ROLLBACK"), bind("", ""), execute("", 0), FramedMessage.FLUSH);
    client.until("C");
    fronted.cluster().fault("cut", "eu");
    client.send(FramedMessage.SYNC);
    assertEquals(List.of("08006"), answers(client));
  }

  @KnownBug(failsWith = "expected: <app.Tenant> but was: <app.tenant>")
  void theHeadingOfAShowHasTheSettingsFirstSpelling() throws Exception {
    last(client, "SET \"app.Tenant\" = 'a'");
    assertEquals(
        "app.Tenant",
        client.run("SHOW app.tenant").getFirst().replaceAll("(?s).*(app.\\w+).*", "$1"));
  }

  @KnownBug(failsWith = "expected: <\\[1]> but was: <\\[42501]>")
  void aPreparedReadOutlastsItsRolesRightToTheSchema() throws Exception {
    fronted.direct("DROP SCHEMA IF EXISTS vault CASCADE; DROP ROLE IF EXISTS clerk");
    fronted.direct("CREATE ROLE clerk; GRANT clerk TO app");
    last(
        client,
        "CREATE SCHEMA vault; CREATE TABLE vault.box (id int PRIMARY KEY); INSERT INTO vault.box VALUES (1); GRANT SELECT ON vault.box TO clerk");
    fronted.awaitLocal("SELECT id FROM vault.box");
    last(client, "SELECT id FROM vault.box");
    client.exchange(parse("box", "SELECT id FROM vault.box"), FramedMessage.SYNC);
    last(client, "SET ROLE clerk");
    client.send(bind("", "box"), execute("", 0), FramedMessage.SYNC);
    assertEquals(List.of("1"), answers(client));
  }

  @Test
  void aPreparedStatementsParameterKeepsItsTypeThroughAMigration() throws Exception {
    String sql = countByN("planned");
    Eventually.expect("the site to answer", () -> isAnsweredInSite(sql));
    // A read that the site answers after this long has a proof that is newer than the statement.
    Thread.sleep(2_000);
    fronted.awaitLocal(OTHER);
    // And by now the site's timer is due.
    Thread.sleep(100);
    last(client, "ALTER TABLE planned ALTER n TYPE numeric");
    assertEquals(List.of("22P02"), answersToAFraction("planned"));
  }

  @Test
  void theParameterOfAStatementThatPostgresqlHasParsedKeepsItsTypeThroughAMigration()
      throws Exception {
    assertFalse(isAnsweredInSite(countByN("passed") + " AND id::text @@ 'a'"));
    last(client, "ALTER TABLE passed ALTER n TYPE numeric");
    assertEquals(List.of("22P02"), answersToAFraction("passed"));
  }

  @Test
  void theParameterOfAStatementWhoseAnswerWasKeptKeepsItsTypeThroughAMigration() throws Exception {
    String sql = countByN("recalled") + " AND id::text @@ 'a'";
    Eventually.expect("its answer to be kept", () -> isAnsweredInSite(sql) || runsInSite());
    var _ = isAnsweredInSite(sql);
    last(client, "ALTER TABLE recalled ALTER n TYPE numeric");
    assertEquals(List.of("22P02"), answersToAFraction("recalled"));
  }

  @Test
  void aStatementThatIsPreparedBeforeTheSiteHearsOfAMigrationTakesTheNewType() throws Exception {
    String sql = countByN("overtaken");
    try (Gate _ = fronted.gate().holdLog()) {
      fronted.direct("ALTER TABLE overtaken ALTER n TYPE numeric");
      assertTrue(isAnsweredInSite(sql), "the answer is from before the migration");
    }
    last(client, "SELECT random()");
    assertEquals(List.of("0"), answersToAFraction("overtaken"));
  }

  @KnownBug(failsWith = "expected: <\\[22P02]> but was: <\\[0]>")
  void aStatementThatIsPreparedJustBeforeAMigrationKeepsTheOldType() throws Exception {
    String table = Names.fresh("pursued");
    String sql = countByN(table);
    try (Gate _ = fronted.gate().holdLog()) {
      // The site lacks this, and so every later proof.
      fronted.direct("UPDATE other SET n = 0");
      assertTrue(isAnsweredInSite(sql), "no proof follows the answer");
      last(client, "ALTER TABLE %s ALTER n TYPE numeric".formatted(table));
      client.send(bind("", "by_n", "1.5"), execute("", 0), FramedMessage.SYNC);
      assertEquals(List.of("22P02"), answers(client));
    }
  }

  /** Makes the table, and gives a query of it with a parameter. */
  private String countByN(String table) throws Exception {
    last(client, "CREATE TABLE %s (id int PRIMARY KEY, n int)".formatted(table));
    fronted.awaitCached("SELECT n FROM %s WHERE id = 1".formatted(table));
    return "SELECT count(*) FROM %s WHERE id = 1 AND n = $1".formatted(table);
  }

  /** Prepares it anew, and runs it without asking for its types. */
  private boolean isAnsweredInSite(String sql) throws IOException {
    client.exchange(FramedMessage.about('C', 'S', "by_n"), FramedMessage.SYNC);
    client.send(parse("by_n", sql));
    return runsInSite();
  }

  private boolean runsInSite() throws IOException {
    client.send(
        bind("", "by_n", "1"),
        FramedMessage.about('D', 'P', ""),
        execute("", 0),
        FramedMessage.SYNC);
    return answers(client).equals(List.of("0"))
        && !"postgres".equals(client.parameters.get("tidemark.source"));
  }

  private List<String> answersToAFraction(String table) throws Exception {
    fronted.awaitLocal("SELECT n FROM %s WHERE id = 1".formatted(table));
    client.send(bind("", "by_n", "1.5"), execute("", 0), FramedMessage.SYNC);
    return answers(client);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theShortestIdleTimeoutEndsNoLoneQuery(boolean isSetInQuery) throws Exception {
    String set = "SET idle_in_transaction_session_timeout = 1";
    String query = "SELECT 1 WHERE random() < 2";
    last(client, isSetInQuery ? query : set);
    for (int i = 0; i < 10; i++) {
      assertEquals("1", last(client, isSetInQuery ? set + ";" + query : query));
    }
    // Only in a transaction block would the backend's clock for that timeout run.
    String isInBlock =
        "SELECT query ~ '[B]EGIN' FROM pg_stat_activity WHERE pid = pg_backend_pid()";
    last(client, isSetInQuery ? "RESET ALL" : set);
    assertEquals("f", last(client, isSetInQuery ? set + ";" + isInBlock : isInBlock));
  }

  @Test
  void aLoneQueryIsNeverIdleInATransaction() throws Exception {
    forgetReads();
    last(client, "CREATE VIEW slow AS SELECT 1 AS n");
    last(client, "SET idle_in_transaction_session_timeout = '1s'");
    try (Session migration = fronted.admin()) {
      migration
          .jdbc()
          .createStatement()
          .execute("BEGIN; CREATE OR REPLACE VIEW slow AS SELECT visit() AS n");
      client.send(query("SELECT n, random() FROM slow"));
      Eventually.expect(
          "the query to wait",
          () -> fronted.direct("SELECT count(*) FROM pg_locks WHERE NOT granted").equals("1"));
      // Home holds back the commit until the cache has heard its objection.
      fronted.cluster().fault("pause", Fronted.FAR);
      migration.jdbc().createStatement().execute("COMMIT; SELECT pg_sleep(1.2)");
    } finally {
      fronted.cluster().fault("resume", Fronted.FAR);
    }
    assertEquals(List.of("1"), answers(client));
  }

  @Test
  void aLoneQueryBeginsWithItsTransaction() throws Exception {
    String sql = "SELECT now() = statement_timestamp() AND random() < 2";
    last(client, "CREATE VIEW alone AS " + sql);
    for (String each : List.of(sql, sql, "TABLE alone")) {
      assertEquals("t", last(client, each));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "", "-- ping"})
  void onlyPostgresSaysThatASessionWithALockIsAlive(String ping) throws Exception {
    last(client, "SELECT pg_advisory_lock(1)");
    String passed =
        "tidemark_passed_through_total{kind=\"%s\"}"
            .formatted(ping.contains("1") ? "read" : "other");
    for (int i = 0; i < 3; i++) {
      double before = fronted.cluster().metric(Fronted.FAR, passed);
      client.run(ping);
      assertEquals(before + 1, fronted.cluster().metric(Fronted.FAR, passed));
    }
    last(client, "SELECT pg_advisory_unlock(1)");
  }

  @Test
  void aProcedureMayCommitAfterAParseAndAFlush() throws Exception {
    client.send(parse("read", READ), FramedMessage.FLUSH);
    client.until("1");
    assertEquals("CALL", last(client, "CALL save()"));
    assertEquals("1", fronted.direct(RECEIPTS));
  }

  @Test
  void aClientIsCutOffIfPostgresDiesInTheMiddleOfARow() throws Exception {
    String sql = "SELECT repeat('x', 200000000), pg_backend_pid()";
    client.send(parse("", sql), bind("", ""), execute("", 0), FramedMessage.SYNC);
    String sender =
        "SELECT coalesce(max(pid), 0) FROM pg_stat_activity"
            + " WHERE wait_event = 'ClientWrite' AND query LIKE 'SELECT repeat%'";
    Eventually.expect("the row to be on its way", () -> !fronted.direct(sender).equals("0"));
    Eventually.expect(
        "the server process to end",
        () ->
            fronted
                .direct(
                    "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE query LIKE 'SELECT repeat%'")
                .equals("0"));
    // A hang would be a SocketTimeoutException.
    assertThrows(EOFException.class, () -> client.until("Z"));
  }
}
