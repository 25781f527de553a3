package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.e2e.postgres.RawClient.query;
import static tidemark.e2e.postgres.RawClient.valuesIn;
import static tidemark.passthrough.wire.FramedMessage.DESCRIBE;
import static tidemark.passthrough.wire.FramedMessage.EXECUTE;
import static tidemark.passthrough.wire.FramedMessage.SYNC;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.e2e.AlertsTest;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.Deadline;
import tidemark.testkit.FreePorts;
import tidemark.testkit.KnownBug;
import tidemark.testkit.Manual;
import tidemark.testkit.Postgres;

/** A far site with a hot standby of its own, whose every answer is held against the primary's. */
@SharesCluster
class StandbyTest {
  /** No answer to these can be kept. */
  private static final String MOVES = "SELECT sum(moves) FROM account WHERE random() < 2";

  private static final String SEARCH =
      "SELECT id, at FROM doc WHERE body @@ plainto_tsquery($1) AND random() < 2 ORDER BY id";

  private static final String MOVE = "UPDATE account SET moves = moves + 1 WHERE id = 1";
  private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

  static final String POSITION =
      "SELECT pg_current_wal_insert_lsn() || '@' || extract(epoch FROM pg_postmaster_start_time())";

  private static final Duration PAUSE = Duration.ofSeconds(15);

  private static Fronted fronted;
  private static Postgres standby;

  private final Random random = new Random(Integer.getInteger("seed", 0));
  private final FormFile forms = new FormFile("standby-forms.txt", random);
  private RawClient ours;
  private RawClient theirs;

