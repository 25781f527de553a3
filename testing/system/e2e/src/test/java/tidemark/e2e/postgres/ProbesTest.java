package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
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
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.KnownBug;

/** A session with a stale row cannot tell that its other statements are probed. */
@SharesCluster
class ProbesTest {
  private static final String SCHEMA =
      """
      CREATE TABLE cart (id int PRIMARY KEY, n int);
      INSERT INTO cart VALUES (1, 0);
      CREATE FUNCTION put(int) RETURNS int LANGUAGE sql
        AS 'INSERT INTO cart VALUES ($1, 0) RETURNING id';
      CREATE FUNCTION save() RETURNS void LANGUAGE sql AS 'UPDATE cart SET n = 0';
      CREATE FUNCTION forget() RETURNS int LANGUAGE plpgsql
        AS $$BEGIN EXECUTE 'DEALLOC' || 'ATE ALL'; RETURN 2; END$$;
      CREATE TABLE note (id int PRIMARY KEY, n int, tenant text);
      INSERT INTO note VALUES (1, 0, 'a');
      GRANT ALL ON note TO PUBLIC;
      ALTER TABLE note ENABLE ROW LEVEL SECURITY;
      CREATE POLICY own ON note USING (tenant = current_setting('app.tenant', true))
      """;
  private static final String READ = "SELECT n FROM cart WHERE id = 1";

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 1, 8, SCHEMA);
    fronted.direct("CREATE ROLE clerk LOGIN");
    fronted.trustEveryone();
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  /** A bar parts the queries. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT put(2)|UPDATE cart SET n = 1 WHERE id = 2 RETURNING n",
        "INSERT INTO cart VALUES (2, 0)|INSERT INTO cart VALUES (2, 0)",
        "INSERT INTO cart VALUES (2, 0)|INSERT INTO cart VALUES (forget() + 1, 0)|SELECT put(4)",
        "SELECT put(2)|INSERT INTO cart SELECT 3, count(*) FROM pg_prepared_statements",
        "BEGIN|SELECT put(2)|SELECT count(*) FROM pg_cursors WHERE name <> ''|COMMIT",
        "BEGIN|LOCK cart|SET TRANSACTION ISOLATION LEVEL REPEATABLE READ|SELECT put(2)|COMMIT",
        "BEGIN|SAVEPOINT s|SELECT put(1)|SELECT put(2)|ROLLBACK TO s|SELECT put(2)|COMMIT",
        "SET search_path = ''|SET client_encoding = LATIN1|INSERT INTO public.cart VALUES (2, 0)",
        "SET client_min_messages = debug1|INSERT INTO cart VALUES (2, 0)",
        "BEGIN|ALTER TABLE cart RENAME TO c|INSERT INTO c VALUES (2, 0)|DROP TABLE c CASCADE|ABORT",
        "VACUUM cart|CREATE INDEX CONCURRENTLY i ON cart (n)|DROP INDEX CONCURRENTLY i",
        "DECLARE c CURSOR WITH HOLD FOR SELECT id FROM cart|FETCH c|CLOSE c",
        "DO $$BEGIN PERFORM put(2); END$$"
      })
  void aStatementThatSparesTheStaleRowGetsPostgresOwnAnswers(String script) throws Exception {
    for (boolean isExtended : List.of(false, true)) {
      reset();
      List<String> expected;
      try (RawClient direct = new RawClient(fronted.server().port(), "app")) {
        expected = answers(direct, script, isExtended);
      }
      try (RawClient client = withStaleRow()) {
        assertEquals(expected, answers(client, script, isExtended));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT put(2); COMMIT; SELECT put(3)",
        "BEGIN|SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT put(2)|COMMIT",
        "BEGIN|SAVEPOINT s; SELECT put(1)|ROLLBACK TO s; SELECT put(2); COMMIT",
        "SELECT put(2); SELECT put("
      })
  void aQueryOfSeveralStatementsGetsPostgresOwnAnswers(String script) throws Exception {
    reset();
    List<String> expected;
    try (RawClient direct = new RawClient(fronted.server().port(), "app")) {
      expected = answers(direct, script, false);
    }
    try (RawClient client = withStaleRow()) {
      assertEquals(expected, answers(client, script, false));
    }
  }

  @Test
  void aRefusalTakesThePlaceOfTheTagOfACopy() throws Exception {
    try (RawClient client = withStaleRow("DELETE FROM cart")) {
      client.send(query("COPY cart FROM STDIN"));
      client.until("G");
      client.send(RawClient.copyData("1\t0\n"), RawClient.copyDone());
      List<String> replies = client.until("Z");
      assertEquals("40001", valuesIn(replies));
      assertFalse(replies.contains("C COPY 1|"), replies::toString);
      assertEquals("0", fronted.direct("SELECT count(*) FROM cart"));
    }
  }

  @Test
  void aSavepointAfterARefusedWriteCannotKeepIt() throws Exception {
    try (RawClient client = withStaleRow()) {
      client.run("BEGIN");
      assertEquals("40001", valuesIn(client.run("UPDATE cart SET n = 0; SAVEPOINT s")));
      assertEquals("3B001", valuesIn(client.run("ROLLBACK TO s; COMMIT")));
      client.run("COMMIT");
      assertEquals("9", fronted.direct(READ));
    }
  }

  @Test
  void aSettingThatIsResetAfterASaveHidesNoRowFromTheProbe() throws Exception {
    String read = "SELECT n FROM note WHERE id = 1";
    try (RawClient client = new RawClient(fronted.port(Fronted.FAR), "clerk")) {
      client.run("SET app.tenant = 'a'");
      fronted.settle();
      awaitCached(client, read);
      try (Gate gate = fronted.gate().holdLog()) {
        fronted.direct("UPDATE note SET n = 9");
        gate.seal();
        assertEquals("0", valuesIn(client.run(read)));
      }
      assertEquals(
          "40001", valuesIn(client.run("UPDATE note SET n = 1 WHERE id = 1; RESET app.tenant")));
      assertEquals("9", fronted.direct(read));
    }
  }

  @Test
  void aSaveByTheQueryOfAHeldCursorIsRefused() throws Exception {
    try (RawClient client = withStaleRow()) {
      assertEquals("40001", valuesIn(client.run("DECLARE c CURSOR WITH HOLD FOR SELECT save()")));
    }
  }

  @KnownBug(failsWith = "expected: <> but was: <40001>")
  void anAdditionToAStaleRowDoesNotFailTheTransactionsWriteToAnother() throws Exception {
    try (RawClient client = withStaleRow()) {
      client.run("BEGIN; INSERT INTO cart VALUES (2, -1)");
      assertTrue(client.run("UPDATE cart SET n = n + 1 WHERE id = 1").contains("C UPDATE 1|"));
      assertEquals("", valuesIn(client.run("UPDATE cart SET n = 0 WHERE n = -1")));
    }
  }

  @Test
  void anOpenTransactionShowsItsWriteAndNotTheProbe() throws Exception {
    try (RawClient client = withStaleRow()) {
      client.run("BEGIN");
      client.run("INSERT INTO cart\nVALUES (2, 0)");
      String shown =
          fronted.direct(
              "SELECT query FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND usename = 'app'");
      assertTrue(shown.contains("INSERT INTO cart VALUES (2, 0)"), shown);
      client.run("ROLLBACK");
    }
  }

  private static void reset() throws Exception {
    fronted.direct(
        "DELETE FROM cart WHERE id > 1; INSERT INTO cart VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 0");
  }

  private static RawClient withStaleRow() throws Exception {
    return withStaleRow("UPDATE cart SET n = 9");
  }

  private static RawClient withStaleRow(String missedWrite) throws Exception {
    reset();
    fronted.settle();
    RawClient client = new RawClient(fronted.port(Fronted.FAR), "app");
    awaitCached(client, READ);
    try (Gate gate = fronted.gate().holdLog()) {
      fronted.direct(missedWrite);
      gate.seal();
      assertEquals("0", valuesIn(client.run(READ)));
    }
    return client;
  }

  /** A session's first read may go home, to confirm its login. */
  private static void awaitCached(RawClient client, String read) throws Exception {
    Eventually.expect(
        "an answer from the cache",
        () ->
            valuesIn(client.run(read)).equals("0")
                && "node".equals(client.parameters.get("tidemark.source")));
  }

  /** They end with the other rows that it has committed. */
  private static List<String> answers(RawClient client, String script, boolean isExtended)
      throws Exception {
    List<String> lines = new ArrayList<>();
    for (String sql : script.split("\\|", -1)) {
      lines.addAll(
          isExtended
              ? client.exchange(parse("", sql), bind("", ""), execute("", 0), FramedMessage.SYNC)
              : client.run(sql));
    }
    lines.add(
        fronted.direct("SELECT string_agg(cart::text, ' ' ORDER BY id) FROM cart WHERE id > 1"));
    return lines;
  }
}
