package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.testkit.KnownBug;

/** A client cannot tell that its simple query has run in a block of home's. */
@SharesCluster
class HeldCommitsTest {
  private static final String SCHEMA =
      """
      CREATE TABLE dated (id int);
      CREATE TABLE once (id int UNIQUE DEFERRABLE INITIALLY DEFERRED);
      GRANT ALL ON once TO PUBLIC;
      CREATE TABLE kept (id int);
      CREATE FUNCTION add(text) RETURNS int LANGUAGE sql
        AS 'INSERT INTO kept VALUES ($1::int) RETURNING id';
      CREATE FUNCTION compute(sql text, OUT answer bool) LANGUAGE plpgsql
        AS 'BEGIN EXECUTE sql INTO answer; END';
      CREATE FUNCTION restyle() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN SET LOCAL DateStyle = German; RETURN NEW; END';
      CREATE TRIGGER restyle BEFORE INSERT ON dated FOR EACH ROW EXECUTE FUNCTION restyle()
      """;

  private static final int TRIES = 10;

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 4, 4, SCHEMA);
    fronted.direct(
        """
        CREATE ROLE logged LOGIN PASSWORD 'secret';
        ALTER ROLE logged SET log_duration = on
        """);
    Eventually.expect(
        "a login",
        () -> {
          try (RawClient client = new RawClient(fronted.port(Fronted.FAR), "logged")) {
            return RawClient.valuesIn(client.run("DELETE FROM once")).isEmpty();
          }
        });
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  /** The driver hangs up if it hears of such a style. */
  @Test
  void aTriggersLocalSettingIsNotReported() throws Exception {
    String url =
        "jdbc:postgresql://127.0.0.1:%s/shop?preferQueryMode=simple"
            .formatted(fronted.port(Fronted.FAR));
    try (Connection far = DriverManager.getConnection(url, "app", "secret");
        Statement statement = far.createStatement()) {
      assertEquals(1, statement.executeUpdate("INSERT INTO dated VALUES (1)"));
    }
  }

  @Test
  void aLastingOneIs() throws Exception {
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app")) {
      far.run("INSERT INTO once SELECT length(set_config('TimeZone', 'Asia/Tokyo', false))");
      assertEquals("Asia/Tokyo", far.parameters.get("TimeZone"));
    }
  }

  @Test
  void aCallByNumberCommitsOrFails() throws Exception {
    String routine = fronted.direct("SELECT 'add'::regproc::oid");
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app")) {
      far.send(RawClient.call(routine, "x"));
      assertEquals("22P02", RawClient.valuesIn(far.until("Z")));
      far.send(RawClient.call(routine, "7"));
      assertEquals("Z I", far.until("Z").getLast());
      assertEquals("1", RawClient.valuesIn(far.run("SELECT count(*) FROM kept WHERE id = 7")));
    }
  }

  @Test
  void aProcedureThatHasJustBeenGivenACommitMayRunIt() throws Exception {
    String define =
        "CREATE OR REPLACE PROCEDURE keep() LANGUAGE plpgsql"
            + " AS 'BEGIN INSERT INTO kept VALUES (1); %s END'";
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app")) {
      for (String call : List.of("CALL keep()", "DO 'BEGIN CALL keep(); END'")) {
        for (String end : List.of("", "COMMIT;", "", "ROLLBACK;")) {
          fronted.direct(define.formatted(end));
          assertEquals("", RawClient.valuesIn(far.run(call)));
        }
      }
      far.run(define.replace("keep", "pg_temp.keep").formatted("COMMIT;"));
      assertEquals("", RawClient.valuesIn(far.run("DO 'BEGIN CALL pg_temp.keep(); END'")));
    }
  }

  @Test
  void aProcedureThatIsGivenACommitWhileItsCallerWaitsMayRunIt() throws Exception {
    String define = "CREATE OR REPLACE PROCEDURE late() LANGUAGE plpgsql AS 'BEGIN %s END'";
    String call =
        "DO 'BEGIN PERFORM pg_advisory_xact_lock(1); INSERT INTO kept VALUES (2); CALL late(); END'";
    String waiters = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
    // Home holds no commit if its look at the catalog fails.
    for (int tries = 0; tries < TRIES; tries++) {
      try (Session migration = fronted.admin();
          RawClient far = new RawClient(fronted.port(Fronted.FAR), "app")) {
        fronted.direct(define.formatted(""));
        migration.read("SELECT pg_advisory_lock(1)");
        Future<String> error = far.runAside(call);
        Eventually.expect("the call", () -> error.isDone() || migration.read(waiters).equals("1"));
        fronted.direct(define.formatted("COMMIT;"));
        migration.read("SELECT pg_advisory_unlock(1)");
        assertEquals("", error.get(), "the call");
      }
    }
  }

  @KnownBug(failsWith = "the two times ==> expected: <t> but was")
  void computedSqlSeesTheTimeOfItsStatementAsThatOfItsTransaction() throws Exception {
    String compare = "SELECT compute('SELECT now() = statement_' || 'time' || 'stamp()')";
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app")) {
      for (int tries = 0; tries < TRIES; tries++) {
        assertEquals("t", RawClient.valuesIn(far.run(compare)), "the two times");
      }
    }
  }

  @Test
  void aNoticeLetsNoCompletionGoBeforeItsCommit() throws Exception {
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "logged")) {
      far.run("SET client_min_messages = log");
      List<String> replies = far.run("INSERT INTO once VALUES (1), (1)");
      assertEquals("23505", RawClient.valuesIn(replies));
      assertTrue(replies.stream().noneMatch(it -> it.startsWith("C ")), replies::toString);
    }
  }

  @Test
  void aNoticeDoesNotOvertakeAnEarlierStatementsCompletion() throws Exception {
    fronted.direct(
        """
        CREATE FUNCTION tell() RETURNS int LANGUAGE plpgsql
          AS $$BEGIN RAISE LOG 'a'; RAISE NOTICE 'b'; RETURN 9; END$$
        """);
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app")) {
      far.run("SET client_min_messages = log");
      List<String> replies = far.run("DELETE FROM once; INSERT INTO once VALUES (tell())");
      assertEquals(
          List.of('C', 'N', 'N', 'C', 'Z'), replies.stream().map(it -> it.charAt(0)).toList());
    }
  }
}