  StandbyTest() throws IOException {}

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    int port = FreePorts.one();
    fronted =
        Fronted.start(
            dir,
            Postgres.versions().getLast(),
            "",
            // Within 5 ms of home, a transaction that has written reads only in PostgreSQL.
            6,
            8,
            ProofTest.resource("standby.sql"),
            "--exclude=left_out*",
            "--standby=eu=postgresql://app:secret@127.0.0.1:" + port + "/shop",
            "--standby=home=postgresql://app:secret@127.0.0.1:" + port + "/postgres");
    fronted.direct("CREATE ROLE staff BYPASSRLS; CREATE ROLE web LOGIN IN ROLE staff");
    fronted.direct(Manual.sqlIn("standby.md"));
    fronted.trustEveryone();
    // Each standby is a copy of these. An analysis at the wrong moment makes 40001 of an error.
    configure(fronted.server(), "SET hot_standby_feedback = on", "SET autovacuum = off");
    standby = fronted.server().startStandby(port);
    fronted.awaitLocal("SELECT count(*) FROM doc, account");
  }

  @AfterAll
  static void stop() throws IOException {
    standby.close();
    fronted.close();
  }

  @BeforeEach
  void connect() throws Exception {
    connectAs("app");
    awaitStandby();
  }

  @AfterEach
  void disconnect() throws IOException {
    ours.close();
    theirs.close();
  }

  @Test
  void searchesReportsAndCatalogQueriesRunThere() throws Exception {
    for (String sql : forms.sections().get("portable")) {
      expectFromStandby(query(sql));
      expectFromStandby(parse("", sql), bind("", ""), DESCRIBE, EXECUTE, SYNC);
    }
    String body = "{\"sql\": \"%s\", \"params\": [\"dog\"]}".formatted(SEARCH);
    Eventually.expect(
        "an answer over HTTP",
        () -> fronted.post("app:secret", body).body().matches("(?s).*\"source\": ?\"standby\".*"));
  }

  @Test
  void vectorsAndGeometryRunOnTheStandby() throws Exception {
    String count = "SELECT count(*) FROM pg_available_extensions WHERE name ~ '^(vector|postgis)$'";
    assumeTrue(fronted.direct(count).equals("2"), "pgvector and PostGIS are not installed");
    fronted.direct(
        """
        CREATE EXTENSION vector; CREATE EXTENSION postgis;
        CREATE TABLE place AS SELECT n AS id, ARRAY[n, n % 3]::vector(2) AS taste,
          ST_MakePoint(n, n)::geography AS spot FROM generate_series(1, 20) n;
        ALTER TABLE place ADD PRIMARY KEY (id);
        ALTER TABLE place OWNER TO app
        """);
    catchUp();
    expectFromStandby(query("SELECT * FROM place ORDER BY taste <-> '[7,1]', id LIMIT 3"));
    // A transformation may read spatial_ref_sys, which is not mirrored.
    compare(query("BEGIN READ ONLY"));
    expectFromStandby(
        query(
            """
            SELECT ST_AsGeoJSON(ST_Transform(spot::geometry, 3857)), ST_Distance(spot, 'POINT(3 3)')
            FROM place WHERE ST_DWithin(spot, ST_SetSRID(ST_Point(3, 3), 4326), 2e5) ORDER BY id
            """));
  }

  @Test
  void whatIsParticularToAServerGoesHome() throws Exception {
    for (String sql : forms.sections().get("particular")) {
      assertEquals(theirs.run(sql), ours.run(sql), sql);
      assertNotEquals("standby", source(), sql);
    }
  }

  @Test
  void aSearchByAFileOfTheUsersGoesHome() throws Exception {
    fronted.direct(
        """
        CREATE TEXT SEARCH DICTIONARY own (TEMPLATE = synonym, SYNONYMS = synonym_sample);
        CREATE TEXT SEARCH CONFIGURATION own (COPY = english);
        ALTER TEXT SEARCH CONFIGURATION own ALTER MAPPING FOR asciiword WITH own, english_stem;
        CREATE VIEW searched AS SELECT to_tsvector('own', due) FROM memo;
        GRANT SELECT ON searched TO app
        """);
    try {
      awaitStandby();
      String select = "SELECT %s FROM memo WHERE random() < 2";
      for (String form : forms.sections().get("own search")) {
        expectFromHome(select.formatted(form));
      }
      expectFromStandby(query(select.formatted("due @@ to_tsquery('german', 'Hunde')")));
      compare(query("SET default_text_search_config = own"));
      expectFromHome(select.formatted("due @@ 'postgres'"));
      expectFromStandby(query(MOVES));
    } finally {
      fronted.direct("DROP TEXT SEARCH DICTIONARY own CASCADE");
    }
  }

  @Test
  void aSearchByPostgresqlsOwnFilesGoesHomeUnlessTheyAreCompared() throws Exception {
    fronted.direct("CREATE EXTENSION unaccent; DROP SCHEMA tidemark_search CASCADE");
    String select = "SELECT %s FROM memo WHERE random() < 2";
    try {
      catchUp();
      awaitStandby();
      for (String form : forms.sections().get("search by a file")) {
        expectFromHome(select.formatted(form));
      }
      expectFromStandby(
          query(select.formatted("to_tsvector('simple', due) @@ to_tsquery('simple', 'dog')")));
    } finally {
      fronted.direct("DROP EXTENSION unaccent;" + Manual.sqlIn("standby.md"));
      catchUp();
    }
  }

  @Test
  void anOperatorKeepsAwayOnlyWhatSpellsIt() throws Exception {
    fronted.direct(
        """
        CREATE FUNCTION recovers(int) RETURNS bool RETURN pg_is_in_recovery();
        CREATE OPERATOR !!! (FUNCTION = recovers, RIGHTARG = int);
        CREATE FUNCTION spells() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN !!!1; END'
        """);
    try {
      awaitStandby();
      expectFromHome("SELECT !!!1");
      expectFromHome("SELECT spells()");
    } finally {
      fronted.direct("DROP FUNCTION recovers CASCADE");
    }
  }

  @Test
  void statusNamesCodeThatKeepsEveryQueryAway() throws Exception {
    fronted.direct("CREATE DOMAIN past AS timestamptz CHECK (VALUE < now())");
    try {
      awaitProblem("a domain that reads the clock");
    } finally {
      fronted.direct("DROP DOMAIN past");
    }
  }

  @Test
  void aColumnNamedLikeAWriteIsReadAtTheRetry() throws Exception {
    String first = "SELECT id AS before_update FROM account";
    String read = "SELECT p.update FROM (SELECT 7 AS update) p";
    beginOnStandby(first);
    assertEquals("40001", value(read));
    ours.run("ROLLBACK");
    ours.run(BEGIN + ";" + first);
    assertEquals("7", value(read));
  }

  @Test
  void textThatMaySayNowBecomesADateOnlyAtHome() throws Exception {
    List<String> answered = new ArrayList<>();
    for (String date : forms.sections().get("date of text")) {
      assertEquals(
          "t",
          value("SELECT num_nulls(%s) = 0 FROM memo WHERE random() < 2".formatted(date)),
          date);
      if (source().equals("standby")) {
        answered.add(date);
      }
    }
    assertEquals(List.of(), answered);
  }

  @Test
  void aViewThatComesAndGoesWithinASealIsNotReadThere() throws Exception {
    for (int i = 0; i < 4; i++) {
      awaitStandby();
      try (AutoCloseable _ = showBriefView("pg_is_in_recovery()")) {
        assertEquals("42P01", value("SELECT * FROM brief"));
      }
    }
  }

  @Test
  void theErrorOfAViewThatComesAndGoesIsNotShownInATransaction() throws Exception {
    for (int i = 0; i < 4; i++) {
      awaitStandby();
      beginOnStandby("SELECT id AS before_brief_%d FROM account".formatted(i));
      try (AutoCloseable _ = showBriefView("1 / (1 - pg_is_in_recovery()::int)")) {
        assertNotEquals("22012", value("SELECT * FROM brief"));
      }
      ours.run("ROLLBACK");
    }
  }

  @Test
  void theErrorOfAViewThatComesAndGoesIsNotShownIfOnlyARoutineReadsIt() throws Exception {
    for (int i = 0; i < 4; i++) {
      awaitStandby();
      beginOnStandby("SELECT id AS before_routine_%d FROM account".formatted(i));
      try (AutoCloseable _ = showBriefView("1 / (1 - pg_is_in_recovery()::int)")) {
        assertNotEquals("22012", value("SELECT of_brief()"));
      }
      ours.run("ROLLBACK");
    }
  }

  /** The standby has the view, which the primary has dropped again, until this is closed. */
  private static AutoCloseable showBriefView(String column) throws Exception {
    RawClient holder = new RawClient(standby.port(), "tidemark");
    // Replay stops between the two commits.
    holder.run("BEGIN; TABLE days");
    run(
        fronted.server(),
        """
        BEGIN; CREATE VIEW brief AS SELECT %s; GRANT SELECT ON brief TO app;
        COMMIT; BEGIN; LOCK other.doc; DROP VIEW brief; COMMIT
        """
            .formatted(column));
    Eventually.expect("the view", () -> run(standby, "SELECT 'brief'::regclass").equals("brief"));
    return holder;
  }

  @Test
  void aCommandThatTakesASnapshotFixesTheIsolationLevel() throws Exception {
    for (String command : List.of("DEALLOCATE ALL", "DEALLOCATE s", "CLOSE c")) {
      for (String form : List.of("%s; BEGIN", "BEGIN; %s; SET TRANSACTION")) {
        disconnect();
        connectAs("app");
        compare(parse("s", "SELECT 1"), SYNC);
        compare(query("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM account WHERE id = 1"));
        compare(query(form.formatted(command) + " ISOLATION LEVEL REPEATABLE READ"));
      }
    }
  }

  @Test
  void anEmptyQueryIsAnsweredInAFailedTransaction() throws Exception {
    beginOnStandby("SELECT min(moves) FROM account");
    theirs.run(BEGIN);
    String failing = "SELECT 1 / (id - 1) FROM account";
    theirs.run(failing);
    assertEquals("22012", value(failing));
    compare(query(""));
    compare(query("; -- ping"));
    compare(parse("", ""), FramedMessage.about('D', 'S', ""), SYNC);
    compare(parse("", ""), bind("", ""), EXECUTE, SYNC);
  }

  @Test
  void aSessionKeepsItsTemporarySchemaAfterItsLastTable() throws Exception {
    String count = "SELECT cardinality(current_schemas(true))";
    expectFromStandby(query(count + " WHERE random() < 2"));
    compareAroundATemporaryTable(count);
  }

  @Test
  void aViewShowsThatSchemaToo() throws Exception {
    compareAroundATemporaryTable("SELECT * FROM schema_count");
  }

  /** The schema goes with its connection, which the pool may renew soon after a migration. */
  private void compareAroundATemporaryTable(String count) throws Exception {
    Eventually.expect(
        "a session to keep its connection throughout",
        () -> {
          disconnect();
          connect();
          return agreesAroundATemporaryTable(count);
        });
  }

  private boolean agreesAroundATemporaryTable(String count) throws Exception {
    compare(query(count));
    compare(query("CREATE TEMP TABLE brief (id int)"));
    compare(query("DROP TABLE brief"));
    awaitStandby();
    for (String sql : List.of(count + " WHERE random() < 2", count)) {
      for (int i = 0; i < 5; i++) {
        boolean agrees = theirs.run(sql).equals(ours.run(sql));
        assertEquals("postgres", source(), sql);
        if (!agrees) {
          assertEquals("0", value("SELECT pg_my_temp_schema()"), sql);
          return false;
        }
      }
    }
    return true;
  }

  @Test
  void backendsThatArePausedBetweenQueriesCostATrip() throws Exception {
    try (AutoCloseable _ = pauseBackends()) {
      assertTimeoutPreemptively(PAUSE, () -> compare(query(MOVES + " AND id > 0")));
    }
  }

  @Test
  void aBackendThatIsPausedInAQuickQueryCostsATrip() throws Exception {
    String sql = "SELECT 'known', pg_sleep(0.2)";
    expectFromStandby(query(sql));
    ours.send(query(sql));
    Thread.sleep(100);
    try (AutoCloseable _ = pauseBackends()) {
      expectAnswerWithin(PAUSE, sql);
    }
  }

  @Test
  @Deadline
  void aBackendThatIsPausedInANewQueryCostsATrip() throws Exception {
    String sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    int pausedAsTheyRan = 0;
    // On a busy machine, any one try may go home, or be paused before or after its sleep.
    for (int i = 0; i < 20; i++) {
      awaitStandby();
      // Each has a shape of its own, since one that has ended there makes its like no longer new.
      String sql = "SELECT 'new %d,', pg_sleep(1) AS %s".formatted(i, "p".repeat(i + 1));
      ours.send(query(sql));
      Thread.sleep(300);
      try (AutoCloseable _ = pauseBackends()) {
        if (run(standby, sleepers + " AND query ~ 'new " + i + ",'").equals("1")) {
          expectAnswerWithin(Duration.ofSeconds(5), sql);
          pausedAsTheyRan++;
          continue;
        }
      }
      ours.until("Z");
    }
    assertTrue(pausedAsTheyRan > 0, "no query was paused as it ran");
  }

  @Test
  void aReportThatOutranItsFirstDeadlineGetsToEndThere() throws Exception {
    Eventually.expect(
        "a slow report to end there",
        () -> {
          ours.run("SELECT pg_sleep(4) AS report");
          return source().equals("standby");
        });
  }

  @Test
  void aQueryWithItsOwnTimeoutIsNotBegunAgainAtHome() throws Exception {
    AtomicInteger tries = new AtomicInteger();
    ours.run("SET statement_timeout = '1min'");
    Eventually.expect(
        "a new slow query to end there",
        () -> {
          ours.run("SELECT pg_sleep(4) AS " + "x".repeat(tries.incrementAndGet()));
          return source().equals("standby");
        });
  }

  @ParameterizedTest
  @CsvSource({
    "'SET statement_timeout = 0; SELECT pg_sleep(1.2)', ''",
    "'BEGIN; SET LOCAL statement_timeout = 60000; SELECT pg_sleep(1.2); COMMIT', ''",
    "'SET statement_timeout = 100; SELECT pg_sleep(0.5)', 57014"
  })
  void aTimeoutThatIsSetInTheSameMessageHolds(String sql, String error) throws Exception {
    Eventually.expect(
        "the standby to be the only one that runs it",
        () -> {
          ours.run("ROLLBACK");
          ours.run("SET statement_timeout = 1000");
          return errorOnStandbyOf(sql).equals(error);
        });
  }

  @Test
  void eachStatementOfAMessageHasTheWholeTimeout() throws Exception {
    ours.run("SET statement_timeout = 1000");
    Eventually.expect(
        "all to end there", () -> errorOnStandbyOf("SELECT pg_sleep(0.3);".repeat(5)).isEmpty());
  }

  @Test
  void aTransactionsTimeoutEndsALoneQueryThere() throws Exception {
    assumeTransactionTimeouts();
    Eventually.expect(
        "the session to end",
        () -> {
          try (RawClient client = new RawClient(fronted.port(Fronted.FAR), "app")) {
            client.run("SET transaction_timeout = 300");
            client.send(query("SELECT pg_sleep(1)"));
            return Groups.answers(client).equals(List.of("25P04"));
          }
        });
  }

  @KnownBug(failsWith = "the transaction outlasted its timeout")
  void aTransactionsTimeoutCountsAllQueriesOfTheMessageThatBeginsIt() throws Exception {
    assumeTransactionTimeouts();
    // A try that goes home is ended in time.
    for (int tries = 0; tries < 10; tries++) {
      awaitStandby();
      try (RawClient client = new RawClient(fronted.port(Fronted.FAR), "app")) {
        client.run("SET transaction_timeout = 2000");
        client.send(query("BEGIN;" + "SELECT pg_sleep(0.5);".repeat(5) + "COMMIT"));
        assertNotEquals(
            "COMMIT", Groups.answers(client).getLast(), "the transaction outlasted its timeout");
      }
    }
  }

  private static void assumeTransactionTimeouts() throws SQLException {
    assumeTrue(
        Integer.parseInt(fronted.direct("SELECT current_setting('server_version_num')"))
            >= 17_0000);
  }

  /** The SQLSTATE, or none. A message that has gone home gives something else. */
  private String errorOnStandbyOf(String sql) throws IOException {
    ours.send(query(sql));
    String error = "";
    for (FramedMessage reply = ours.read(); reply.type() != 'Z'; reply = ours.read()) {
      error = reply.type() == 'E' ? reply.field('C') : error;
    }
    return source().equals("postgres") ? "passed through" : error;
  }

  private void expectAnswerWithin(Duration pause, String sql) {
    assertTimeoutPreemptively(
        pause,
        () -> assertEquals(valuesIn(theirs.run(sql)), valuesIn(ours.until("Z"))),
        "it waits for the paused backend");
  }

  /** Stops the standby's processes that run the caches' reads, until it is closed. */
  private static AutoCloseable pauseBackends() throws Exception {
    String pids =
        run(standby, "SELECT pid FROM pg_stat_activity WHERE application_name ~ 'standby read'");
    var _ = outputOf("kill -STOP " + pids);
    return () -> outputOf("kill -CONT " + pids);
  }

  private static String outputOf(String command) throws IOException {
    Process process = new ProcessBuilder("sh", "-c", command).start();
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
  }

  @ParameterizedTest
  @ValueSource(strings = {"+2d", "-2d"})
  void aSkewedClockIsNeverShown(String skew) throws Exception {
    assumeTrue(Programs.find("faketime").isPresent(), "faketime is not installed");
    String library = outputOf("faketime -f +0 printenv LD_PRELOAD");
    standby.stop();
    try {
      standby.resume(Map.of("LD_PRELOAD", library, "FAKETIME", skew));
      String isRight =
          "SELECT abs(current_date - '%s') < 2".formatted(fronted.direct("SELECT current_date"));
      assertEquals("f", run(standby, isRight));
      awaitStandby();
      assertEquals("t", value(isRight + " WHERE random() < 2"));
      String first = "SELECT id AS \"%s\" FROM account".formatted(skew);
      beginOnStandby(first);
      assertEquals("40001", value(isRight + " FROM memo"));
      ours.run("ROLLBACK");
      ours.run(BEGIN + ";" + first);
      assertEquals("t", value(isRight + " FROM memo"));
    } finally {
      standby.stop();
      standby.resume();
    }
  }

  @Test
  void statusSuggestsADelayWhileAnswersMostlyWaitForTheLog() throws Exception {
    try (AutoCloseable _ = keepMoving()) {
      Eventually.expect(
          "status to suggest a delay",
          () -> {
            for (int i = 0; i < 10; i++) {
              ours.run(MOVES);
            }
            return problems().matches("(?s).*recovery_min_apply_delay to [1-9]\\d*0ms.*");
          });
    }
  }

  @Test
  void pipelinesAndPreparedStatementsGetPostgresReplies() throws Exception {
    compare(parse("s", SEARCH), FramedMessage.about('D', 'S', "s"), SYNC);
    expectFromStandby(bind("", "s", "dog"), EXECUTE, bind("p", "s", "fox"), execute("p", 1), SYNC);
    expectFromStandby(
        query("BEGIN READ ONLY; SET LOCAL TimeZone = 'Asia/Tokyo';" + search() + "; COMMIT"));
    compare(parse("bad", "SELECT nothing FROM doc WHERE body @@ 'x'"), SYNC);
    compare(bind("", "s", "dog"), execute("", 2), execute("", 2), SYNC);
    compare(query(search() + "; SELECT 1 / (id - 3) FROM doc WHERE random() < 2"));
  }

  @Test
  void generatedReadsEqualThePrimarysThroughWritesAndMigrations() throws Exception {
    disconnect();
    connectAs("web");
    List<String> history = new ArrayList<>();
    int rounds = Integer.getInteger("rounds", 25);
    int answered = 0;
    for (int round = 0; round < rounds; round++) {
      change("migration", history);
      for (int i = 0; i < 8; i++) {
        if (i == 2) {
          awaitStandby();
        }
        if (i % 3 == 0) {
          change("write", history);
          history.add(forms.make("session"));
          compare(query(history.getLast()));
        }
        String sql = forms.make("query");
        FramedMessage[] messages =
            random.nextBoolean()
                ? new FramedMessage[] {query(sql)}
                : MixedTypesTest.withParameters(sql, random.nextInt(2));
        assertEquals(
            theirs.exchange(messages),
            ours.exchange(messages),
            () -> String.join(";\n", history) + ";\n" + sql);
        answered += source().equals("standby") ? 1 : 0;
      }
    }
    assertTrue(answered > rounds, "only " + answered + " were answered");
    fronted.direct(
        """
        CREATE OR REPLACE FUNCTION score(t text) RETURNS text RETURN t;
        CREATE OR REPLACE VIEW found AS SELECT id, score(body) FROM doc;
        ALTER POLICY own ON doc USING (true); ALTER TABLE other.doc SET LOGGED
        """);
  }

  @Test
  void aSessionNeverGoesBackAmongTheSiteTheStandbyAndThePrimary() throws Exception {
    List<String> reads =
        List.of(MOVES, "SELECT sum(moves) FROM account", MOVES + " AND pg_backend_pid() > 0");
    try (AutoCloseable _ = keepMoving()) {
      for (long last = 0, i = 0; i < 200; i++) {
        long seen = Long.parseLong(value(reads.get(random.nextInt(reads.size()))));
        assertTrue(seen >= last, "%d from %s, after %d".formatted(seen, source(), last));
        last = seen;
      }
    }
  }

  @Test
  void aTransactionThatComesWholeHasOneSnapshotWithoutTheStandby() throws Exception {
    String read = "SELECT balance FROM account WHERE id = ";
    int inSite = 0;
    try (AutoCloseable _ = keepMoving()) {
      for (int round = 0; round < 100; round++) {
        List<FramedMessage> all = new ArrayList<>();
        List<String> statements = new ArrayList<>(List.of(BEGIN));
        for (int id = 1; id <= 10; id++) {
          // A new shape takes long enough for the log to move on.
          statements.add(read + id + " AND moves >= 0".repeat(random.nextInt(60)));
        }
        statements.add("COMMIT");
        statements.forEach(sql -> all.addAll(List.of(parse("", sql), bind("", ""), EXECUTE)));
        all.add(SYNC);
        String balances =
            random.nextBoolean()
                ? value(String.join(";", statements))
                : valuesIn(ours.exchange(all.toArray(FramedMessage[]::new)));
        assertEquals(
            1_000, Stream.of(balances.split(" ")).mapToInt(Integer::parseInt).sum(), source());
        inSite += source().equals("node") ? 1 : 0;
      }
    }
    assertTrue(inSite > 0);
  }

  /** Moves money among the accounts until it is closed. */
  private static AutoCloseable keepMoving() {
    String transfer = "UPDATE account SET moves = moves + 1, balance = balance + 2 * id - 11";
    AtomicBoolean isDone = new AtomicBoolean();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              while (!isDone.get()) {
                run(fronted.server(), transfer);
              }
            });
    return () -> {
      isDone.set(true);
      writer.join();
    };
  }

  @Test
  void aStandbyThatLagsIsPassedByForATokenAndThenForAll() throws Exception {
    pauseReplay(standby);
    try {
      ours.run(MOVE);
      expectFromHome();
      fronted.direct(MOVE);
      awaitProblem("over 2 s behind");
      Thread.sleep(2_000);
      disconnect();
      connectAs("web");
      expectFromHome();
    } finally {
      run(standby, "SELECT pg_wal_replay_resume()");
    }
  }

  @Test
  void aCommitThatThePrimaryDoesNotShowYetIsNotShown() throws Exception {
    String before = valuesIn(theirs.run(MOVES));
    catchUp();
    configure(fronted.server(), "SET synchronous_standby_names = 'absent'");
    try {
      String waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
      Eventually.expect("heartbeats to wait", () -> !fronted.direct(waiting).equals("0"));
      theirs.send(query(MOVE));
      Eventually.expect("the standby to show it", () -> !run(standby, MOVES).equals(before));
      assertEquals(before, value(MOVES));
    } finally {
      configure(fronted.server(), "RESET synchronous_standby_names");
    }
  }

  @Test
  void theStandbysOwnSettingsChangeNoAnswer() throws Exception {
    try {
      configure(standby, "SET TimeZone = 'Asia/Tokyo'", "SET default_text_search_config = simple");
      configure(standby, "SET transform_null_equals = on", "SET xmlbinary = hex");
      expectFromStandby(query(search()));
      expectFromStandby(query("SELECT random() = NULL, xmlelement(NAME a, 'a'::bytea)"));
      configure(standby, "SET pg_trgm.similarity_threshold = 0.9");
      compare(query("SELECT id FROM doc WHERE body % 'red fax' AND random() < 2 ORDER BY id"));
      awaitProblem("pg_trgm.similarity_threshold is 0.9");
    } finally {
      for (String name :
          run(
                  standby,
                  "SELECT name FROM pg_file_settings WHERE sourcefile ~ 'auto' AND name !~ '^(primary|hot|auto)'")
              .split(" ", -1)) {
        configure(standby, "RESET " + name);
      }
    }
  }

  @Test
  void aStandbyThatDiesOrIsPromotedCostsATrip() throws Exception {
    standby.crash();
    expectFromHome();
    standby.resume();
    awaitStandby();
    AtomicBoolean isDone = new AtomicBoolean();
    try (AutoCloseable _ = keepMoving();
        ExecutorService threads = Executors.newCachedThreadPool()) {
      CountDownLatch onStandby = new CountDownLatch(4);
      List<Future<Void>> readers =
          Stream.generate(() -> threads.submit(() -> checkAccounts(onStandby, isDone)))
              .limit(4)
              .toList();
      try {
        assertTrue(onStandby.await(30, TimeUnit.SECONDS));
        standby.promote();
        assertEquals("", run(standby, "UPDATE account SET balance = 0, moves = 0"));
        awaitProblem("no standby");
      } finally {
        isDone.set(true);
      }
      for (Future<Void> reader : readers) {
        reader.get();
      }
    }
    expectFromHome();
    standby.close();
    standby = fronted.server().startStandby(standby.port());
  }

  /** The balances always add up, and the moves never go back. */
  private static Void checkAccounts(CountDownLatch onStandby, AtomicBoolean isDone)
      throws IOException {
    try (RawClient reader = new RawClient(fronted.port(Fronted.FAR), "app")) {
      for (long last = 0; !isDone.get(); ) {
        String[] sums =
            valuesIn(reader.run(MOVES.replace("SELECT", "SELECT sum(balance) || ' ' ||")))
                .split(" ", -1);
        assertEquals("1000", sums[0]);
        assertTrue(Long.parseLong(sums[1]) >= last);
        last = Long.parseLong(sums[1]);
        if ("standby".equals(reader.parameters.get("tidemark.source"))) {
          onStandby.countDown();
        }
      }
    }
    return null;
  }

  @Test
  void aLongReportIsWaitedForAndCanBeCancelled() throws Exception {
    String report =
        "SELECT count(*) FROM doc a, doc b, doc c, doc d, doc e, doc f, doc g WHERE random() < 2";
    String running =
        "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query ~ '^SELECT count.*doc g W'";
    String forLong = running + " AND query_start < now() - interval '2 s'";
    Eventually.expect(
        "it to run there",
        () -> {
          ours.send(query(report));
          Thread.sleep(2_500);
          boolean runsThere = run(standby, forLong).equals("1");
          ours.cancel();
          assertEquals("57014", valuesIn(ours.until("Z")));
          return runsThere;
        });
    Eventually.expect("it to stop there", () -> run(standby, forLong).equals("0"));
    ours.run("SET statement_timeout = 100");
    assertEquals("57014", value(report));
  }

  @Test
  void aStandbysAnswersAreKeptUntilTheirRowsChange() throws Exception {
    String sql = "SELECT id, moves FROM account WHERE id::text @@ plainto_tsquery($1)";
    FramedMessage[] search = {parse("", sql), bind("", "", "1"), DESCRIBE, EXECUTE, SYNC};
    for (int i = 0; i < 2; i++) {
      Eventually.expect(
          "an answer of the standby's to be kept",
          () -> {
            fronted.direct(MOVE);
            catchUp();
            compare(search);
            String first = source();
            compare(search);
            return first.equals("standby") && source().equals("node");
          });
    }
  }

  @Test
  void aTransactionThatHasWrittenReadsOnlyItsOtherTablesThere() throws Exception {
    Eventually.expect(
        "the standby to answer beside a write",
        () -> {
          long before = Long.parseLong(fronted.direct(MOVES));
          ours.run("BEGIN");
          ours.run(MOVE);
          ours.run("SELECT * FROM totals");
          boolean isAnswered = source().equals("standby");
          assertEquals("" + (before + 1), value("SELECT sum(moves) FROM account WHERE 'x' @@ 'x'"));
          ours.run("ROLLBACK");
          return isAnswered;
        });
    compare(query("SELECT setseed(0.5)"));
    compare(query("SELECT random() FROM account"));
  }

  @Test
  void anExtensionsSettingUnderAComputedNameIsNotLost() throws Exception {
    // With options of its own it gets a connection on which the library is not loaded.
    ours.close();
    ours = new RawClient(fronted.port(Fronted.FAR), "app", "options", "-c work_mem=5MB");
    awaitStandby();
    compare(query("SELECT set_config(reverse('dlohserht_ytiralimis.mgrt_gp'), '0.9', false)"));
    for (int i = 0; i < 10; i++) {
      compare(query("SELECT 'red fox' % 'red fax' FROM totals"));
    }
  }

  @Test
  void slowReadersOfLargeResultsAreNotDisconnected() throws Exception {
    List<RawClient> readers = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      readers.add(new RawClient(fronted.port(Fronted.FAR), "app"));
      readers.getLast().send(query("SELECT repeat('x', 300000) FROM doc WHERE random() < 2"));
      readers.getLast().until("D");
      if (!"standby".equals(readers.getLast().parameters.get("tidemark.source"))) {
        break;
      }
    }
    for (RawClient reader : readers) {
      try (reader) {
        assertTrue(reader.until("Z").contains("C SELECT 40|"));
      }
    }
  }

  @Test
  void aStaleAnswerCannotBeWrittenBack() throws Exception {
    String read = "SELECT moves FROM account WHERE id = 1 AND random() < 2";
    Eventually.expect(
        "a stale read from the standby",
        () -> {
          awaitStandby();
          pauseReplay(standby);
          try {
            fronted.direct(MOVE);
            String stale = value("BEGIN;" + read);
            boolean isStale = source().equals("standby");
            String outcome =
                value("UPDATE account SET moves = %s WHERE id = 1".formatted(stale))
                    + value("COMMIT");
            assertEquals(isStale ? "40001" : "", outcome);
            return isStale;
          } finally {
            run(standby, "SELECT pg_wal_replay_resume()");
          }
        });
  }

  @Test
  void aReadOnlyTransactionKeepsOneSnapshotThere() throws Exception {
    String read = "SELECT moves FROM account WHERE id = 1";
    String first = beginOnStandby(read);
    fronted.direct(MOVE);
    Eventually.expect("the standby to have it", () -> !run(standby, read).equals(first));
    assertEquals(first, value(read));
    assertEquals(first, value("SAVEPOINT a; " + read + " AND random() < 2"));
    assertEquals("7", value("SELECT set_config('app.tenant', '7', true)"));
    assertEquals("7", value("SELECT current_setting('app.tenant') FROM account LIMIT 1"));
    assertEquals(
        first, valuesIn(ours.exchange(parse("", read), bind("", ""), execute("", 1), SYNC)));
    assertEquals(value("SELECT now()"), value("SELECT now() FROM account LIMIT 1"));
    assertEquals("standby", source());
    assertEquals("22012", value("SELECT 1 / (id - 1) FROM account"));
    assertTrue(value(read).contains("25P02"));
    assertEquals(List.of("C ROLLBACK|", "Z I"), ours.run("COMMIT"));
  }

  /** No table here is mirrored. Each read would give neither the old state nor an error. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          count(*) FROM left_out | BEGIN; TRUNCATE left_out; INSERT INTO left_out SELECT id, 1 FROM account; COMMIT
          count(n) FROM left_out | ALTER TABLE left_out ALTER id TYPE bigint
          sum FROM left_out_sum | UPDATE left_out SET n = n + 1; REFRESH MATERIALIZED VIEW left_out_sum
          count(*) FROM left_out_whole | ALTER TABLE left_out_whole DETACH PARTITION left_out_part CONCURRENTLY
          has_column_privilege('web', 'left_out', 'n', 'UPDATE') | GRANT UPDATE (n) ON left_out TO web
          has_column_privilege('web', 'totals', 'max', 'UPDATE') | GRANT UPDATE (max) ON totals TO web
          """)
  void aTransactionEndsAtAChangeThatObeysNoSnapshot(String read, String change) throws Exception {
    beginOnStandby("SELECT id AS \"%d\" FROM account".formatted(read.hashCode()));
    fronted.direct(change);
    awaitStandbyInAnotherSession();
    assertEquals("40001", value("SELECT " + read));
  }

  @Test
  void aWithdrawnRightReachesATransactionWhileReplayIsHeldUp() throws Exception {
    fronted.direct(
        "REVOKE ALL ON left_out_sum FROM PUBLIC; GRANT SELECT (sum) ON left_out_sum TO web");
    disconnect();
    connectAs("web");
    awaitStandby();
    beginOnStandby("SELECT sum FROM left_out_sum");
    pauseReplay(standby);
    try {
      fronted.direct("REVOKE SELECT (sum) ON left_out_sum FROM web");
      Thread.sleep(2_100);
      assertEquals("40001", value("SELECT sum FROM left_out_sum"));
    } finally {
      run(standby, "SELECT pg_wal_replay_resume()");
    }
  }

  @Test
  void aTransactionOutlastsTemporaryTablesAndAMigrationThatIsRolledBack() throws Exception {
    AtomicInteger tries = new AtomicInteger();
    // A session's first temporary table makes a schema, which does end it.
    theirs.run("CREATE TEMP TABLE first ()");
    Eventually.expect(
        "a transaction to go on",
        () -> {
          String read = "SELECT count(*) AS try%d FROM left_out".formatted(tries.incrementAndGet());
          beginOnStandby(read);
          theirs.run("CREATE TEMP TABLE own (id int PRIMARY KEY DEFAULT 1); DROP TABLE own");
          theirs.run("BEGIN; GRANT ALL ON left_out TO web; ROLLBACK; ANALYZE left_out");
          awaitStandbyInAnotherSession();
          return value(read).equals("10");
        });
  }

  @ParameterizedTest
  @CsvSource({"hot_standby_feedback, off, on", "zero_damaged_pages, on, off"})
  void aStandbyWithAnUnsafeSettingIsNotUsed(String name, String unsafe, String safe)
      throws Exception {
    try {
      configure(standby, "SET %s = %s".formatted(name, unsafe));
      awaitProblem("its %s is not %s".formatted(name, safe));
      expectFromHome();
    } finally {
      configure(standby, "SET %s = %s".formatted(name, safe));
    }
  }

  private void awaitStandbyInAnotherSession() throws Exception {
    RawClient own = ours;
    try (RawClient other = new RawClient(fronted.port(Fronted.FAR), "app")) {
      ours = other;
      awaitStandby();
    } finally {
      ours = own;
    }
  }

  @Test
  void aTransactionThatTheStandbyCannotFinishFailsOnceAndThenGoesHome() throws Exception {
    String read = "SELECT balance FROM account WHERE id = 2";
    beginOnStandby(read);
    assertEquals("25006", value(MOVE));
    ours.run("ROLLBACK");
    beginOnStandby(read);
    String moves = fronted.direct(MOVES);
    assertEquals("40001", value("SELECT pg_backend_pid(); COMMIT;" + MOVE));
    assertEquals(moves, fronted.direct(MOVES));
    assertEquals("", value("ROLLBACK;" + MOVE));
    ours.run(BEGIN);
    ours.run(read);
    assertEquals("f", value("SELECT pg_is_in_recovery()"));
  }

  @KnownBug(failsWith = "but was: <40001>")
  void aTransactionThereCanOpenACursor() throws Exception {
    beginOnStandby("SELECT id AS %s FROM account".formatted(Names.fresh("before_cursor")));
    assertEquals("", value("DECLARE c CURSOR FOR " + MOVES));
  }

  @Test
  void aStatementIsParsedUnderTheSettingsThatItsTransactionHasNow() throws Exception {
    String sql = "SELECT count(*) FROM doc WHERE at > '2027-01-02' AND random() < 2";
    beginOnStandby("SELECT count(*) FROM doc");
    theirs.run(BEGIN);
    compare(parse("utc", sql), bind("", "utc"), EXECUTE, SYNC);
    ours.run("SET LOCAL TimeZone = 'Asia/Tokyo'");
    theirs.run("SET TimeZone = 'Asia/Tokyo'");
    compare(parse("tokyo", sql), bind("", "tokyo"), EXECUTE, SYNC);
  }

  @Test
  void noRetryFailsForTheStandbysSakeAgain() throws Exception {
    fronted.direct(
        "CREATE MATERIALIZED VIEW empty AS SELECT 1 WITH NO DATA; GRANT ALL ON empty TO app");
    awaitStandby();
    theirs.run(BEGIN);
    FramedMessage[][] groups = {{parse("", MOVE), SYNC}, {query("TABLE empty")}};
    for (FramedMessage[] group : groups) {
      String first = "SELECT id AS retry%d FROM account WHERE id = 1".formatted(group.length);
      beginOnStandby(first);
      assertEquals("40001", valuesIn(ours.exchange(group)));
      ours.run("ROLLBACK");
      ours.run(BEGIN + ";" + first);
      compare(group);
      ours.run("ROLLBACK");
    }
  }

  @Test
  void aStandbyOfAnotherDatabaseIsNotUsed() throws Exception {
    awaitProblem("The standby of home takes no reads, as its database is postgres");
  }

  @Test
  void aTransactionWhoseSnapshotIsLostGetsAnErrorAndNoOtherSnapshot() throws Exception {
    beginOnStandby(MOVES);
    run(
        standby,
        "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE state = 'idle in transaction'");
    assertEquals("40001", value(MOVES));
    ours.run("ROLLBACK");
    ours.run(BEGIN);
    ours.run(MOVES);
    assertEquals("postgres", source());
    beginOnStandby("SELECT max(moves) FROM account");
    fronted.direct(MOVE);
    String handed = catchUp();
    assertEquals("40001", handed.isEmpty() ? value(MOVES) : handed);
  }

  private String beginOnStandby(String read) throws Exception {
    Eventually.expect(
        "a snapshot on the standby",
        () -> {
          ours.run(ours.status == 'I' ? "" : "ROLLBACK");
          ours.run(BEGIN);
          ours.run(read);
          return source().equals("standby");
        });
    return value(read);
  }

  private static String search() {
    return SEARCH.replace("$1", "'dog'");
  }

  private void connectAs(String role) throws IOException {
    ours = new RawClient(fronted.port(Fronted.FAR), role);
    theirs = new RawClient(fronted.server().port(), role);
  }

  private void change(String section, List<String> history) throws Exception {
    String sql = forms.make(section);
    try {
      fronted.direct(sql);
      history.add(sql);
    } catch (SQLException _) {
      // The forms do not know what exists.
    }
    catchUp();
  }

  /** Hands in a token for all that the primary has, and gives the error if there is one. */
  private String catchUp() throws IOException, SQLException {
    return value("SET tidemark.token = '" + fronted.direct(POSITION) + "'");
  }

  private void awaitStandby() throws Exception {
    catchUp();
    expectFromStandby(query(MOVES));
  }

  /** On a busy machine, any one try may go home. */
  private void expectFromStandby(FramedMessage... messages) throws Exception {
    Eventually.expect(
        "the standby to answer " + new String(messages[0].bytes(), StandardCharsets.ISO_8859_1),
        () -> {
          compare(messages);
          if (source().equals("node")) {
            // This ends every kept answer.
            fronted.direct("CREATE OR REPLACE FUNCTION other.nothing() RETURNS int RETURN 1");
            awaitStandby();
          }
          return source().equals("standby");
        });
  }

  private void expectFromHome() throws IOException {
    expectFromHome(MOVES);
  }

  private void expectFromHome(String sql) throws IOException {
    compare(query(sql));
    assertEquals("postgres", source(), sql);
  }

  private void compare(FramedMessage... messages) throws IOException {
    assertEquals(theirs.exchange(messages), ours.exchange(messages));
  }

  private String value(String sql) throws IOException {
    return valuesIn(ours.run(sql));
  }

  private String source() {
    return ours.parameters.get("tidemark.source");
  }

  private static void awaitProblem(String words) throws InterruptedException {
    Eventually.expect("status to say " + words, () -> problems().contains(words));
  }

  private static String problems() throws Exception {
    return fronted.cluster().get(Fronted.FAR, "/v1/cluster").body();
  }

  static void configure(Postgres server, String... changes) {
    for (String change : changes) {
      assertEquals("", run(server, "LOAD 'pg_trgm'", "ALTER SYSTEM " + change));
    }
    run(server, "SELECT pg_reload_conf(), pg_sleep(0.1)");
  }

  /** PostgreSQL's own function only asks for the pause. */
  static void pauseReplay(Postgres server) throws InterruptedException {
    run(server, "SELECT pg_wal_replay_pause()");
    Eventually.expect(
        "the standby to pause",
        () -> run(server, "SELECT pg_get_wal_replay_pause_state()").equals("paused"));
  }

  /** As the superuser. Gives the values of the last. */
  static String run(Postgres server, String... statements) {
    try (RawClient admin = new RawClient(server.port(), "tidemark")) {
      String values = "";
      for (String sql : statements) {
        values = valuesIn(admin.run(sql));
      }
      return values;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void theManualNamesOnlyMetricsThatArePublished() throws Exception {
    assertEquals(
        List.of(),
        AlertsTest.missingFrom(
            fronted.cluster().get(Fronted.FAR, "/metrics").body(), "tidemark_standby_"));
  }
}
