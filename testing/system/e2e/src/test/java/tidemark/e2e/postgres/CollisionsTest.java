package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.Groups.ask;
import static tidemark.e2e.postgres.Groups.last;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
import tidemark.passthrough.wire.FramedMessage;

/**
 * A role's other connections see the row that a write has run into, or that any reply tells of. The
 * log is held up meanwhile, so only the shared token keeps the site from missing that row.
 */
@SharesCluster
class CollisionsTest {
  private static final String BY_KEY = "SELECT count(*) FROM person WHERE id = #";
  private static final String INSERT = "INSERT INTO person VALUES (#, 'x#', 0)";
  private static final String CATCHING =
      "$$BEGIN " + INSERT + "; EXCEPTION WHEN unique_violation THEN END$$";

  private static Fronted fronted;

  /** Of the one row that each test adds behind the site's back. It stands for each #. */
  private static int key;

  private RawClient writer;
  private RawClient reader;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            20,
            4,
            """
            CREATE TABLE person (id int PRIMARY KEY, name text, team int, badge int UNIQUE);
            CREATE UNIQUE INDEX ON person (lower(name));
            CREATE INDEX ON person (team);
            INSERT INTO person VALUES (0, 'first', 0, 0);
            CREATE TABLE pet (id int PRIMARY KEY, owner int REFERENCES person);
            CREATE TABLE leash (id int PRIMARY KEY, owner int REFERENCES person INITIALLY DEFERRED)
              PARTITION BY HASH (id);
            CREATE TABLE leash_0 PARTITION OF leash FOR VALUES WITH (MODULUS 1, REMAINDER 0);
            CREATE VIEW people AS SELECT * FROM person;
            CREATE TABLE guarded (id int PRIMARY KEY);
            ALTER TABLE guarded ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
            CREATE POLICY guard ON guarded USING (id NOT IN (SELECT id FROM person));
            CREATE TABLE watched (id int PRIMARY KEY);
            CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
              ASSERT NOT EXISTS (SELECT FROM person WHERE id = NEW.id); RETURN NEW;
            END $$;
            CREATE TRIGGER refuse BEFORE INSERT ON watched FOR EACH ROW EXECUTE FUNCTION refuse();
            CREATE TABLE calm (id int PRIMARY KEY);
            DO $$ BEGIN FOR n IN 1..40 LOOP EXECUTE 'CREATE SCHEMA s' || n; END LOOP; END $$;
            CREATE TABLE visit (id int PRIMARY KEY);
            CREATE FUNCTION enrol() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
              INSERT INTO person VALUES (NEW.id) ON CONFLICT DO NOTHING; RETURN NEW;
            END $$;
            CREATE TRIGGER enrol BEFORE INSERT ON visit FOR EACH ROW EXECUTE FUNCTION enrol();
            CREATE FUNCTION attempt(int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
              INSERT INTO person VALUES ($1); RETURN true;
              EXCEPTION WHEN unique_violation THEN RETURN false;
            END $$;
            CREATE FUNCTION claim(int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
              UPDATE person SET badge = $1 WHERE id = 0; RETURN true;
              EXCEPTION WHEN unique_violation THEN RETURN false;
            END $$;
            CREATE FUNCTION adopt(int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
              INSERT INTO pet VALUES ($1, $1); RETURN true;
              EXCEPTION WHEN foreign_key_violation THEN RETURN false;
            END $$;
            """);
    fronted.direct("CREATE ROLE reports LOGIN IN ROLE app");
    fronted.trustEveryone();
  }

  @BeforeEach
  void connect() throws Exception {
    key++;
    writer = new RawClient(fronted.port(Fronted.FAR), "app");
    reader = new RawClient(fronted.port(Fronted.FAR), "app");
    catchUp();
  }

  /** Leaves the site with every write so far, and with the rows that the tests read. */
  private void catchUp() throws Exception {
    fronted.cluster().fault("heal");
    last(reader, "SELECT random()");
    for (String sql :
        List.of(
            BY_KEY, "SELECT count(*) FROM person WHERE team = #", "SELECT count(*) FROM calm")) {
      Eventually.expect("the site to answer " + sql, () -> isAnsweredAtOnce(sql));
    }
  }

  @AfterEach
  void disconnect() throws IOException {
    last(writer, "ROLLBACK");
    writer.close();
    reader.close();
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static String filled(String sql) {
    return sql.replace("#", Integer.toString(key));
  }

  private boolean isAnsweredAtOnce(String read) throws IOException {
    last(reader, filled(read));
    return "node".equals(reader.parameters.get("tidemark.source"));
  }

  private static void stallAnd(String write) throws Exception {
    fronted.gate().holdLog();
    fronted.direct(filled(write));
  }

  private static void stallAndInsert() throws Exception {
    stallAnd("INSERT INTO person VALUES (#, 'p#', #, #)");
  }

  /** Sends each part between bars as a group. PostgreSQL may fail one, but the site may not. */
  private void write(String groups, boolean isSimple) throws IOException {
    for (String sql : filled(groups).split("\\|", -1)) {
      String answer = ask(writer, isSimple, sql).getLast();
      assertFalse(answer.equals("53000"), sql);
      assertFalse(answer.equals("40001") && !groups.contains("REPEATABLE READ"), sql);
    }
  }

  /** A site that would answer without the log has mostly done so before that resumes. */
  private String readAsTheLogResumes(String read) throws Exception {
    Groups.send(reader, true, filled(read));
    Thread.sleep(100);
    fronted.cluster().fault("heal");
    return Groups.answers(reader).getLast();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN | " + INSERT + " ON CONFLICT DO NOTHING",
        "BEGIN | " + INSERT + " ON CONFLICT (id) DO NOTHING RETURNING id",
        "BEGIN | INSERT INTO person VALUES (#000), (#) ON CONFLICT DO NOTHING",
        "BEGIN | " + INSERT + " ON CONFLICT (id) DO UPDATE SET name = 'y#'",
        "BEGIN | SAVEPOINT s | " + INSERT + " | ROLLBACK TO s",
        "BEGIN | SAVEPOINT s | " + INSERT + " ON CONFLICT DO NOTHING | ROLLBACK TO s",
        "BEGIN | INSERT INTO person SELECT # WHERE NOT EXISTS (SELECT FROM person WHERE id = #)",
        "BEGIN | WITH w AS ("
            + INSERT
            + " ON CONFLICT DO NOTHING RETURNING 1) SELECT count(*) FROM w",
        "BEGIN | MERGE INTO person USING (VALUES (#)) v (n) ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n)",
        "BEGIN | SELECT attempt(#)",
        "BEGIN | SELECT claim(#)",
        "BEGIN | INSERT INTO visit VALUES (#)",
        "BEGIN | DO " + CATCHING,
        "BEGIN | DECLARE c CURSOR FOR SELECT attempt(#) | SELECT random() | FETCH c",
        "BEGIN | PREPARE p AS SELECT attempt(#) | EXECUTE p",
        "BEGIN | CREATE FUNCTION pg_temp.f() RETURNS void LANGUAGE plpgsql AS "
            + CATCHING
            + " | SELECT pg_temp.f()",
        "BEGIN ISOLATION LEVEL REPEATABLE READ | " + INSERT + " ON CONFLICT DO NOTHING"
      })
  void aCollisionInAnOpenTransactionIsSeen(String groups) throws Exception {
    stallAndInsert();
    write(groups, key % 2 == 0);
    assertEquals("1", readAsTheLogResumes(BY_KEY));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          INSERT INTO person VALUES (#000, 'P#', 0) ON CONFLICT DO NOTHING; id = #
          INSERT INTO person VALUES (#, 'x#', 0) ON CONFLICT (id) DO NOTHING; team = #
          INSERT INTO person VALUES (#000, 'x#', 0, #) ON CONFLICT (badge) DO UPDATE SET name = 'y#'; id = #
          BEGIN | INSERT INTO person VALUES (#000, 'x#', 0, #) ON CONFLICT DO NOTHING | ROLLBACK; id = #
          """)
  void aCollidingRowThatDiffersFromTheOneInsertedIsSeen(String groups, String condition)
      throws Exception {
    stallAndInsert();
    write(groups, true);
    assertEquals("1", readAsTheLogResumes("SELECT count(*) FROM person WHERE " + condition));
  }

  @Test
  void aCollisionInAPipelineThatHasNotEndedIsSeen() throws Exception {
    stallAndInsert();
    String insert = filled(INSERT + " ON CONFLICT DO NOTHING");
    writer.send(parse("", insert), bind("", ""), execute("", 0), FramedMessage.FLUSH);
    writer.until("C");
    assertEquals("1", readAsTheLogResumes(BY_KEY));
    ask(writer, false);
  }

  @Test
  void aCollisionThatAFunctionMeetsJustAfterItWasMadeIsSeen() throws Exception {
    write("BEGIN | SELECT random()", true);
    stallAndInsert();
    fronted.direct(filled("CREATE FUNCTION f#() RETURNS void LANGUAGE plpgsql AS " + CATCHING));
    write("SELECT f#()", true);
    assertEquals("1", readAsTheLogResumes(BY_KEY));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO person VALUES (#000, 'P#')",
        "INSERT INTO guarded VALUES (#)",
        "INSERT INTO watched VALUES (#)",
        "INSERT INTO calm SELECT 1 / (count(*) - 1) FROM people WHERE id = #",
        "INSERT INTO people VALUES (#)"
      })
  void aCollisionThatAnErrorTellsOfByAnyWayIsSeen(String write) throws Exception {
    stallAndInsert();
    assertTrue(last(writer, filled(write)).matches("\\w{5}"));
    assertEquals("1", readAsTheLogResumes(BY_KEY));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          pet; DELETE FROM person WHERE id = #
          leash; BEGIN | DELETE FROM person WHERE id = # | SELECT random() | COMMIT
          """)
  void aChildThatKeptItsParentIsSeen(String child, String groups) throws Exception {
    String read = "SELECT count(*) FROM " + child + " WHERE id = #";
    fronted.direct(filled(INSERT));
    catchUp();
    Eventually.expect("the site to answer " + read, () -> isAnsweredAtOnce(read));
    stallAnd("INSERT INTO " + child + " VALUES (#, #)");
    write(groups, true);
    assertEquals("1", readAsTheLogResumes(read));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT adopt(#)", "BEGIN | SELECT adopt(#)", "INSERT INTO pet VALUES (#, #)"})
  void aParentThatWasFoundMissingIsGone(String groups) throws Exception {
    fronted.direct(filled(INSERT));
    catchUp();
    stallAnd("DELETE FROM person WHERE id = #");
    write(groups, true);
    assertEquals("0", readAsTheLogResumes(BY_KEY));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          UPDATE person SET name = 'y#' WHERE id = #; person WHERE team = # AND name = 'y#'
          INSERT INTO pet VALUES (#, #); person p JOIN pet ON pet.id = p.id WHERE team = #
          UPDATE person SET name = 'y#' WHERE team = # RETURNING id; calm WHERE id = #
          DELETE FROM person WHERE id = #; calm WHERE id = #
          INSERT INTO person VALUES (#); calm WHERE id = #
          SELECT random() FROM person WHERE id = #; calm WHERE id = #
          BEGIN | UPDATE person SET name = 'y#' WHERE id = #; calm WHERE id = #
          BEGIN | SELECT attempt(#); calm WHERE id = #
          BEGIN | SELECT id FROM person WHERE id = 0 FOR UPDATE; calm WHERE id = #
          BEGIN | SELECT pg_advisory_xact_lock(1); calm WHERE id = #
          BEGIN | LOCK pet; calm WHERE id = #
          BEGIN ISOLATION LEVEL REPEATABLE READ | DELETE FROM person WHERE id = #; calm WHERE id = #
          """)
  void allThatWasCommittedBeforeAnyOtherReplyIsSeen(String groups, String rows) throws Exception {
    String read = "SELECT count(*) FROM " + rows;
    Eventually.expect("the site to answer " + read, () -> isAnsweredAtOnce(read));
    stallAnd("INSERT INTO person VALUES (#, 'p#', #, #); INSERT INTO calm VALUES (#)");
    write(groups, key % 2 == 0);
    assertEquals("1", readAsTheLogResumes(read));
  }

  /** It tries again, since on a slow machine the bound on staleness can end the stall's use. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          BEGIN | INSERT INTO person VALUES (#000) RETURNING id; person WHERE id = #
          BEGIN | UPDATE person SET team = 1 WHERE id = 0 | SELECT random(); person WHERE id = #
          BEGIN | INSERT INTO person VALUES (#000) ON CONFLICT DO NOTHING; person WHERE id = #
          BEGIN | INSERT INTO person VALUES (0) ON CONFLICT (id) DO NOTHING; person WHERE team = #
          BEGIN | SELECT attempt(#); calm WHERE id = #
          INSERT INTO person VALUES (#); calm WHERE id = #
          BEGIN | INSERT INTO pet VALUES (#, -1) | ROLLBACK; calm WHERE id = #
          INSERT INTO calm VALUES (1 / 0); person WHERE id = #
          UPDATE person SET team = 0 WHERE id = 0; person WHERE id = #
          ALTER TABLE visit DROP IF EXISTS note, ADD note text; person WHERE id = #
          """)
  void anotherRolesReadsDoNotWait(String groups, String rows) throws Exception {
    String read = "SELECT count(*) FROM " + rows;
    try (RawClient other = new RawClient(fronted.port(Fronted.FAR), "reports")) {
      Eventually.expect(
          "an answer from before the write",
          () -> {
            last(writer, "ROLLBACK");
            key++;
            catchUp();
            last(other, filled(read));
            stallAndInsert();
            write(groups, true);
            return last(other, filled(read)).equals("0")
                && "node".equals(other.parameters.get("tidemark.source"));
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteIsFoundWhereAnotherHasJustMovedItsRow(boolean isOwnTransaction) throws Exception {
    String read = "SELECT count(*) FROM person WHERE team = # AND name = 'y#'";
    fronted.direct(filled(INSERT));
    catchUp();
    Eventually.expect("the site to answer " + read, () -> isAnsweredAtOnce(read));
    stallAnd("UPDATE person SET team = # WHERE id = #");
    if (isOwnTransaction) {
      last(reader, "BEGIN");
    }
    assertEquals(
        "UPDATE 1",
        last(
            isOwnTransaction ? reader : writer,
            filled("UPDATE person SET name = 'y#' WHERE id = #")));
    assertEquals("1", readAsTheLogResumes(read));
  }

  @Test
  void aTransactionThatHasWrittenReadsOtherRowsInTheSiteAmongManySchemas() throws Exception {
    Eventually.expect(
        "the site to answer after a write",
        () -> {
          last(reader, "BEGIN");
          last(reader, "UPDATE person SET team = 0 WHERE id = 0");
          boolean isLocal = isAnsweredAtOnce(BY_KEY);
          last(reader, "ROLLBACK");
          return isLocal;
        });
  }

  @Test
  void anErrorWaitsForALateLogInThePlaceOfItsTablesReaders() throws Exception {
    stallAndInsert();
    last(reader, "SELECT count(*) FROM calm");
    long startNanos = System.nanoTime();
    assertEquals("23505", last(writer, filled(INSERT)));
    assertTrue(Duration.ofNanos(System.nanoTime() - startNanos).toMillis() >= 500);
  }
}
