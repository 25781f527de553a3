package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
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
import tidemark.sql.footprint.SteadyFunctions;

/** The races and protocols of kept answers. {@link ProofTest} has which queries may have them. */
@SharesCluster
class KeptAnswersTest {
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, n int);
      INSERT INTO item VALUES (1, 1), (2, 2);
      CREATE TABLE job (id int PRIMARY KEY);
      CREATE TABLE other (id int PRIMARY KEY, n int) WITH (autovacuum_enabled = false);
      INSERT INTO other VALUES (1, 0);
      CREATE TABLE altered (id int PRIMARY KEY, n int);
      INSERT INTO altered VALUES (1, 1), (2, 2);
      CREATE VIEW of_altered AS SELECT id FROM altered WHERE id > 0;
      CREATE FUNCTION same(anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $1';
      CREATE DOMAIN code AS text;
      CREATE COLLATION sorted FROM "C";
      CREATE TEXT SEARCH CONFIGURATION words (COPY = simple);
      CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY LIST (id);
      CREATE TABLE part PARTITION OF parted FOR VALUES IN (1);
      CREATE TABLE parent (id int PRIMARY KEY) WITH (autovacuum_enabled = false);
      CREATE TABLE child () INHERITS (parent);
      DROP TABLE child;
      CREATE TABLE guarded (id int PRIMARY KEY);
      ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
      -- Neither of these is in the way of an answer.
      CREATE INDEX n ON item (n);
      CREATE TYPE unused AS RANGE (subtype = float8);
      """;

  private static final FramedMessage SYNC = FramedMessage.SYNC;
  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 2, 8, SCHEMA);
    fronted.trustEveryone();
    fronted.awaitLocal("SELECT count(*) FROM item, job, other, altered, parted, parent, guarded");
  }

  @AfterAll
  static void stop() throws IOException {
    if (fronted != null) {
      fronted.close();
    }
  }

  @Test
  void noSteadyFunctionIsVolatile() throws Exception {
    assertEquals(
        "0",
        fronted.direct(
            "SELECT count(*) FROM pg_proc WHERE provolatile = 'v' AND proname IN ('%s')"
                .formatted(String.join("', '", SteadyFunctions.NAMES))));
  }

  @Test
  void anAnswerOutlastsWritesToOtherTablesOnly() throws Exception {
    String sql = "SELECT same(n) FROM item WHERE id = 2";
    try (Session far = fronted.far()) {
      for (int n = 10; n < 15; n++) {
        far.read("UPDATE item SET n = " + n + " WHERE id = 2 RETURNING n");
        String written = "" + n;
        assertEquals(written, far.read(sql));
        fronted.awaitLocal(sql);
        String other = far.read("UPDATE other SET n = n + 1 RETURNING n");
        // Another query waits for the log, so that this one has no reason to leave the site.
        Eventually.expect(
            "the site to have the write",
            () -> far.read("SELECT n FROM other").equals(other) && far.source().equals("node"));
        assertEquals(written, far.read(sql + " /* whatever the comment */"));
        assertEquals("node", far.source());
      }
    }
  }

  /** The log may be late for one write, but a site that left for each could not pass a row. */
  @Test
  void anAnswerStaysInTheSiteRightAfterAWriteToAnotherTable() throws Exception {
    String sql = "SELECT same(id) FROM item WHERE id = 1";
    try (Session far = fronted.far()) {
      Eventually.expect(
          "five reads in a row to stay in the site",
          () -> {
            fronted.awaitLocal(sql);
            for (int round = 0; round < 5; round++) {
              far.read("UPDATE other SET n = n + 1 RETURNING n");
              assertEquals("1", far.read(sql));
              if (!far.source().equals("node")) {
                return false;
              }
            }
            return true;
          });
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          count(*) FROM pg_catalog.pg_namespace n WHERE n.nspname = 'late' | CREATE SCHEMA late
          count(*) FROM pg_type t WHERE t.typname = 'plain' | CREATE DOMAIN plain AS int
          count(*) FROM pg_tables WHERE tablename = 'loose' | CREATE UNLOGGED TABLE loose (a int)
          count(*) FROM pg_class WHERE relname = 'brief' | CREATE TEMP TABLE brief ()
          reltuples FROM pg_class WHERE oid = 'other'::regclass | ANALYZE other
          count(*) FROM pg_indexes WHERE tablename = 'other' | CREATE INDEX ON other (n)
          count(pg_get_constraintdef(oid)) FROM pg_constraint | ALTER TABLE other ADD CHECK (id > 0)
          max(c.column_default) FROM information_schema.columns c WHERE c.table_name = 'other' \
            | ALTER TABLE other ALTER n SET DEFAULT 5
          """)
  void anAnswerAboutTheCatalogIsKeptUntilThatChanges(String query, String change) throws Exception {
    String sql = "SELECT " + query;
    fronted.awaitLocal(sql);
    try (RawClient far = far();
        RawClient direct = direct()) {
      List<String> before = direct.run(sql);
      catchUp(far);
      assertEquals(before, far.run(sql));
      direct.run(change);
      catchUp(far);
      assertNotEquals(before, direct.run(sql));
      assertEquals(direct.run(sql), far.run(sql));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE job DROP IF EXISTS note, ADD note text",
        "DROP TABLE IF EXISTS passing; CREATE TABLE passing (id serial PRIMARY KEY, body text)",
        "TRUNCATE job",
        """
        DO $$BEGIN EXECUTE format('CREATE ROLE %I IN ROLE app', gen_random_uuid());
          DROP ROLE IF EXISTS leaving; END$$"""
      })
  void anAnswerOutlastsChangesOfOtherTablesAndRoles(String change) throws Exception {
    String sql = "SELECT same(n) FROM item WHERE id = 1";
    try (RawClient far = far();
        RawClient direct = direct()) {
      Eventually.expect(
          "an answer from before a migration",
          () -> {
            fronted.awaitLocal(sql);
            fronted.direct(change);
            catchUp(far);
            assertEquals(direct.run(sql), far.run(sql));
            return far.parameters.get("tidemark.source").equals("node");
          });
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          same(id), * FROM altered ORDER BY id | ALTER TABLE altered ADD more int DEFAULT 3
          same(n) FROM altered ORDER BY id | ALTER TABLE altered RENAME n TO m; ALTER TABLE altered ADD n int
          same(count(*)) FROM of_altered | CREATE OR REPLACE VIEW of_altered AS SELECT id FROM altered WHERE id > 1
          same(max(id)) FROM of_altered | REVOKE SELECT ON altered FROM app
          """)
  void anAnswerEndsWithAMigrationOfWhatItReads(String query, String change) throws Exception {
    try {
      anAnswerAboutTheCatalogIsKeptUntilThatChanges(query, change);
    } finally {
      try (RawClient direct = direct()) {
        direct.run("GRANT SELECT ON altered TO app");
      }
    }
  }

  @Test
  void anAnswerEndsWithItsTableOrItsRole() throws Exception {
    String sql = "SELECT same(count(*)) FROM twice";
    String make = "CREATE TABLE twice (id int PRIMARY KEY); INSERT INTO twice VALUES ";
    try (RawClient direct = direct();
        RawClient far = far()) {
      for (String change :
          List.of(make + "(1)", "DROP TABLE twice; " + make + "(1), (2)", "TRUNCATE twice")) {
        direct.run(change);
        catchUp(far);
        fronted.awaitLocal("SELECT count(*) FROM twice");
        fronted.awaitLocal(sql);
        assertEquals(direct.run(sql), far.run(sql), change);
      }
      for (String rights : List.of("IN ROLE app", "")) {
        fronted.direct("CREATE ROLE reused LOGIN " + rights);
        try (RawClient farAsIt = new RawClient(fronted.port(Fronted.FAR), "reused");
            RawClient directAsIt = new RawClient(fronted.server().port(), "reused")) {
          catchUp(farAsIt);
          for (int i = 0; i < 3; i++) {
            assertEquals(directAsIt.run(sql), farAsIt.run(sql), rights);
          }
          fronted.direct("DROP ROLE reused");
          catchUp(far);
        }
      }
    }
  }

  /** A row that comes and goes within one seal is in no state of the mirror. */
  @Test
  void aPassingRowIsNotKept() throws Exception {
    for (int round = 0; round < 10; round++) {
      String sql =
          "SELECT same(count(*)), (SELECT count(*) FROM generate_series(%d, 200000)) FROM job"
              .formatted(round);
      try (RawClient far = far();
          RawClient direct = direct()) {
        List<String> empty = direct.run(sql);
        direct.run("INSERT INTO job VALUES (1)");
        // The query is slow, since its end would bring about a seal.
        far.send(RawClient.query(sql));
        Thread.sleep(2 + round);
        direct.run("DELETE FROM job");
        far.until("Z");
        catchUp(far);
        assertEquals(empty, far.run(sql));
      }
    }
  }

  /** What is made and dropped within one seal is in no snapshot of the catalog. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          same(7) | CREATE FUNCTION same(int) RETURNS int RETURN 0 | DROP FUNCTION same(int)
          same(count(*)) FROM item | CREATE VIEW front.item AS SELECT | DROP VIEW front.item
          same(count(*)) FROM other | CREATE SCHEMA app CREATE TABLE other () | DROP SCHEMA app CASCADE
          same('07'::code::text) | CREATE DOMAIN front.code AS int | DROP DOMAIN front.code
          same('a' < 'B' COLLATE sorted) | CREATE COLLATION front.sorted FROM "en-x-icu" \
            | DROP COLLATION front.sorted
          same('a' COLLATE brief) | CREATE COLLATION brief FROM "C" | DROP COLLATION brief
          same('a' COLLATE public.brief) | CREATE COLLATION brief FROM "C" | DROP COLLATION brief
          length(brief 'a') | CREATE DOMAIN brief AS text | DROP DOMAIN brief
          to_tsvector('words', 'cats') | CREATE TEXT SEARCH CONFIGURATION front.words (COPY = english) \
            | DROP TEXT SEARCH CONFIGURATION front.words
          """)
  void aNameThatIsHiddenForAMomentIsNotKept(String query, String hide, String uncover)
      throws Exception {
    String path =
        "SET search_path = %s, public".formatted(hide.contains("front") ? "front" : "app");
    try (RawClient far = far();
        RawClient direct = direct()) {
      direct.run("CREATE SCHEMA IF NOT EXISTS front");
      far.run(path);
      for (int round = 0; round < 10; round++) {
        // The query is slow, since its end would bring about a seal.
        String sql =
            "SELECT (SELECT count(*) FROM generate_series(%d, 200000)), %s".formatted(round, query);
        List<String> lasting = direct.run(sql);
        catchUp(far);
        direct.run(hide);
        far.send(RawClient.query(sql));
        Thread.sleep(3 + round);
        direct.run(uncover);
        far.until("Z");
        catchUp(far);
        assertEquals(lasting, far.run(sql));
      }
    }
  }

  /** Home cannot tell these from the same in two transactions, with a query in between. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          parted | CREATE TABLE brief PARTITION OF parted DEFAULT; DROP TABLE brief
          parent | CREATE TABLE brief () INHERITS (parent); DROP TABLE brief
          guarded | CREATE POLICY brief ON guarded USING (true); DROP POLICY brief ON guarded
          item | GRANT pg_read_all_data TO app; REVOKE pg_read_all_data FROM app
          item | ALTER ROLE app BYPASSRLS; ALTER ROLE app NOBYPASSRLS
          """)
  void anAnswerEndsWithWhatCameAndWent(String table, String change) throws Exception {
    String sql = "SELECT same(count(*)) FROM " + table;
    try (RawClient far = far()) {
      Eventually.expect(
          "a kept answer",
          () -> {
            catchUp(far);
            far.run(sql);
            return far.parameters.get("tidemark.source").equals("node");
          });
      fronted.direct(change);
      catchUp(far);
      far.run(sql);
      assertEquals("postgres", far.parameters.get("tidemark.source"));
    }
  }

  @Test
  void aPassingDefinitionIsNotKept() throws Exception {
    String define = "CREATE OR REPLACE FUNCTION chosen() RETURNS int LANGUAGE sql AS 'SELECT %d'";
    try (RawClient far = far();
        RawClient direct = direct()) {
      direct.run(define.formatted(1));
      catchUp(far);
      for (int round = 0; round < 10; round++) {
        String sql = "SELECT chosen(), " + round;
        List<String> lasting = direct.run(sql);
        direct.run(define.formatted(2));
        far.run(sql);
        direct.run(define.formatted(1));
        catchUp(far);
        assertEquals(lasting, far.run(sql));
      }
    }
  }

  @Test
  void whatATransactionHasDoneIsNotKept() throws Exception {
    String sql = "SELECT same(n), same('2020-01-01 00:00+00'::timestamptz) FROM item WHERE id = 1";
    try (RawClient far = far();
        RawClient direct = direct()) {
      for (String change : List.of("UPDATE item SET n = -1", "SET LOCAL TimeZone = 'Asia/Tokyo'")) {
        direct.run("UPDATE item SET n = 1 WHERE id = 1");
        catchUp(far);
        far.run("BEGIN");
        far.run(change);
        assertNotEquals(direct.run(sql).get(1), far.run(sql).get(1));
        far.run("ROLLBACK");
        assertEquals(direct.run(sql), far.run(sql));
      }
    }
  }

  @Test
  void aReadingTransactionIsLocalTheSecondTime() throws Exception {
    try (Session far = fronted.far()) {
      far.jdbc().setAutoCommit(false);
      Eventually.expect(
          "a transaction in the site",
          () -> {
            far.read("SELECT same(1) FROM job");
            assertEquals("7", far.read("SELECT same(7) FROM item WHERE id = 1"));
            boolean isLocal = far.source().equals("node");
            far.jdbc().commit();
            return isLocal;
          });
    }
  }

  /** PostgreSQL lets a routine's plan go on naming what a newer object hides, for that session. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          by_call | by_call | rate() | FUNCTION %s.rate() RETURNS int STABLE LANGUAGE sql AS $$ SELECT %d $$
          by_view | by_view | n FROM rates | VIEW %s.rates AS SELECT %d AS n
          by_sign | ^^^ | n FROM fees | VIEW %s.fees AS SELECT %d AS n
          """)
  void aRoutinesOutdatedPlanGivesNoAnswerToOthers(
      String routine, String call, String query, String object) throws Exception {
    String path = "SET search_path = ahead, public";
    try (RawClient early = far();
        RawClient late = far();
        RawClient direct = direct()) {
      direct.run("CREATE SCHEMA IF NOT EXISTS ahead; CREATE " + object.formatted("public", 1));
      direct.run(
          """
          CREATE FUNCTION %s(int) RETURNS int STABLE LANGUAGE plpgsql
          AS 'BEGIN RETURN (SELECT %s); END'
          """
              .formatted(routine, query));
      if (!call.equals(routine)) {
        direct.run("CREATE OPERATOR %s (RIGHTARG = int, FUNCTION = %s)".formatted(call, routine));
      }
      for (RawClient client : List.of(early, late, direct)) {
        client.run(path);
      }
      Eventually.expect(
          "an answer of the routine to be kept",
          () -> {
            early.run("SELECT %s(0)".formatted(call));
            return early.parameters.get("tidemark.source").equals("node");
          });
      direct.run("CREATE " + object.formatted("ahead", 2));
      // The gateway is to hear of it between two transactions, by the look that it takes each
      // second.
      Thread.sleep(1_500);
      for (int round = 1; round < 5; round++) {
        String sql = "SELECT %s(%d)".formatted(call, round);
        catchUp(early);
        early.run(sql);
      }
      for (int round = 1; round < 5; round++) {
        String sql = "SELECT %s(%d)".formatted(call, round);
        catchUp(late);
        assertEquals(direct.run(sql), late.run(sql));
      }
    } finally {
      fronted.direct("DROP FUNCTION IF EXISTS %s CASCADE".formatted(routine));
    }
  }

  /** PostgreSQL reads the string once, as it parses. */
  @Test
  void aStatementFromOtherSettingsSpoilsNothing() throws Exception {
    String sql = "SELECT same('2020-01-01'::timestamptz)";
    String zone = "SET TimeZone = 'Asia/Tokyo'";
    FramedMessage[] run = {RawClient.bind("", "s"), RawClient.execute("", 0), SYNC};
    try (RawClient early = far();
        RawClient late = far();
        RawClient direct = direct()) {
      early.run("LISTEN pinned");
      early.exchange(RawClient.parse("s", sql), SYNC);
      early.run(zone);
      early.exchange(run);
      for (RawClient client : List.of(late, direct)) {
        client.run(zone);
        client.exchange(RawClient.parse("s", sql), SYNC);
      }
      assertEquals(direct.exchange(run), late.exchange(run));
    }
  }

  @Test
  void preparingManyStatementsAtOnceNeedsOneTripForAllSessions() throws Exception {
    FramedMessage passed = RawClient.parse("w", "SELECT n + $1, random() FROM other WHERE false");
    FramedMessage[] good = {
      RawClient.parse("b", "BEGIN"),
      passed,
      FramedMessage.about('D', 'S', "w"),
      RawClient.parse("r", "SELECT id FROM item WHERE id = $1"),
      RawClient.parse("d", "SELECT random() FROM other"),
      SYNC
    };
    FramedMessage[] use = {RawClient.bind("", "w", "1"), RawClient.execute("", 0), SYNC};
    FramedMessage[] bad = {
      RawClient.parse("first", "SELECT 0, random() FROM other"),
      RawClient.parse("second", "SELECT nothing, random() FROM other"),
      RawClient.parse("third", "SELECT 1, random() FROM other"),
      SYNC
    };
    Eventually.expect(
        "a new session to need no PostgreSQL",
        () -> {
          try (RawClient far = far();
              RawClient direct = direct()) {
            double before = fronted.cluster().metric("db-1", "tidemark_pool_loans_total");
            assertEquals(direct.exchange(good), far.exchange(good));
            boolean isLocal =
                fronted.cluster().metric("db-1", "tidemark_pool_loans_total") == before;
            for (FramedMessage[] group : List.of(use, good, bad, bad)) {
              assertEquals(direct.exchange(group), far.exchange(group));
            }
            return isLocal;
          }
        });
  }

  @Test
  void writesAmongThemArePreparedAsInPostgres() throws Exception {
    FramedMessage[] good = {
      RawClient.parse("b", "BEGIN"),
      RawClient.parse("w", "UPDATE other SET n = n + $1 WHERE false"),
      FramedMessage.about('D', 'S', "w"),
      RawClient.parse("r", "SELECT id FROM item WHERE id = $1"),
      RawClient.parse("d", "DELETE FROM other WHERE false RETURNING n"),
      SYNC
    };
    FramedMessage[] use = {RawClient.bind("", "w", "1"), RawClient.execute("", 0), SYNC};
    FramedMessage[] bad = {
      RawClient.parse("first", "UPDATE other SET n = 0 WHERE false"),
      RawClient.parse("second", "UPDATE other SET nothing = 0"),
      RawClient.parse("third", "UPDATE other SET n = 1 WHERE false"),
      SYNC
    };
    for (int session = 0; session < 3; session++) {
      try (RawClient far = far();
          RawClient direct = direct()) {
        for (FramedMessage[] group : List.of(good, use, good, bad, bad)) {
          assertEquals(direct.exchange(group), far.exchange(group));
        }
      }
    }
  }

  @Test
  void preparingApartIsLocalToo() throws Exception {
    List<FramedMessage[]> steps =
        List.of(
            new FramedMessage[] {
              RawClient.parse("s", "SELECT same(id) FROM item WHERE id <= $1 ORDER BY 1"),
              FramedMessage.about('D', 'S', "s"),
              SYNC
            },
            new FramedMessage[] {RawClient.bind("", "s", "2"), RawClient.execute("", 0), SYNC});
    FramedMessage[] inParts = {
      RawClient.bind("", "s", "2"),
      RawClient.execute("", 1),
      RawClient.execute("", 1),
      RawClient.execute("", 1),
      SYNC
    };
    String passed = "tidemark_passed_through_total{kind=\"read\"}";
    Eventually.expect(
        "a new session to need no PostgreSQL",
        () -> {
          try (RawClient far = far();
              RawClient direct = direct()) {
            String token = far.parameters.get("tidemark.token");
            double before = fronted.cluster().metric(Fronted.FAR, passed);
            for (FramedMessage[] step : steps) {
              assertEquals(direct.exchange(step), far.exchange(step));
            }
            boolean isLocal = fronted.cluster().metric(Fronted.FAR, passed) == before;
            assertNotEquals(token, far.parameters.get("tidemark.token"));
            assertEquals(direct.exchange(inParts), far.exchange(inParts));
            return isLocal;
          }
        });
  }

  @Test
  void noReadIsBehindItsTokenUnderWrites() throws Exception {
    String sql = "SELECT same(n) FROM other";
    AtomicBoolean isOver = new AtomicBoolean();
    AtomicBoolean wasKept = new AtomicBoolean();
    FutureTask<Integer> reader = inBackground(() -> readRising(sql, isOver, wasKept));
    try (RawClient direct = direct();
        Session far = fronted.far();
        Session admin = fronted.admin()) {
      for (int i = 0; i < 60; i++) {
        String written = admin.read("UPDATE other SET n = n + 1 RETURNING n");
        String position = admin.read("SELECT pg_current_wal_insert_lsn()");
        assertEquals(written, far.read("/* tidemark.token=" + position + " */ " + sql));
        direct.run("SELECT pg_sleep(%s)".formatted(i % 4 * 0.02));
      }
      Eventually.expect("a kept answer for the reader", () -> wasKept.get() || reader.isDone());
    } finally {
      isOver.set(true);
    }
    assertTrue(reader.get() > 0);
  }

  /** A crash can take back a commit that an answer has shown, and that the log never will. */
  @Test
  void noAnswerOutlastsACrash() throws Exception {
    String sql = "SELECT same(count(*)) FROM job";
    fronted.awaitLocal(sql);
    fronted.server().crash();
    fronted.server().resume();
    Eventually.expect("the log to go on", KeptAnswersTest::isCaughtUp);
    try (RawClient far = far()) {
      catchUp(far);
      far.run(sql);
      assertEquals("postgres", far.parameters.get("tidemark.source"));
    }
  }

  private static boolean isCaughtUp() throws Exception {
    try (RawClient far = far()) {
      catchUp(far);
      return !far.parameters.get("tidemark.source").equals("postgres");
    } catch (IOException _) {
      return false;
    }
  }

  @Test
  void aQueryThatIsNeitherRunNorKeptGivesBothReasons() throws Exception {
    try (Session far = fronted.far()) {
      far.read("SELECT same(pg_backend_pid()) FROM item");
      Eventually.expect(
          "its reason",
          () ->
              far.read("SELECT why_not_local FROM tidemark.queries")
                  .contains("no answer is kept, as it calls pg_backend_pid"));
    }
  }

  private static int readRising(String sql, AtomicBoolean isOver, AtomicBoolean wasKept)
      throws SQLException {
    int kept = 0;
    try (Session far = fronted.far()) {
      for (int last = 0; !isOver.get(); kept += far.source().equals("node") ? 1 : 0) {
        int next = Integer.parseInt(far.read(sql));
        assertTrue(next >= last, next + " after " + last);
        last = next;
        wasKept.set(kept > 0);
      }
    }
    return kept;
  }

  private static <T> FutureTask<T> inBackground(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  private static void catchUp(RawClient far) throws Exception {
    far.run("SET tidemark.token = '" + fronted.direct("SELECT pg_current_wal_insert_lsn()") + "'");
    far.run("SELECT id FROM job");
  }

  private static RawClient far() throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), "app");
  }

  private static RawClient direct() throws IOException {
    return new RawClient(fronted.server().port(), "app");
  }
}
