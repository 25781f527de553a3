package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static tidemark.e2e.postgres.RawClient.query;
import static tidemark.e2e.postgres.RawClient.valuesIn;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/** A simple query is answered as by PostgreSQL, though home keeps its commits back. */
@SharesCluster
class OwnCommitsTest {
  private static final String SCHEMA =
      """
      CREATE TABLE t (id int PRIMARY KEY);
      CREATE TABLE once (id int UNIQUE DEFERRABLE INITIALLY DEFERRED);
      CREATE TABLE slow (id int);
      CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$
      DECLARE b bytea := repeat(repeat('x', 100000), 200)::bytea;
      BEGIN RETURN CASE WHEN %s IS NULL THEN NEW END; END$$;
      CREATE TRIGGER linger AFTER INSERT ON slow FOR EACH ROW EXECUTE FUNCTION linger()
      """
          .formatted("sha512(b) || ".repeat(50) + "''");

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 4, 4, SCHEMA);
    fronted.trustEveryone();
    Eventually.expect("a write", () -> answers(fronted.port(Fronted.FAR), "DELETE FROM t") != null);
    Eventually.expect("a login", () -> answers(fronted.server().port(), "") != null);
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  /** A bar parts the queries. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; INSERT INTO t VALUES (1) RETURNING id; DELETE FROM t WHERE id = 2; COMMIT",
        "start transaction isolation level serializable;; INSERT INTO t VALUES (1); end work ;",
        "BEGIN|INSERT INTO t VALUES (1); COMMIT",
        "BEGIN; INSERT INTO t VALUES (2)|INSERT INTO t VALUES (1); COMMIT",
        "BEGIN; INSERT INTO t VALUES (1), (1); COMMIT|SELECT 1 FROM t",
        "BEGIN; INSERT INTO t VALUES (2); SAVEPOINT s|INSERT INTO t VALUES (2); COMMIT"
            + "|ROLLBACK TO s; COMMIT",
        "BEGIN; INSERT INTO t VALUES (1); INSERT INTO t VALUES; COMMIT",
        "BEGIN; INSERT INTO t VALUES (1); COMMIT nonsense",
        "BEGIN; INSERT INTO t VALUES (1); COMMIT AND CHAIN",
        "BEGIN; INSERT INTO once VALUES (1), (1); COMMIT",
        "BEGIN; INSERT INTO t VALUES (length('; COMMIT')); COMMIT",
        "BEGIN; INSERT INTO t VALUES (1) /* ; COMMIT */ --; COMMIT",
        "BEGIN; INSERT INTO t VALUES (length(set_config('DateStyle', 'German', true))); COMMIT",
        "BEGIN; INSERT INTO t VALUES (length(set_config('DateStyle', 'German', false))); COMMIT",
        "BEGIN; SET LOCAL DateStyle = German|INSERT INTO t VALUES (1); COMMIT",
        "BEGIN; DO $$BEGIN INSERT INTO t VALUES (1); RAISE NOTICE 'a'; END$$; COMMIT",
        "BEGIN; DO $$BEGIN INSERT INTO t VALUES (1); COMMIT; END$$; COMMIT",
        "INSERT INTO t VALUES (1); COMMIT",
        "INSERT INTO t VALUES (1); COMMIT; INSERT INTO t VALUES (2); INSERT INTO t VALUES (nothing)",
        "INSERT INTO t VALUES (1); COMMIT; INSERT INTO t VALUES (2) nonsense",
        "BEGIN|INSERT INTO t VALUES (1); COMMIT; INSERT INTO t VALUES (2) nonsense",
        "BEGIN|INSERT INTO t VALUES (1); COMMIT; INSERT INTO t VALUES (2); ROLLBACK; SELECT 'é', a",
        "INSERT INTO t VALUES (1); COMMIT; BEGIN; INSERT INTO t VALUES (1)",
        "INSERT INTO t VALUES (1); INSERT INTO t VALUES",
        "INSERT INTO t VALUES (1); INSERT INTO t VALUES (2) -- the end",
        "INSERT INTO t VALUES (1); BEGIN; INSERT INTO t VALUES (2)|COMMIT",
        "INSERT INTO t VALUES (1); SAVEPOINT s; INSERT INTO t VALUES (2)",
        "INSERT INTO t VALUES (1); COMMIT AND CHAIN",
        "INSERT INTO t VALUES (1); ROLLBACK; INSERT INTO t VALUES (2)",
        "INSERT INTO t VALUES (1); VACUUM t",
        "BEGIN|SAVEPOINT s; INSERT INTO t VALUES (1); RELEASE s|COMMIT",
        "BEGIN; SAVEPOINT s; INSERT INTO t VALUES (1), (1)|ROLLBACK TO s; INSERT INTO t VALUES (2); END",
        "SET LOCAL DateStyle = German; INSERT INTO t VALUES (1)",
        "BEGIN; INSERT INTO once VALUES (1), (1); COMMIT; INSERT INTO t VALUES (1)",
        "INSERT INTO t VALUES (1) RETURNING 1 / (id - 1)",
        "INSERT INTO t VALUES ($1)",
        "UPDATE pg_settings SET setting = '6000' WHERE name = 'work_mem'",
        "INSERT INTO t SELECT 1 WHERE now() = statement_timestamp()",
        "INSERT INTO once VALUES (1), (1) RETURNING id",
        "DO $$BEGIN INSERT INTO t VALUES (1); COMMIT; INSERT INTO t VALUES (1); END$$",
        "VACUUM t|CREATE INDEX CONCURRENTLY i ON t (id)|DROP INDEX CONCURRENTLY i"
      })
  void aQueryWithItsOwnCommitGetsPostgresOwnAnswers(String script) throws Exception {
    assertEquals(
        answers(fronted.server().port(), script), answers(fronted.port(Fronted.FAR), script));
  }

  @Test
  void aCancelLeavesItsTransactionFailed() throws Exception {
    try (Session holder = fronted.admin();
        RawClient client = new RawClient(fronted.port(Fronted.FAR), "app")) {
      holder.read("SELECT pg_advisory_lock(1)");
      client.send(query("BEGIN; INSERT INTO t SELECT 9 FROM pg_advisory_xact_lock(1); COMMIT"));
      String waiters = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
      Eventually.expect("the write to wait", () -> holder.read(waiters).equals("1"));
      client.cancel();
      assertEquals("57014", valuesIn(client.until("Z")));
      assertEquals('E', client.status);
    }
  }

  /** The trigger's last step outlasts the timeout, which PostgreSQL raises at the next message. */
  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void aTimeoutThatIsRaisedLateFailsTheWriteAndSparesTheSession(String form) throws Exception {
    try (RawClient client = new RawClient(fronted.port(Fronted.FAR), "app")) {
      assertEquals("", valuesIn(client.run("SET statement_timeout = 400")));
      List<String> replies = client.run(form.formatted("INSERT INTO slow VALUES (1)"));
      assertEquals("57014", valuesIn(replies));
      assertEquals(form.startsWith("BEGIN") ? 'E' : 'I', client.status);
      assertFalse(replies.contains("C INSERT 0 1|"), replies::toString);
      client.run("ROLLBACK");
      assertEquals("0", fronted.direct("SELECT count(*) FROM slow"));
    }
  }

  @Test
  void aLateTimeoutSparesTheSessionWhereTheCommitWaitsForAProofOfAnEarlierRead() throws Exception {
    fronted.awaitLocal("SELECT count(*) FROM t");
    try (RawClient client =
        new RawClient(
            fronted.port(Fronted.FAR), "app", "idle_in_transaction_session_timeout", "1min")) {
      client.run("SET statement_timeout = 400");
      client.run("BEGIN");
      client.run("SELECT count(*) FROM t");
      assertEquals("57014", valuesIn(client.run("INSERT INTO slow VALUES (1); COMMIT")));
      assertEquals('E', client.status);
      client.run("ROLLBACK");
      assertEquals("0", fronted.direct("SELECT count(*) FROM slow"));
    }
  }

  @Test
  void aQueryThatFailsBeforeSuchACommitLeavesTheIdleTimeoutRunning() throws Exception {
    fronted.awaitLocal("SELECT count(*) FROM t");
    try (RawClient client =
        new RawClient(
            fronted.port(Fronted.FAR), "app", "idle_in_transaction_session_timeout", "5s")) {
      client.run("BEGIN");
      client.run("SELECT count(*) FROM t");
      assertEquals("22012", valuesIn(client.run("INSERT INTO slow VALUES (1 / 0); COMMIT")));
      assertEquals('E', client.status);
      assertEquals("25P03", client.read().field('C'));
    }
  }

  /** They end with the rows that it has committed. */
  private static List<String> answers(int port, String script) throws Exception {
    fronted.direct("DELETE FROM t");
    List<String> lines = new ArrayList<>();
    try (RawClient client = new RawClient(port, "app")) {
      for (String sql : script.split("\\|", -1)) {
        lines.addAll(client.run(sql));
      }
      lines.add(fronted.direct("SELECT id FROM t ORDER BY id"));
      client.run("ROLLBACK");
    }
    return lines;
  }
}
