package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.KnownBug;

/** Home has lost a connection under a write, which PostgreSQL has yet to read. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WritesInDoubtTest {
  private static final String LATE_WRITE = "UPDATE t SET v = 'belated'";
  private static final String UNHELD = "DO $$BEGIN %s; COMMIT; END$$".formatted(LATE_WRITE);
  private static final String BREAKS = " -- " + LATE_WRITE;
  private static final String WAITERS = "SELECT count(*) FROM pg_locks WHERE NOT granted";
  private static final String PREPARE = "PREPARE w(text) AS UPDATE t SET v = $1";

  private static LinedHome home;
  private static BrittleLine line;
  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    home = LinedHome.start(dir, LATE_WRITE);
    line = home.line();
    fronted = home.fronted();
    fronted.direct(
        """
        CREATE TABLE t (id int PRIMARY KEY, v text);
        INSERT INTO t VALUES (1, '');
        CREATE FUNCTION put(text) RETURNS int LANGUAGE sql AS 'UPDATE t SET v = $1 RETURNING 1';
        CREATE FUNCTION put_computed(v text) RETURNS void LANGUAGE plpgsql
          AS $$BEGIN EXECUTE format('UPDATE %I SET v = $1', 't') USING v; END$$;
        CREATE TABLE unrelated (at timestamptz DEFAULT statement_timestamp());
        CREATE FUNCTION run(text) RETURNS int LANGUAGE sql AS $$SELECT put('belated')$$;
        CREATE PROCEDURE save(text) LANGUAGE sql AS 'UPDATE t SET v = $1';
        CREATE PROCEDURE save_now(x text) LANGUAGE plpgsql
          AS 'BEGIN UPDATE t SET v = x; COMMIT; END';
        ALTER TABLE t OWNER TO app;
        CREATE ROLE clerk LOGIN;
        CREATE ROLE other LOGIN;
        GRANT ALL ON t TO clerk, other
        """);
    fronted.trustEveryone();
  }

  @AfterAll
  static void stop() throws IOException {
    home.close();
  }

  @BeforeEach
  void awaitHome() throws InterruptedException {
    for (int i = 0; i < LinedHome.NODES; i++) {
      Eventually.expect("a write", () -> write("clerk", "").isEmpty());
    }
  }

  @Test
  void aWriteInDoubtDoesNotReplaceItsClientsNextWrite() throws Exception {
    try (RawClient client = connect("clerk")) {
      loseWriteOf(client, List.of(query(UNHELD)));
    }
    Eventually.expect("the next write", () -> write("clerk", "next").isEmpty());
    line.deliver();
    assertEquals("next", fronted.direct("SELECT v FROM t"));
  }

  /** It comes last, since that node takes a while to recover. */
  @Test
  @Order(Integer.MAX_VALUE)
  void theOtherHomeNodesEndItIfItsOwnHasLostPostgres() throws Exception {
    line.cutOffNextOf(home.pids());
    try (RawClient client = connect("clerk")) {
      loseWriteOf(client, List.of(query(UNHELD)));
      try {
        Eventually.expect("the next write", () -> write("clerk", "next").isEmpty());
      } finally {
        line.deliver();
      }
      assertEquals("next", fronted.direct("SELECT v FROM t"));
    } finally {
      line.heal();
    }
  }

  @Test
  void whileAWriteInDoubtCannotBeStoppedNoHomeNodeStartsAWriteOfItsRole() throws Throwable {
    besideAnUnstoppableWrite(
        () -> {
          Eventually.expect("another role's write", () -> write("other", "").isEmpty());
          for (int i = 0; i < LinedHome.NODES; i++) {
            assertEquals("53000", write("clerk", "next"));
          }
        });
    Eventually.expect("the next write", () -> write("clerk", "next").isEmpty());
  }

  @Test
  void aQueryThatCallsAFunctionWaitsForItsRolesQueryInDoubt() throws Throwable {
    besideAnUnstoppableWrite(
        "",
        List.of(query("SELECT put('belated')" + BREAKS)),
        () -> {
          Eventually.expect("another role's write", () -> write("other", "").isEmpty());
          try (RawClient client = connect("clerk")) {
            assertEquals("53000", valuesIn(client.run("SELECT put('next')")));
          }
        });
  }

  @Test
  void aSessionThatHasItsConnectionAlreadyWaitsForItsRolesWriteInDoubt() throws Throwable {
    try (RawClient pinned = connect("clerk")) {
      assertEquals("1", valuesIn(pinned.run("SELECT 1 FROM pg_advisory_lock(1)")));
      besideAnUnstoppableWrite(
          () -> {
            String sql = "UPDATE t SET v = 'next'";
            assertEquals("53000", valuesIn(pinned.run(sql)));
            pinned.send(parse("", sql), bind("", ""), execute("", 0), FramedMessage.SYNC);
            assertEquals("53000", valuesIn(pinned.until("Z")));
            assertEquals("0", fronted.direct("SELECT count(*) FROM t WHERE v = 'next'"));
          });
      Eventually.expect(
          "its lock", () -> valuesIn(pinned.run("SELECT pg_advisory_unlock(1)")).equals("t"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a query", "an extended query", "a whole transaction"})
  void aWriteInDoubtReplacesNoOtherRolesWrite(String form) throws Throwable {
    List<FramedMessage> request = new ArrayList<>();
    for (String sql :
        form.endsWith("transaction")
            ? List.of("BEGIN", LATE_WRITE, "COMMIT")
            : List.of(LATE_WRITE)) {
      request.addAll(List.of(parse("", sql), bind("", ""), execute("", 0)));
    }
    request.add(FramedMessage.SYNC);
    assertOtherRolesWriteStays(
        3, "", form.equals("a query") ? List.of(query(LATE_WRITE)) : request);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXECUTE w('belated')",
        "(SELECT put('belated'))",
        "SELECT put_computed('belated')",
        "CALL save('belated')",
        "DO $$BEGIN PERFORM put('belated'); END$$"
      })
  void aLessPlainQueryInDoubtReplacesNoOtherRolesWrite(String sql) throws Throwable {
    assertOtherRolesWriteStays(1, PREPARE, List.of(query(sql + BREAKS)));
  }

  @Test
  void aQueryInDoubtThatEndsWithItsOwnCommitReplacesNoOtherRolesWrite() throws Throwable {
    assertOtherRolesWriteStays(2, "", List.of(query("BEGIN; " + LATE_WRITE + "; COMMIT")));
    assertOtherRolesWriteStays(2, "BEGIN", List.of(query(LATE_WRITE + "; end work;")));
  }

  @Test
  void anExecuteInAnExtendedQueryInDoubtReplacesNoOtherRolesWrite() throws Throwable {
    FramedMessage parse = parse("", "EXECUTE w('belated')" + BREAKS);
    assertOtherRolesWriteStays(
        1, PREPARE, List.of(parse, bind("", ""), execute("", 0), FramedMessage.SYNC));
  }

  @Test
  void aCallByNumberInDoubtReplacesNoOtherRolesWrite() throws Throwable {
    String routine = fronted.direct("SELECT 'run'::regproc::oid");
    assertOtherRolesWriteStays(1, "", List.of(RawClient.call(routine, LATE_WRITE)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s; COMMIT",
        "SET LOCAL work_mem = '1MB'; %s; COMMIT AND NO CHAIN; SELECT 1",
        "%s WHERE statement_timestamp() IS NOT NULL",
        "DO $$BEGIN PERFORM put_computed('belated'); END$$ -- %s"
      })
  void aLateQueryOfAnyFormReplacesNoOtherRolesWrite(String form) throws Throwable {
    assertOtherRolesWriteStays(2, "", List.of(query(form.formatted(LATE_WRITE))));
  }

  @KnownBug(failsWith = "expected: <next> but was: <belated>")
  void aProcedureInDoubtThatCommitsReplacesNoOtherRolesWrite() throws Throwable {
    assertOtherRolesWriteStays(20, "", List.of(query("CALL save_now('belated')" + BREAKS)));
  }

  /** The old write waits for a lock that the retry does not need. */
  @KnownBug(failsWith = "expected: <next> but was: <old>")
  void aKilledCachesWriteDoesNotReplaceItsRetry() throws Exception {
    // If home misses the cache before the retry comes, that waits.
    for (int tries = 0; tries < 5; tries++) {
      try (Session holder = fronted.admin();
          RawClient client = connect("clerk")) {
        holder.read("SELECT pg_advisory_lock(2)");
        Eventually.expect("a write", () -> valuesIn(client.run("SELECT put('')")).equals("1"));
        client.send(query("SELECT pg_advisory_xact_lock(2); UPDATE t SET v = 'old'"));
        Eventually.expect("it to wait", () -> holder.read(WAITERS).equals("1"));
        ProcessHandle.of(fronted.cluster().node(Fronted.FAR).pid()).orElseThrow().destroyForcibly();
        assertThrows(IOException.class, () -> client.until("Z"));
        Eventually.expect("the retry", () -> writeAt("home-1", "clerk", "next").isEmpty());
        holder.read("SELECT pg_advisory_unlock(2)");
        holder.read("SELECT pg_advisory_lock(2)");
      } finally {
        fronted.cluster().fault("start", Fronted.FAR);
        fronted.cluster().awaitReady(Fronted.FAR);
      }
      assertEquals("next", fronted.direct("SELECT v FROM t"));
    }
  }

  private void assertOtherRolesWriteStays(int tries, String before, List<FramedMessage> request)
      throws Throwable {
    // One of home's cancels may happen to come just as the late write runs.
    for (int i = 0; i < tries; i++) {
      awaitHome();
      besideAnUnstoppableWrite(
          before,
          request,
          () -> {
            // By its refusal, the cancels are half a second apart.
            var _ = write("clerk", "");
            Eventually.expect("another role's write", () -> write("other", "next").isEmpty());
          });
      assertEquals("next", fronted.direct("SELECT v FROM t"));
    }
  }

  private static void besideAnUnstoppableWrite(Executable check) throws Throwable {
    besideAnUnstoppableWrite("", List.of(query(LATE_WRITE)), check);
  }

  private static void besideAnUnstoppableWrite(
      String before, List<FramedMessage> request, Executable check) throws Throwable {
    String right = "EXECUTE ON FUNCTION pg_terminate_backend";
    fronted.direct("REVOKE " + right + " FROM PUBLIC");
    try (RawClient client = connect("clerk")) {
      client.run(before);
      loseWriteOf(client, request);
      try {
        check.execute();
      } finally {
        line.deliver();
      }
    } finally {
      fronted.direct("GRANT " + right + " TO PUBLIC");
    }
  }

  private static void loseWriteOf(RawClient client, List<FramedMessage> request)
      throws IOException {
    client.send(request.toArray(FramedMessage[]::new));
    assertEquals("08007", valuesIn(client.until("E")));
  }

  /** Gives its error's code, or nothing. Each new session goes to the next home node. */
  private static String write(String role, String value) throws IOException {
    return writeAt(Fronted.FAR, role, value);
  }

  private static String writeAt(String cache, String role, String value) throws IOException {
    try (RawClient client = new RawClient(fronted.port(cache), role)) {
      return valuesIn(client.run("UPDATE t SET v = '" + value + "'"));
    }
  }

  private static RawClient connect(String role) throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), role);
  }
}
