package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/** The seals are held, so a read that the site answers after a write has passed it early. */
@SharesCluster
class EarlyChangesTest {
  private static final String CALM = "SELECT n FROM calm WHERE id = 1";

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            2,
            4,
            """
            CREATE TABLE job (id int PRIMARY KEY, queue int, state text, note text);
            CREATE INDEX ON job (queue);
            CREATE TABLE calm (id int PRIMARY KEY, n int);
            INSERT INTO calm VALUES (1, 1);
            CREATE TABLE memo (id int PRIMARY KEY, state text);
            INSERT INTO memo VALUES (1, 'read');
            CREATE TABLE bag (n int);
            ALTER TABLE bag REPLICA IDENTITY FULL;
            CREATE TABLE visit (day int, id int, n int, PRIMARY KEY (day, id)) PARTITION BY LIST (day);
            CREATE TABLE visit_1 PARTITION OF visit FOR VALUES IN (1);
            CREATE TABLE visit_2 PARTITION OF visit FOR VALUES IN (2);
            """);
    // Statistics are part of the catalog, so a chance ANALYZE would make reads wait.
    fronted.direct("ALTER SYSTEM SET autovacuum = off");
    fronted.direct("SELECT pg_reload_conf()");
  }

  @AfterAll
  static void stop() throws Exception {
    if (fronted != null) {
      fronted.close();
    }
  }

  /** The first write has home send early changes, and the next have it describe the tables. */
  @BeforeEach
  void reset() throws Exception {
    try (Session far = fronted.far()) {
      for (int round = 0; round < 3; round++) {
        far.write(
            """
            DELETE FROM job; DELETE FROM bag; DELETE FROM visit; UPDATE calm SET n = 1;
            INSERT INTO job VALUES (1, 1, 'new', ''), (2, 2, 'new', ''), (3, 3, 'new',
              (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 300) n));
            INSERT INTO bag VALUES (1);
            INSERT INTO visit VALUES (1, 1, 0), (1, 2, 0), (2, 3, 0)
            """);
        fronted.cluster().awaitLog("eu", fronted.position());
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          UPDATE job SET state = 'done' WHERE id = 1; state FROM job WHERE id = 1; state FROM job WHERE id = 2
          UPDATE job SET state = 'done' WHERE id = 1; state FROM job WHERE queue = 1; note FROM job WHERE id = 1
          UPDATE job SET queue = 9 WHERE id = 1; count(*) FROM job WHERE queue = 1; id FROM job WHERE queue = 2
          UPDATE job SET queue = 9 WHERE id = 1; count(*) FROM job WHERE queue = 9; id FROM job WHERE queue = 2
          UPDATE job SET id = 7 WHERE id = 1; count(*) FROM job WHERE id = 1; id FROM job WHERE id = 2
          UPDATE job SET id = 7 WHERE id = 1; id FROM job WHERE queue = 1; id FROM job WHERE id = 2
          UPDATE job SET queue = 9 WHERE id = 3; count(*) FROM job WHERE queue = 3; length(note) FROM job WHERE id = 3
          UPDATE job SET note = NULL WHERE id = 3; count(note) FROM job WHERE id = 3; state FROM job WHERE id = 3
          DELETE FROM job WHERE id = 1; count(*) FROM job WHERE queue = 1; id FROM job WHERE queue = 2
          INSERT INTO job VALUES (5, 2); count(*) FROM job WHERE queue > 1; id FROM job WHERE queue < 2
          INSERT INTO job SELECT n, 2 FROM generate_series(10, 999) n; count(*) FROM job WHERE queue = 2; n FROM calm WHERE id = 1
          INSERT INTO bag VALUES (2); count(*) FROM bag; id FROM job WHERE id = 1
          UPDATE visit SET day = 2 WHERE id = 1; count(*) FROM visit WHERE day = 1; n FROM visit WHERE day = 1 AND id = 2
          UPDATE visit SET n = 1 WHERE id = 3; n FROM visit WHERE day = 2; sum(n) FROM visit WHERE day = 1
          """)
  void aWriteHoldsUpOnlyTheReadsThatItTouches(String write, String touched, String untouched)
      throws Exception {
    fronted.awaitCached("SELECT " + touched);
    fronted.awaitCached("SELECT " + untouched);
    String before = fronted.direct("SELECT " + touched);
    try (Session writer = fronted.far();
        Session reader = fronted.far();
        Gate gate = fronted.gate().holdSeals()) {
      writer.write(write);
      gate.awaitEarlyChanges(writer.token());

      assertEquals(fronted.direct("SELECT " + untouched), writer.read("SELECT " + untouched));
      assertEquals("node", writer.source());
      assertEquals(writer.token(), writer.snapshot());
      reader.read("SELECT " + untouched);
      assertEquals("node", reader.source());

      String after = reader.read("SELECT " + touched);
      assertEquals(fronted.direct("SELECT " + touched), after);
      assertNotEquals(before, after);
    }
  }

  /** The site cannot run {@code to_tsvector}, so it keeps PostgreSQL's answers. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          UPDATE job SET state = 'done' WHERE id = 1; job WHERE id = 1; job WHERE id = 2
          UPDATE job SET queue = 9 WHERE id = 1; job WHERE queue = 1; job WHERE queue = 2
          UPDATE job SET queue = 2 WHERE id = 1; job WHERE queue = 2; job WHERE queue = 3
          DELETE FROM job WHERE id = 1; job; memo
          INSERT INTO job SELECT n, 2, 'new' FROM generate_series(10, 999) n; job WHERE queue = 2; memo
          """)
  void aWriteHoldsUpOnlyTheKeptAnswersThatItTouches(String write, String touched, String untouched)
      throws Exception {
    String words =
        "SELECT to_tsvector('simple', 'jobs ' || coalesce(string_agg(state, ' '), '')) FROM ";
    fronted.awaitCached(words + touched);
    fronted.awaitCached(words + untouched);
    String before = fronted.direct(words + touched);
    try (Session writer = fronted.far();
        Session reader = fronted.far();
        Gate gate = fronted.gate().holdSeals()) {
      writer.write(write);
      gate.awaitEarlyChanges(writer.token());

      assertEquals(fronted.direct(words + untouched), writer.read(words + untouched));
      assertEquals("node", writer.source());
      assertEquals(writer.token(), writer.snapshot());

      String after = reader.read(words + touched);
      assertEquals(fronted.direct(words + touched), after);
      assertNotEquals(before, after);
    }
  }

  @Test
  void aReadDoesNotPassAnothersCommitThatItsRolesWriteHasMet() throws Exception {
    String read = "SELECT count(*) FROM job WHERE queue = 1";
    fronted.awaitCached(read);
    try (Session writer = fronted.far();
        Session reader = fronted.far();
        Gate gate = fronted.gate().holdSeals()) {
      fronted.direct("UPDATE job SET queue = 8 WHERE id = 1");
      writer.write("UPDATE calm SET n = (SELECT queue FROM job WHERE id = 1)");
      gate.awaitEarlyChanges(writer.token());
      assertEquals("0", reader.read(read));
    }
  }

  @Test
  void aCarriedTokenIsPassedEarlyToo() throws Exception {
    fronted.awaitCached(CALM);
    try (Session reader = fronted.far();
        Gate gate = fronted.gate().holdSeals()) {
      fronted.direct("UPDATE job SET state = 'done' WHERE id = 1");
      long token = fronted.position();
      gate.awaitEarlyChanges(token);
      assertEquals("1", reader.withToken(token).read(CALM));
      assertEquals("node", reader.source());
      assertEquals(token, reader.snapshot());
    }
  }

  @Test
  void noReadPassesAChangeOfTheCatalog() throws Exception {
    fronted.awaitCached(CALM);
    try (Session far = fronted.far();
        Gate _ = fronted.gate().holdSeals()) {
      far.write("REVOKE SELECT ON calm FROM app; UPDATE job SET state = 'done' WHERE id = 1");
      assertEquals("42501", assertThrows(SQLException.class, () -> far.read(CALM)).getSQLState());
    } finally {
      fronted.direct("GRANT SELECT ON calm TO app");
    }
  }

  @Test
  void noKeptAnswerPassesAChangeOfTheCatalog() throws Exception {
    String read = "SELECT to_tsvector('simple', state) FROM memo";
    fronted.awaitCached(read);
    try (Session far = fronted.far();
        Gate _ = fronted.gate().holdSeals()) {
      far.write("REVOKE SELECT ON memo FROM app; UPDATE job SET state = 'done' WHERE id = 1");
      assertEquals("42501", assertThrows(SQLException.class, () -> far.read(read)).getSQLState());
    } finally {
      fronted.direct("GRANT SELECT ON memo TO app");
    }
  }

  @Test
  void noReadPassesAWriteToAPartitionThatTheStreamStillOmits() throws Exception {
    String read = "SELECT count(*) FROM visit WHERE day = 3";
    try (Session admin = fronted.admin();
        Statement maker = admin.jdbc().createStatement();
        Session far = fronted.far()) {
      // Its lock keeps home from publishing the partition.
      maker.execute(
          "SET ROLE app; CREATE TABLE visit_3 PARTITION OF visit FOR VALUES IN (3); COMMIT; BEGIN; LOCK visit_3 IN SHARE UPDATE EXCLUSIVE MODE");
      fronted.cluster().awaitLog("eu", fronted.position());
      far.write("UPDATE calm SET n = 1");
      try (Gate _ = fronted.gate().holdSeals()) {
        far.write("INSERT INTO visit VALUES (3, 4, 0)");
        assertEquals("1", far.read(read));
      }
      maker.execute("COMMIT; DROP TABLE visit_3");
    }
  }

  @Test
  void anAnswerFromSealedRowsIsLabelledWithTheEndOfTheSeal() throws Exception {
    fronted.awaitCached(CALM);
    try (Session far = fronted.far()) {
      long before = fronted.position();
      fronted.direct("UPDATE calm SET n = 2");
      Eventually.expect("the new value", () -> far.withToken(before).read(CALM).equals("2"));
      // A seal ends with a record, and tokens lie one beyond a record's end.
      assertTrue(far.snapshot() > before && far.snapshot() % Long.BYTES == 0, "" + far.snapshot());
    }
  }
}
