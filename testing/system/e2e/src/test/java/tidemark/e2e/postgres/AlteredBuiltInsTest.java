package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.testkit.KnownBug;

/** Sites have their own code for the built-in routines, which a superuser can change. */
@SharesCluster
class AlteredBuiltInsTest {
  private static final String SCHEMA =
      """
      CREATE TABLE word (id int PRIMARY KEY, w text, n numeric);
      INSERT INTO word VALUES (1, 'ab', 2.5);
      CREATE INDEX prefixes ON word (w text_pattern_ops);
      CREATE SCHEMA attic;
      """;

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 2, 8, SCHEMA);
    fronted.trustEveryone();
  }

  @AfterAll
  static void stop() throws IOException {
    if (fronted != null) {
      fronted.close();
    }
  }

  /**
   * Sites run some of these, and keep the answers of the others. The pool's own SQL needs none of
   * the functions.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          md5(w) | CREATE OR REPLACE FUNCTION pg_catalog.md5(text) RETURNS text RETURN 'x' | CREATE OR REPLACE FUNCTION pg_catalog.md5(text) RETURNS text LANGUAGE internal IMMUTABLE STRICT AS 'md5_text'
          to_hex(id) | CREATE OR REPLACE FUNCTION pg_catalog.to_hex(int) RETURNS text RETURN 'x' | CREATE OR REPLACE FUNCTION pg_catalog.to_hex(int) RETURNS text LANGUAGE internal IMMUTABLE STRICT AS 'to_hex32'
          upper(w) | ALTER FUNCTION upper(text) RENAME TO louder | ALTER FUNCTION louder RENAME TO upper
          initcap(w) | GRANT ALL ON FUNCTION initcap(text) TO app; ALTER FUNCTION initcap(text) RENAME TO title | ALTER FUNCTION title RENAME TO initcap
          reverse(w) | ALTER FUNCTION reverse(text) SET SCHEMA attic | ALTER FUNCTION attic.reverse SET SCHEMA pg_catalog
          n * n | ALTER OPERATOR * (numeric, numeric) SET SCHEMA attic | ALTER OPERATOR attic.* (numeric, numeric) SET SCHEMA pg_catalog
          num_nulls(w, NULL) | ALTER FUNCTION num_nulls STRICT | ALTER FUNCTION num_nulls CALLED ON NULL INPUT
          md5(w)::uuid | ALTER TYPE uuid RENAME TO guid | ALTER TYPE guid RENAME TO uuid
          """)
  void aChangeIsObeyedUntilItIsUndone(String value, String change, String undoing)
      throws Exception {
    String sql = "SELECT " + value + " FROM word";
    String blames =
        "SELECT count(*) > 0 FROM tidemark.queries WHERE strpos(query, '%s') > 0 AND why_not_local LIKE '%%altered a built-in%%'"
            .formatted(value);
    fronted.awaitLocal(sql);
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app");
        RawClient direct = new RawClient(fronted.server().port(), "app")) {
      List<String> before = direct.run(sql);
      fronted.direct(change);
      try {
        assertNotEquals(before, direct.run(sql));
        far.run(
            "SET tidemark.token = '" + fronted.direct("SELECT pg_current_wal_insert_lsn()") + "'");
        Eventually.expect(
            "the change to be blamed",
            () -> {
              assertEquals(direct.run(sql), far.run(sql));
              return RawClient.valuesIn(far.run(blames)).equals("t");
            });
      } finally {
        fronted.direct(undoing);
      }
    }
    fronted.awaitLocal(sql);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          indexdef FROM pg_indexes WHERE indexname = 'prefixes' | ALTER OPERATOR CLASS text_pattern_ops USING btree RENAME TO by_bytes
          convert_to(w, 'LATIN1') FROM word | ALTER CONVERSION utf8_to_iso_8859_1 SET SCHEMA attic
          """)
  void aKeptAnswerEndsWithWhatItRestsOn(String query, String change) throws Exception {
    String sql = "SELECT " + query;
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app");
        RawClient direct = new RawClient(fronted.server().port(), "app")) {
      List<String> before = direct.run(sql);
      Eventually.expect(
          "the answer to be kept",
          () ->
              far.run(sql).equals(before) && "node".equals(far.parameters.get("tidemark.source")));
      fronted.direct(change);
      assertNotEquals(before, direct.run(sql));
      // Longer than a read may be stale.
      Thread.sleep(2_500);
      assertEquals(direct.run(sql), far.run(sql));
    }
  }

  @Test
  void theUsualChangesLeaveReadsInTheSite() throws Exception {
    fronted.direct(
        """
        REVOKE EXECUTE ON FUNCTION pg_sleep, pg_sleep_for, shobj_description, txid_current, stddev(int) FROM PUBLIC;
        GRANT EXECUTE ON FUNCTION pg_stat_reset TO app;
        GRANT EXECUTE ON FUNCTION round(numeric) TO app;
        ALTER FUNCTION array_to_string(anyarray, text) IMMUTABLE;
        ALTER FUNCTION textlike LEAKPROOF;
        ALTER FUNCTION age(timestamp) COST 5;
        CREATE TABLE later (id int PRIMARY KEY);
        ALTER TABLE later OWNER TO app""");
    fronted.awaitLocal("SELECT count(*) FROM later, word WHERE w LIKE 'a%'");
  }

  @Test
  void aGrantOnAllBuiltInFunctionsLeavesReadsInTheSite(@TempDir Path dir) throws Exception {
    try (Fronted own = Fronted.start(dir, 2, 8, SCHEMA)) {
      own.direct(
          """
          GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA pg_catalog TO app;
          CREATE TABLE later (id int PRIMARY KEY);
          ALTER TABLE later OWNER TO app""");
      own.awaitLocal("SELECT count(*) FROM later");
    }
  }

  @Test
  void aPolicyThatIsEditedByHandIsObeyed() throws Exception {
    String sql = "SELECT count(*) FROM guarded";
    fronted.direct(
        """
        CREATE TABLE guarded (id int PRIMARY KEY); INSERT INTO guarded VALUES (1);
        ALTER TABLE guarded OWNER TO app, ENABLE ROW LEVEL SECURITY;
        CREATE ROLE web LOGIN; GRANT SELECT ON guarded TO web;
        CREATE POLICY every_row ON guarded USING (true)""");
    fronted.awaitLocal(sql);
    // Any other change, even an analysis, has home look at the whole catalog.
    for (int i = 0; i < 4; i++) {
      fronted.direct("UPDATE pg_policy SET polpermissive = NOT polpermissive");
      Thread.sleep(2_500);
      assertSameInNewSessions("web", sql, "the site has the old policy");
    }
  }

  @Test
  void whatAnOlderSessionReadsUnderTheOldPolicyIsNotKept() throws Exception {
    String sql = "SELECT count(*), regr_count(id, %s) FROM fenced GROUP BY CUBE (id)";
    fronted.direct(
        """
        CREATE TABLE fenced (id int PRIMARY KEY); INSERT INTO fenced VALUES (1);
        ALTER TABLE fenced OWNER TO app, ENABLE ROW LEVEL SECURITY;
        CREATE SEQUENCE ticket; CREATE ROLE guest LOGIN; GRANT ALL ON fenced, ticket TO guest;
        CREATE POLICY gate ON fenced USING (true)""");
    fronted.awaitLocal("SELECT id FROM fenced");
    try (RawClient older = new RawClient(fronted.port(Fronted.FAR), "guest")) {
      Eventually.expect("an answer to be kept", () -> isKept(older, sql.formatted(0)));
      older.run("SELECT nextval('ticket') FROM fenced");
      fronted.direct("UPDATE pg_policy SET polpermissive = false WHERE polname = 'gate'");
      try (RawClient newer = new RawClient(fronted.port(Fronted.FAR), "guest")) {
        Eventually.expect(
            "the site to have the new policy",
            () ->
                RawClient.valuesIn(newer.run("SELECT count(*) FROM fenced")).equals("0")
                    && !"postgres".equals(newer.parameters.get("tidemark.source"))
                    && isKept(newer, sql.formatted(1)));
      }
      for (int i = 0; i < 30; i++) {
        older.run(sql.formatted(2));
      }
      assertSameInNewSessions("guest", sql.formatted(2), "the old policy's rows were kept");
    }
  }

  private static boolean isKept(RawClient client, String sql) throws IOException {
    client.run(sql);
    return "node".equals(client.parameters.get("tidemark.source"));
  }

  @Test
  void disablingATriggerEndsNoSessionThatIsOlderThanItsRolesSettings() throws Exception {
    String sql = "SELECT 7 FROM word FOR SHARE";
    fronted.direct(
        """
        CREATE ROLE elder LOGIN; GRANT ALL ON word TO elder; CREATE TABLE aside (n int);
        CREATE TRIGGER calm BEFORE UPDATE ON aside FOR EACH ROW
          EXECUTE FUNCTION suppress_redundant_updates_trigger()""");
    try (RawClient older = new RawClient(fronted.port(Fronted.FAR), "elder")) {
      List<String> before = older.run(sql);
      for (String change :
          List.of("ALTER ROLE elder SET app.flag = on", "ALTER TABLE aside DISABLE TRIGGER calm")) {
        fronted.direct(change);
        // A login waits until home has seen the change.
        assertSameInNewSessions("elder", sql, change);
        assertEquals(before, older.run(sql));
      }
    }
  }

  @Test
  void anEditedPolicyIsObeyedByANewSessionsReadThatIsPassedThrough() throws Exception {
    String sql = "SELECT count(*), random() < 2 FROM locked";
    fronted.direct(
        """
        CREATE UNLOGGED TABLE locked AS SELECT 1; ALTER TABLE locked ENABLE ROW LEVEL SECURITY;
        CREATE ROLE clerk LOGIN; GRANT SELECT ON locked TO clerk;
        CREATE POLICY open ON locked USING (true)""");
    for (int i = 0; i < 8; i++) {
      fronted.direct(
          "UPDATE pg_policy SET polpermissive = NOT polpermissive WHERE polname = 'open'");
      assertSameInNewSessions("clerk", sql, "the pool has the old policy");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          silenced | UPDATE pg_trigger SET tgenabled = 'D' WHERE tgrelid = 'silenced'::regclass
          bared    | DELETE FROM pg_trigger WHERE tgrelid = 'bared'::regclass
          """)
  void anEditedTriggerIsObeyedByANewSessionsWrite(String table, String edit) throws Exception {
    assertAWriteObeys(table, edit);
  }

  @Test
  void anEditedCheckIsObeyedByANewSessionsWrite() throws Exception {
    assertAWriteObeys(
        "tightened",
        """
        UPDATE pg_constraint c SET conbin = other.conbin FROM pg_constraint other
        WHERE c.conname ~ '^tightened' AND other.conname ~ '^tightened' AND c.oid <> other.oid""");
  }

  @KnownBug(failsWith = "the pool has the old definition")
  void anEditedBoundOfAPartitionIsObeyedByANewSessionsWrite() throws Exception {
    fronted.direct(
        """
        DROP TABLE IF EXISTS split; CREATE TABLE split (n int) PARTITION BY LIST (n);
        CREATE TABLE split_1 PARTITION OF split FOR VALUES IN (1);
        CREATE TABLE split_2 PARTITION OF split FOR VALUES IN (2); GRANT ALL ON split TO app""");
    assertEachEditIsObeyed(
        "app",
        "INSERT INTO split VALUES (1) RETURNING tableoid",
        """
        UPDATE pg_class c SET relpartbound = other.relpartbound FROM pg_class other
        WHERE c.relname ~ '^split_' AND other.relname ~ '^split_' AND c.oid <> other.oid""");
  }

  private static void assertAWriteObeys(String table, String edit) throws Exception {
    fronted.direct(
        """
        CREATE UNLOGGED TABLE @ (n int CHECK (n > 0)); CREATE UNLOGGED TABLE @_twin (n int CHECK (n < 0));
        CREATE ROLE @ LOGIN; GRANT ALL ON @ TO @;
        CREATE FUNCTION @_twice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n = 2; RETURN NEW; END';
        CREATE TRIGGER twice BEFORE INSERT ON @ FOR EACH ROW EXECUTE FUNCTION @_twice()"""
            .replace("@", table));
    assertEachEditIsObeyed(table, "INSERT INTO %s VALUES (1) RETURNING n".formatted(table), edit);
  }

  private static void assertEachEditIsObeyed(String role, String sql, String edit)
      throws Exception {
    assertSameInNewSessions(role, sql, "they differ before the edit");
    // Any one write may happen to get a new connection.
    for (int i = 0; i < 20; i++) {
      fronted.direct(edit);
      assertSameInNewSessions(role, sql, "the pool has the old definition");
    }
  }

  private static void assertSameInNewSessions(String role, String sql, String message)
      throws Exception {
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), role);
        RawClient direct = new RawClient(fronted.server().port(), role)) {
      assertEquals(direct.run(sql), far.run(sql), message);
    }
  }

  @Test
  void aDomainThatIsNamedLikeAFunctionMakesItsCallACast() throws Exception {
    String sql = "SELECT length('12.345') FROM word";
    fronted.awaitLocal(sql);
    try (Session far = fronted.far()) {
      far.write("CREATE DOMAIN length AS numeric(8, 1)");
      Eventually.expect(
          "the site to have the domain",
          () -> !far.read("SELECT id FROM word").isEmpty() && !far.source().equals("postgres"));
      assertEquals("12.3", far.read(sql));
    } finally {
      fronted.direct("DROP DOMAIN IF EXISTS length");
    }
  }

  @Test
  void anAggregateThatIsEditedByHandIsObeyed() throws Exception {
    String sql = "SELECT sum(id) FROM word";
    String edit =
        "UPDATE pg_aggregate SET agginitval = %s WHERE aggfnoid = 'sum(int)'::regprocedure";
    // Home would see the edit if it had yet to read the routines for an earlier change.
    fronted.direct("CREATE TABLE newest (id int PRIMARY KEY); ALTER TABLE newest OWNER TO app");
    fronted.awaitLocal("SELECT count(*) FROM newest, word");
    fronted.direct(edit.formatted("'41'"));
    try (Session far = fronted.far()) {
      // Longer than a read may be stale.
      Thread.sleep(2_500);
      assertEquals("42", far.read(sql));
    } finally {
      fronted.direct(edit.formatted("NULL"));
    }
  }
}
