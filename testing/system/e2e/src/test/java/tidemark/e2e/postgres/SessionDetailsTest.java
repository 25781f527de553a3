package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.passthrough.wire.FramedMessage.FLUSH;
import static tidemark.passthrough.wire.FramedMessage.SYNC;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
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
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.KnownBug;

/** What a session has seen, set and prepared holds in the site as it does in PostgreSQL. */
@SharesCluster
class SessionDetailsTest {
  private static final int TRIES = 10;

  private static Fronted fronted;
  private static int lastJob;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            40,
            4,
            """
            CREATE TABLE job (id int PRIMARY KEY);
            CREATE TABLE moment (id int PRIMARY KEY, at timestamptz);
            INSERT INTO moment VALUES (1, '2024-01-01Z');
            CREATE TABLE account (id int PRIMARY KEY, balance int);
            INSERT INTO account VALUES (1, 10), (2, 20), (3, 30);
            CREATE TABLE reading (id int PRIMARY KEY, wide float8, narrow float4, many float8[]);
            INSERT INTO reading VALUES (1, '-NaN', '-NaN', '{-NaN}'), (2, 'NaN', 'NaN', '{NaN}');
            CREATE FUNCTION noise() RETURNS float8 LANGUAGE plpgsql AS 'BEGIN RETURN random(); END';
            CREATE VIEW eastward AS SELECT set_config('timezone', 'Asia/Tokyo', true);
            CREATE TABLE trip (zone text CHECK (set_config('timezone', zone, true) <> ''));
            CREATE VIEW claimed AS SELECT * FROM moment FOR UPDATE;
            CREATE VIEW ringing AS SELECT pg_notify('nobody', '')::text;
            CREATE TABLE fee (id int PRIMARY KEY);
            CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql AS
              'BEGIN UPDATE account SET balance = balance - 1 WHERE id = 1; RETURN NEW; END';
            CREATE TRIGGER charge AFTER INSERT ON fee FOR EACH ROW EXECUTE FUNCTION charge();
            """);
    fronted.trustEveryone();
    fronted.awaitLocal("SELECT count(*) FROM job");
    fronted.awaitLocal("SELECT count(*) FROM moment");
    fronted.awaitLocal("SELECT count(*) FROM account");
    fronted.awaitLocal("SELECT count(*) FROM reading");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static RawClient far(String... options) throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), "app", options);
  }

  private static RawClient direct(String... options) throws IOException {
    return new RawClient(fronted.server().port(), "app", options);
  }

  private static String insertJob() {
    return "INSERT INTO job VALUES (" + ++lastJob + ")";
  }

  private static void assertFindsJob(RawClient reader, String prefix) throws IOException {
    List<String> lines = reader.run(prefix + "SELECT id FROM job WHERE id = " + lastJob);
    assertTrue(lines.contains("C SELECT 1|"), lines::toString);
  }

  private static String tokenOf(RawClient client) {
    return "/* tidemark.token=" + client.parameters.get("tidemark.token") + " */";
  }

  @Test
  void theRowThatANotificationAnnouncesIsThere() throws Exception {
    try (RawClient listener = far();
        RawClient neighbour = far();
        RawClient writer = direct()) {
      listener.run("LISTEN job");
      for (int i = 0; i < TRIES; i++) {
        writer.run(insertJob() + "; NOTIFY job");
        assertEquals('A', listener.read().type());
        assertFindsJob(i % 2 == 0 ? listener : neighbour, "");
      }
    }
  }

  @Test
  void postgresGivesUpOnASilentHomeWithinTenSeconds() throws Exception {
    String patience =
        """
        SELECT current_setting('tcp_keepalives_idle')::int
          + current_setting('tcp_keepalives_interval')::int
            * current_setting('tcp_keepalives_count')::int FROM pg_sleep(0)
        """;
    try (Session client = fronted.far()) {
      assertEquals("10", client.read(patience));
      client.write("RESET ALL");
      assertEquals("10", client.read(patience));
      client.write("DO 'BEGIN RESET ALL; END'");
      assertEquals("10", client.read(patience));
    }
  }

  @Test
  void postgresDoesNotTakeAClientThatStopsReadingForASilentHome() throws Exception {
    try (RawClient client = far()) {
      assertTrue(client.run("SHOW tcp_user_timeout").get(1).endsWith("10000"));
      client.run("SET tcp_user_timeout = 5000");
      client.send(
          RawClient.query("SELECT repeat('x', 9999), random() FROM generate_series(1, 4000)"));
      Thread.sleep(14_000);
      assertTrue(client.until("Z").contains("C SELECT 4000|"));
    }
  }

  @Test
  void aClientMayLeaveInTheMiddleOfAGroup() throws Exception {
    try (RawClient client = far()) {
      client.send(
          RawClient.query(insertJob()),
          RawClient.parse("", "DELETE FROM job"),
          FramedMessage.FLUSH,
          FramedMessage.of('X', _ -> {}));
      assertThrows(EOFException.class, () -> client.until("?"));
    }
    assertEquals("1", fronted.direct("SELECT count(*) FROM job WHERE id = " + lastJob));
  }

  @Test
  void aNotificationWaitsForTheEndOfATransaction() throws Exception {
    assertSame(
        (client, lines) -> {
          client.run("LISTEN late");
          client.run("BEGIN");
          fronted.direct("NOTIFY late");
          Thread.sleep(200);
          lines.addAll(client.run("SELECT id FROM moment"));
          lines.addAll(client.run("COMMIT"));
          // On a slow machine it may still be on its way.
          lines.removeIf(
              line -> lines.indexOf(line) > lines.indexOf("C COMMIT|") && line.startsWith("A"));
        });
  }

  @Test
  void aCommitAfterWhichTheSessionGoesOnGivesAToken() throws Exception {
    try (RawClient writer = far();
        RawClient neighbour = far();
        RawClient carrier = far("tidemark.token", "0")) {
      writer.run("BEGIN");
      for (int i = 0; i < TRIES; i++) {
        writer.run(insertJob());
        writer.run(i % 2 == 0 ? "COMMIT AND CHAIN" : "COMMIT; BEGIN");
        assertFindsJob(i % 4 < 2 ? neighbour : carrier, i % 4 < 2 ? "" : tokenOf(writer));
      }
      // Finding the token has not begun the next transaction's snapshot.
      assertEquals(
          List.of("C SET|", "Z T"), writer.run("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"));
    }
  }

  @Test
  void aCommitGivesATokenThoughItsBackendThenEnds() throws Exception {
    try (RawClient carrier = far("tidemark.token", "0")) {
      for (int i = 0; i < TRIES; i++) {
        try (RawClient writer = far()) {
          String end = "; COMMIT; SELECT pg_terminate_backend(pg_backend_pid())";
          writer.send(RawClient.query("BEGIN; " + insertJob() + end));
          assertTrue(writer.until("E").contains("C COMMIT|"));
          assertFindsJob(carrier, tokenOf(writer));
        }
      }
    }
  }

  private interface Story {
    void play(RawClient client, List<String> lines) throws Exception;
  }

  private static void assertSame(Story story, String... options) throws Exception {
    List<String> theirs = new ArrayList<>();
    List<String> ours = new ArrayList<>();
    try (RawClient client = direct(options)) {
      story.play(client, theirs);
    }
    try (RawClient client = far(options)) {
      story.play(client, ours);
    }
    assertEquals(withoutPlaces(theirs), withoutPlaces(ours));
  }

  /** An error of the site's names no line of PostgreSQL's source. */
  private static List<String> withoutPlaces(List<String> lines) {
    return lines.stream().map(line -> line.replaceFirst("^(E .*\\|M[^|]*).*", "$1")).toList();
  }

  @Test
  void aSettingThatIsGivenItsCurrentValueOutlastsANewDefault() throws Exception {
    try (RawClient client = far()) {
      client.run("SET lock_timeout = 0");
      List<String> lines = client.run("SELECT source FROM pg_settings WHERE name = 'lock_timeout'");
      assertTrue(lines.get(1).endsWith("session"), lines::toString);
    }
  }

  @Test
  void aFlushDoesNotEndATransaction() throws Exception {
    for (String first :
        List.of("SET TIME ZONE 'Asia/Tokyo'", "SELECT id FROM moment", "SHOW datestyle")) {
      for (String second :
          List.of("SELECT 1 / 0", "BEGIN ISOLATION LEVEL SERIALIZABLE", "DISCARD ALL")) {
        assertSame(
            (client, lines) -> {
              client.send(parse("", first), bind("", ""), execute("", 0), FLUSH);
              lines.addAll(client.until("C"));
              lines.addAll(client.exchange(parse("", second), bind("", ""), execute("", 0), SYNC));
              lines.addAll(client.run("ROLLBACK"));
              lines.addAll(client.run("SHOW timezone"));
            });
      }
    }
  }

  @Test
  void aPreparedLiteralKeepsItsValueUnderALaterZone() throws Exception {
    String query = "SELECT count(*), min(at) FROM moment WHERE at = '2024-01-01 00:00'";
    for (String sql : List.of(query, query + " AND random() < 2", query + " AND md5('') > ''")) {
      assertSame(
          (client, lines) -> {
            client.run("SET TIME ZONE 'UTC'");
            client.exchange(parse("early", sql), SYNC);
            client.run("SET TIME ZONE 'Asia/Tokyo'");
            client.exchange(parse("late", sql), SYNC);
            for (String name : List.of("early", "late", "early", "late", "early")) {
              lines.addAll(client.exchange(bind("", name), execute("", 0), SYNC));
            }
          });
    }
  }

  private static final String AT_MIDNIGHT =
      "SELECT count(*) FROM moment WHERE at = '2024-01-01 00:00'";

  /** One pipeline, in which each step is a statement to run or the word prepare or bind. */
  private static FramedMessage[] pipeline(String steps) {
    List<FramedMessage> messages = new ArrayList<>();
    for (String step : steps.split("; ", -1)) {
      messages.addAll(
          switch (step) {
            case "prepare" -> List.of(parse("early", AT_MIDNIGHT));
            case "bind" -> List.of(bind("", "early"), execute("", 0));
            case "sync" -> List.of(SYNC);
            default -> List.of(parse("", step), bind("", ""), execute("", 0));
          });
    }
    messages.add(SYNC);
    return messages.toArray(FramedMessage[]::new);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        MISS + "; prepare; SET TIME ZONE 9",
        "SET TIME ZONE 9; prepare; SET TIME ZONE 0; bind",
        "SET TIME ZONE 9; prepare; SELECT 1 / 0",
        "BEGIN; SET LOCAL TIME ZONE 9; prepare; COMMIT",
        "SELECT set_config('timezone', 'Asia/Tokyo', true) FROM moment; prepare",
        "SET TIME ZONE 9; sync; prepare; SET TIME ZONE 0",
        "prepare; sync; SET TIME ZONE 9; bind",
        "prepare; sync; SET TIME ZONE 9; EXECUTE early",
        "prepare; sync; TABLE eastward; bind",
        "prepare; sync; INSERT INTO trip VALUES ('Asia/Tokyo'); bind",
        "TABLE eastward; prepare",
        "prepare; sync; BEGIN; SET LOCAL TIME ZONE 9; bind; COMMIT"
      })
  void aPreparedLiteralTakesTheZoneOfItsPlaceInAPipeline(String steps) throws Exception {
    assertSame(
        (client, lines) -> {
          client.run("SET TIME ZONE 'UTC'");
          lines.addAll(client.exchange(pipeline(steps)));
          for (String zone : List.of("UTC", "Asia/Tokyo", "UTC")) {
            lines.addAll(client.exchange(pipeline("bind")));
            client.run("SET TIME ZONE '" + zone + "'");
          }
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          '2024-01-01 00:00'::timestamptz = at | TIME ZONE 9
          '01/02/2024'::date - at::date | datestyle = dmy
          extract(epoch FROM '-1 2:00'::interval) | intervalstyle = sql_standard
          '2024-01-01 00:00 IST'::timestamptz - at | timezone_abbreviations = 'India'
          length('a\\b') | standard_conforming_strings = off
          length('é') | client_encoding = latin1
          ('{NULL}'::text[])[1] IS NULL | array_nulls = off
          at = NULL | transform_null_equals = on
          """)
  void aPreparedLiteralOutlastsAnySettingThatItWasReadUnder(String value, String setting)
      throws Exception {
    for (String set : List.of("SET ", "BEGIN; SET LOCAL ")) {
      for (FramedMessage[] use :
          List.of(pipeline("bind"), new FramedMessage[] {RawClient.query("EXECUTE early")})) {
        assertSame(
            (client, lines) -> {
              client.exchange(parse("early", "SELECT " + value + " FROM moment"), SYNC);
              client.run(set + setting);
              client.exchange(use).stream()
                  .filter(line -> line.matches("(?s)[DE] .*"))
                  .forEach(lines::add);
            },
            "timezone",
            "UTC");
      }
    }
  }

  @Test
  void theTokenCoversWhatATransactionHasRead() throws Exception {
    try (RawClient reader = far();
        RawClient carrier = far("tidemark.token", "0");
        RawClient writer = direct()) {
      reader.run("BEGIN; SET LOCAL work_mem = '8MB'");
      for (int i = 0; i < TRIES; i++) {
        writer.run(insertJob());
        assertFindsJob(reader, "");
        assertFindsJob(carrier, tokenOf(reader));
        writer.run("DELETE FROM job WHERE id = " + lastJob);
        String find = "SELECT id FROM job WHERE id = " + lastJob;
        assertTrue(reader.run(find).contains("C SELECT 0|"));
        assertTrue(carrier.run(tokenOf(reader) + find).contains("C SELECT 0|"));
      }
    }
  }

  @Test
  void theTokenCoversTheRowsOfAPipelineThatBreaksOff() throws Exception {
    try (RawClient carrier = far("tidemark.token", "0");
        RawClient writer = direct()) {
      for (int i = 0; i < TRIES; i++) {
        try (RawClient reader = far()) {
          reader.run(MISS);
          long before = Long.parseLong(reader.parameters.get("tidemark.token"));
          writer.run(insertJob());
          reader.send(
              pipeline(
                  "SELECT id FROM job WHERE id = "
                      + lastJob
                      + "; SELECT pg_terminate_backend(pg_backend_pid())"));
          assertTrue(reader.until("E").contains("C SELECT 1|"));
          assertTrue(Long.parseLong(reader.parameters.get("tidemark.token")) > before);
          assertFindsJob(carrier, tokenOf(reader));
        }
      }
    }
  }

  @Test
  void aPreparedLiteralKeepsItsValueWhenThePoolDiscardsPlans() throws Exception {
    for (boolean isBySql : List.of(false, true)) {
      assertSame(
          (client, lines) -> {
            client.run("SET TIME ZONE 'UTC'; LISTEN pinned; SELECT noise()");
            client.exchange(
                isBySql
                    ? RawClient.query("PREPARE early AS " + AT_MIDNIGHT)
                    : parse("early", AT_MIDNIGHT),
                SYNC);
            client.run("SET TIME ZONE 'Asia/Tokyo'");
            for (int i = 0; i < 2; i++) {
              lines.addAll(client.exchange(pipeline("bind")));
              client.run("SELECT noise()");
            }
          });
    }
  }

  @Test
  void sqlAndTheProtocolShareTheNamesOfStatements() throws Exception {
    assertSame(
        (client, lines) -> {
          client.exchange(parse("two", "SELECT id FROM moment"), SYNC);
          lines.addAll(client.run("EXPLAIN (COSTS OFF) EXECUTE two"));
          lines.addAll(client.exchange(parse("", "SHOW app.unknown"), SYNC));
          lines.addAll(client.run("PREPARE two AS SELECT 2"));
          lines.addAll(client.run("PREPARE three AS SELECT 3"));
          lines.addAll(client.exchange(parse("three", "SELECT id FROM moment"), SYNC));
          lines.addAll(client.exchange(FramedMessage.about('C', 'S', "three"), SYNC));
          lines.addAll(client.run("EXECUTE three"));
          client.exchange(parse("four", "SELECT id FROM moment"), SYNC);
          lines.addAll(client.run("SELECT name FROM pg_prepared_statements WHERE name = 'four'"));
          client.exchange(
              parse("", "PREPARE five AS SELECT 5"), bind("", ""), execute("", 0), SYNC);
          lines.addAll(client.exchange(parse("five", "SHOW statement_timeout"), SYNC));
          FramedMessage named = parse("", "EXECUTE four");
          lines.addAll(
              client.exchange(named, bind("", ""), FramedMessage.DESCRIBE, execute("", 0), SYNC));
        });
  }

  @Test
  void aPortalThatHasRunLastsAsLongAsItsTransaction() throws Exception {
    for (String sql : List.of("SELECT id FROM moment", "SHOW timezone", "SET lock_timeout = 5")) {
      for (String name : List.of("", "named")) {
        assertSame(
            (client, lines) -> {
              client.run("BEGIN");
              lines.addAll(client.exchange(parse("", sql), bind(name, ""), execute(name, 0), SYNC));
              if (!name.isEmpty()) {
                lines.addAll(client.run(MISS));
              }
              lines.addAll(client.exchange(FramedMessage.about('D', 'P', name), SYNC));
              lines.addAll(client.exchange(execute(name, 0), SYNC));
              lines.addAll(client.exchange(parse("", sql), bind(name, ""), execute(name, 0), SYNC));
              lines.addAll(client.run("ROLLBACK"));
              lines.addAll(client.exchange(execute(name, 0), SYNC));
            });
      }
    }
  }

  @Test
  void aNanHasPostgresOwnBits() throws Exception {
    FramedMessage inBinary =
        FramedMessage.of('B', out -> out.raw(new byte[] {0, 0, 0, 0, 0, 0, 0, 1, 0, 1}));
    for (String sql :
        List.of(
            "SELECT 'Infinity'::float8 / 'Infinity'::float8",
            "SELECT '-NaN'::float8",
            "SELECT wide FROM reading ORDER BY id",
            "SELECT narrow FROM reading ORDER BY id",
            "SELECT many FROM reading ORDER BY id")) {
      FramedMessage nan = parse("", sql);
      assertSame(
          (client, lines) -> lines.addAll(client.exchange(nan, inBinary, execute("", 0), SYNC)));
    }
  }

  @Test
  void anIdleSessionTimesOutAndABusyOneDoesNot() throws Exception {
    assertSame((client, lines) -> lines.addAll(client.until("E")), "idle_session_timeout", "300");
    assertSame(
        (client, lines) -> {
          client.run("BEGIN");
          lines.addAll(client.until("E"));
        },
        "idle_in_transaction_session_timeout",
        "300");
    try (RawClient pinned = far("idle_session_timeout", "1500")) {
      pinned.run("LISTEN nothing");
      for (int i = 0; i < 20; i++) {
        Thread.sleep(100);
        assertTrue(pinned.run("SELECT id FROM moment").contains("C SELECT 1|"));
      }
    }
  }

  @Test
  void aSessionThatHasYetToSyncIsNotIdle() throws Exception {
    try (RawClient flushed = far();
        RawClient idle = far()) {
      flushed.send(
          RawClient.query("SET idle_session_timeout = 300"),
          parse("", "SELECT 1"),
          bind("", ""),
          execute("", 0),
          FramedMessage.FLUSH);
      flushed.until("Z");
      flushed.until("C");
      idle.run("SET idle_session_timeout = 1000");
      assertEquals("57P05", RawClient.valuesIn(idle.until("E")));
      flushed.send(SYNC);
      assertEquals(List.of("Z I"), flushed.until("ZE"));
      assertEquals("57P05", RawClient.valuesIn(flushed.until("E")));
    }
  }

  @KnownBug(failsWith = "25001")
  void aDescribeLeavesTheIsolationLevelOpen() throws Exception {
    assertSame(
        (client, lines) -> {
          client.exchange(parse("known", "SELECT 1 AS unseen_by_home"), SYNC);
          lines.add(
              RawClient.valuesIn(
                  client.exchange(
                      FramedMessage.about('D', 'S', "known"),
                      parse("", REPEATABLE),
                      bind("", ""),
                      execute("", 0),
                      parse("", MISS),
                      SYNC)));
        });
  }

  private static final String REPEATABLE = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
  private static final String MISS = "SELECT id FROM moment WHERE random() < 2";

  private static String balance(int account) {
    return "SELECT balance FROM account WHERE id = " + account;
  }

  private static double passedThrough() throws Exception {
    return fronted.cluster().metric(Fronted.FAR, "tidemark_passed_through_total{kind=\"read\"}")
        + fronted.cluster().metric(Fronted.FAR, "tidemark_passed_through_total{kind=\"other\"}");
  }

  /** Runs a query, and checks its one value and whether the site gave it. */
  private static void assertReads(RawClient client, String sql, String value, boolean isLocal)
      throws IOException {
    List<String> lines = client.run(sql);
    assertTrue(lines.get(1).matches("(?s)D \\W+" + value), lines::toString);
    assertEquals(isLocal, !"postgres".equals(client.parameters.get("tidemark.source")), sql);
  }

  @Test
  void whatApplicationsSetAsTheyConnectStaysInTheSite() throws Exception {
    double before = passedThrough();
    assertSame(
        (client, lines) -> {
          for (String style : List.of("ISO, YMD", "iso", "iso,dmy")) {
            lines.addAll(client.run("SET datestyle = '" + style + "'"));
          }
          for (String zone : List.of("GMT", "utc", "Etc/GMT")) {
            lines.addAll(client.run("SET timezone = '" + zone + "'"));
            lines.addAll(client.run("SELECT at FROM moment"));
          }
        });
    assertEquals(before, passedThrough());
  }

  @Test
  void aTransactionInPostgresReadsInTheSiteWhatItHasNotWritten() throws Exception {
    try (RawClient client = far();
        RawClient other = direct()) {
      other.run("BEGIN; UPDATE account SET balance = 11 WHERE id = 1; " + insertJob() + "; COMMIT");
      other.run("BEGIN; UPDATE account SET balance = 12 WHERE id = 1");
      other.run("DELETE FROM job WHERE id = " + lastJob);
      client.run("BEGIN");
      client.send(RawClient.query("DELETE FROM job WHERE id = " + lastJob));
      Eventually.expect(
          "the transaction to wait for the lock",
          () -> fronted.direct("SELECT count(*) FROM pg_locks WHERE NOT granted").equals("1"));
      other.run("COMMIT");
      client.until("Z");
      assertReads(client, balance(1), "12", true);

      client.run(insertJob());
      assertReads(client, "SELECT count(*) FROM job WHERE id = " + lastJob, "1", false);
      assertReads(client, balance(1), "12", true);
      // Its trigger writes the accounts.
      client.run("INSERT INTO fee VALUES (1)");
      assertReads(client, balance(1), "11", false);
      client.run("ROLLBACK");
    }
  }

  @Test
  void aTransactionInPostgresReadsInTheSiteUnderItsLocalSettings() throws Exception {
    String moment = "SELECT at FROM moment";
    for (String end : List.of("COMMIT", "ROLLBACK TO s")) {
      Story story =
          (client, lines) -> {
            for (String sql :
                List.of(
                    end.equals("COMMIT") ? "BEGIN" : "BEGIN; SAVEPOINT s",
                    "SET LOCAL TIME ZONE 'Asia/Tokyo'",
                    "SELECT set_config('app.who', 'me', true)",
                    MISS,
                    moment,
                    end,
                    moment,
                    "SELECT current_setting('app.who')")) {
              lines.addAll(client.run(sql));
            }
          };
      assertSame(story);
    }
    try (RawClient client = far()) {
      Eventually.expect(
          "the site to answer after a write",
          () -> {
            client.run("BEGIN; SET LOCAL app.who = 'me'; SET LOCAL TIME ZONE 'Asia/Tokyo'");
            client.run(insertJob());
            assertTrue(client.run(moment).get(1).endsWith("09:00:00+09"));
            boolean isLocal = !"postgres".equals(client.parameters.get("tidemark.source"));
            client.run("ROLLBACK");
            assertFalse(client.run(moment).get(1).endsWith("+09"));
            return isLocal;
          });
    }
  }

  @Test
  void aTransactionThatHasChangedItsSettingsStaysInPostgres() throws Exception {
    for (String change :
        List.of(
            "SET LOCAL TIME ZONE 'Asia/Tokyo'",
            "SELECT set_config('timezone', 'Asia/Tokyo', true) FROM moment",
            "CREATE TEMP TABLE moment ON COMMIT DROP AS SELECT 7 AS at",
            "UPDATE moment SET at = at + '1 day'")) {
      assertSame(
          (client, lines) -> {
            client.makesTables = true;
            for (String sql : List.of("BEGIN", MISS, change, "SELECT at FROM moment", "ROLLBACK")) {
              lines.addAll(client.run(sql));
            }
          });
    }
  }

  @Test
  void theEndOfATransactionThatOnlyReadInPostgresIsPassedThrough() throws Exception {
    try (RawClient client = far()) {
      double before = passedThrough();
      for (int i = 0; i < 3; i++) {
        client.run("BEGIN");
        client.run(MISS);
        assertReads(client, balance(2), "20", true);
        assertEquals(List.of("C COMMIT|", "Z I"), client.run("COMMIT"));
      }
      assertEquals(before + 6, passedThrough());
      String open = "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction'";
      assertEquals("0", fronted.direct(open));
    }
  }

  @Test
  void theEndOfATransactionThatLockedOrNotifiedThroughAViewWaitsForPostgres() throws Exception {
    try (RawClient client = far()) {
      for (String view : List.of("claimed", "ringing")) {
        double before = passedThrough();
        client.run("BEGIN");
        client.run("SELECT * FROM " + view);
        client.run("COMMIT");
        assertEquals(before + 2, passedThrough(), view);
      }
    }
  }

  @Test
  void aSettingThatFollowsSuchAnEndAtOnceReachesPostgres() throws Exception {
    String shown = "SELECT at, current_setting('app.who', true) FROM moment WHERE random() < 2";
    assertSame(
        (client, lines) -> {
          for (String change :
              List.of("SET timezone = 'Asia/Tokyo'", "SET app.who = 'é'", "RESET timezone")) {
            for (String sql : List.of("BEGIN", MISS, "COMMIT", change, shown, "SHOW timezone")) {
              lines.addAll(client.run(sql));
            }
          }
        });
  }

  @Test
  void aParseThatIsSentAloneCostsNoTripOnceItIsKnown() throws Exception {
    FramedMessage parse = RawClient.parse("w", "UPDATE moment SET at = at WHERE id = $1");
    Story story =
        (client, lines) -> {
          lines.addAll(
              client.exchange(
                  RawClient.parse("bad", "UPDATE nothing SET a = 1"), FramedMessage.SYNC));
          lines.addAll(client.exchange(parse, FramedMessage.SYNC));
          lines.addAll(
              client.exchange(
                  RawClient.bind("", "w", "0"), RawClient.execute("", 0), FramedMessage.SYNC));
        };
    assertSame(story);
    assertSame(story);
    try (RawClient locker = direct();
        RawClient client = far()) {
      // PostgreSQL's own Parse waits for the lock, and fails.
      client.run("SET lock_timeout = 1");
      Eventually.expect(
          "the site to answer the Parse",
          () -> {
            FramedMessage unnamed = RawClient.parse("", "DELETE FROM fee WHERE id = $1");
            client.exchange(unnamed, FramedMessage.SYNC);
            locker.run("BEGIN; LOCK fee IN SHARE MODE");
            List<String> lines = client.exchange(unnamed, FramedMessage.SYNC);
            locker.run("ROLLBACK");
            return lines.getFirst().startsWith("1");
          });
    }
  }

  @Test
  void anAnswerIsKeptThoughItsClientLeavesAtTheEndOfItsTransaction() throws Exception {
    Eventually.expect(
        "the answer to be kept",
        () -> {
          try (RawClient client = far()) {
            client.run("BEGIN");
            List<String> lines = client.run("SELECT to_tsvector('simple', 'a') FROM moment");
            assertTrue(lines.get(1).endsWith("'a':1"), lines::toString);
            boolean isKept = !"postgres".equals(client.parameters.get("tidemark.source"));
            client.run("COMMIT");
            return isKept;
          }
        });
  }

  @Test
  void aCallOfSetConfigFixesTheSnapshotOfARepeatableRead() throws Exception {
    try (RawClient client = far();
        RawClient writer = far()) {
      for (String begin : List.of(REPEATABLE, "BEGIN ISOLATION LEVEL SERIALIZABLE")) {
        client.run(begin);
        client.run("SELECT set_config('app.tenant', '7', true)");
        writer.run(insertJob());
        List<String> lines = client.run("SELECT id FROM job WHERE id = " + lastJob);
        assertTrue(lines.contains("C SELECT 0|"), lines::toString);
        client.run("COMMIT");
      }
    }
  }

  @Test
  void aRepeatableReadTakesItsSnapshotWithItsFirstQuery() throws Exception {
    try (RawClient client = far();
        RawClient other = direct()) {
      String jobs = "SELECT count(*) FROM job";
      String words = "SELECT to_tsvector('simple', count(*)::text) FROM job";
      client.run(words);
      client.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
      // Neither a savepoint nor a statement that cannot be parsed takes a snapshot.
      for (String sql : List.of("SAVEPOINT s", "SELECT FROM FROM", "ROLLBACK TO s")) {
        client.run(sql);
      }
      other.run(insertJob());
      assertReads(client, balance(2), "20", false);
      List<String> expected = List.of(other.run(jobs).get(1), other.run(words).get(1));
      other.run(insertJob());
      client.run("INSERT INTO reading (id) VALUES (0)");
      assertEquals(expected, List.of(client.run(jobs).get(1), client.run(words).get(1)));
      client.run("UPDATE account SET balance = 21 WHERE id = 2");
      assertReads(client, balance(2), "21", false);
      client.run("ROLLBACK");
    }
  }

  @Test
  void aRepeatableReadKeepsOneSnapshotWhereverItGoes() throws Exception {
    try (RawClient client = far();
        RawClient watcher = far()) {
      watcher.run("UPDATE account SET balance = 31 WHERE id = 3");
      client.run(REPEATABLE);
      assertReads(client, balance(2), "20", false);
      watcher.run("UPDATE account SET balance = 33 WHERE id = 3");
      assertReads(watcher, balance(3), "33", true);
      assertReads(client, MISS, "1", false);
      assertReads(client, balance(3), "31", false);
      assertReads(client, balance(3) + " AND random() < 2", "31", false);
      client.run("COMMIT");

      client.run(REPEATABLE);
      assertReads(client, balance(3), "33", false);
      client.run("COMMIT");
    }
  }
}
