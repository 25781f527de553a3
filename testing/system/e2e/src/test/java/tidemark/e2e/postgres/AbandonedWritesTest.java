package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.e2e.postgres.RawClient.query;
import static tidemark.e2e.postgres.RawClient.valuesIn;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.Deadline;
import tidemark.testkit.KnownBug;

/** A write that has been given up does not start, and stops if it has. */
@SharesCluster
class AbandonedWritesTest {
  private static final int POOL_SIZE = 4;
  private static final int ROWS = 300;
  private static final String WAITERS = "SELECT count(*) FROM pg_locks WHERE NOT granted";
  private static final String UNCHECKED = "SET client_connection_check_interval = 0";

  /** A process sends its last answer a moment before it waits for more. */
  private static final String IDLE = "ClientRead";

  /** A stall of home's own can end a session, which hides a bug. The first failure ends them. */
  private static final int TRIES_PAST_STALLS = 10;

  private static final String SCHEMA =
      """
      CREATE TABLE t (id int PRIMARY KEY, v text);
      INSERT INTO t SELECT generate_series(0, 300), '';
      CREATE PROCEDURE wait_stubbornly() LANGUAGE plpgsql AS $$
      BEGIN
        LOOP
          BEGIN
            UPDATE t SET v = '' WHERE id = 1;
            RETURN;
          EXCEPTION WHEN query_canceled THEN
          END;
        END LOOP;
      END $$
      """;

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 20, POOL_SIZE, SCHEMA);
    // Home's own role has no right to signal this one's processes.
    fronted.direct("CREATE ROLE clerk LOGIN; GRANT ALL ON t TO clerk");
    fronted.trustEveryone();
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  @BeforeEach
  void awaitHome() throws InterruptedException {
    Eventually.expect("a write", () -> isConfirmed("UPDATE t SET v = ''"));
  }

  @Test
  void aHomeNodeThatWakesRunsNoWriteOrCommitThatWasGivenUp() throws Exception {
    try (RawClient writer = connect();
        RawClient committer = connect()) {
      committer.run("BEGIN; UPDATE t SET v = 'old' WHERE id = 1");
      writer.run("UPDATE t SET v = '' WHERE id = 2");
      signalHome("-STOP");
      try {
        writer.send(query("UPDATE t SET v = 'old' WHERE id = 2"));
        committer.send(query("COMMIT"));
        assertEquals("08007", valuesIn(writer.until("E")));
        assertEquals("08007", valuesIn(committer.until("E")));
      } finally {
        signalHome("-CONT");
      }
      Eventually.expect("a write", () -> isConfirmed("UPDATE t SET v = v"));
      assertEquals("0", fronted.direct("SELECT count(*) FROM t WHERE v <> ''"));
      assertThrows(IOException.class, () -> writer.until("Z"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"its client leaves", "its site is cut off", "its home node is killed"})
  void aBatchThatWaitsForARowStopsWhen(String event) throws Exception {
    try (Session holder = holdRow();
        RawClient client = connect()) {
      client.run(event.endsWith("killed") ? "" : UNCHECKED);
      client.send(parse("", "UPDATE t SET v = $1 WHERE id = $2"));
      for (int id = 1; id <= ROWS; id++) {
        client.send(bind("", "", "x".repeat(1_000), Integer.toString(id)), execute("", 0));
      }
      client.send(FramedMessage.SYNC);
      Eventually.expect("the batch to wait", () -> fronted.direct(WAITERS).equals("1"));
      // The rest of it has to fill PostgreSQL's socket.
      fronted.direct("SELECT pg_sleep(0.5)");
      try {
        strike(event, client);
        Eventually.within(
            Duration.ofSeconds(20), "the batch to stop", () -> fronted.direct(WAITERS).equals("0"));
      } finally {
        mend(event);
      }
      holder.jdbc().commit();
    }
    assertEquals("0", fronted.direct("SELECT count(*) FROM t WHERE v <> ''"));
  }

  private static void strike(String event, RawClient client) throws Exception {
    switch (event) {
      case "its client leaves" -> client.close();
      case "its site is cut off" -> fronted.cluster().fault("cut", "eu");
      default -> fronted.cluster().fault("kill", "db-1");
    }
  }

  private static void mend(String event) throws Exception {
    if (event.endsWith("cut off")) {
      fronted.cluster().fault("heal");
    } else if (event.endsWith("killed")) {
      fronted.cluster().fault("start", "db-1");
    }
  }

  @Test
  void aProcessThatCannotBeStoppedKeepsItsPlaceInThePool() throws Exception {
    try (Session holder = holdRow()) {
      for (int i = 0; i < 3 * POOL_SIZE; i++) {
        try (RawClient client = connect()) {
          client.send(query(UNCHECKED), query("CALL wait_stubbornly()"));
          fronted.direct("SELECT pg_sleep(0.4)");
        }
        int waiters = Integer.parseInt(fronted.direct(WAITERS));
        assertTrue(waiters <= POOL_SIZE, waiters + " processes");
      }
      holder.jdbc().commit();
    }
  }

  @KnownBug(failsWith = "lock timeout")
  void aLoneHomeNodeThatIsPausedLosesItsLocks() throws Exception {
    for (int tries = 0; tries < TRIES_PAST_STALLS; tries++) {
      awaitHome();
      try (RawClient client = connect()) {
        client.run("BEGIN; UPDATE t SET v = 'old' WHERE id = 1");
        signalHome("-STOP");
        try {
          assertDoesNotThrow(() -> fronted.direct("SET lock_timeout = '10s'; UPDATE t SET v = ''"));
        } finally {
          signalHome("-CONT");
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN; UPDATE t SET v = 'old' WHERE id = 2"})
  @Deadline
  void aWriteThatAStoppedServerProcessCannotStartGetsAnError(String earlier) throws Exception {
    // A stall of home's own may happen to give an error too.
    for (int tries = 0; tries < 3; tries++) {
      assertTrue(isAnsweredDespiteAStoppedProcess(earlier), "no answer in time");
    }
  }

  @Test
  @Deadline
  void aWriteThatEndsWithAFlushGetsAnErrorIfItsProcessIsStopped() throws Exception {
    assertAnsweredInATransaction(
        parse("", "UPDATE t SET v = 'old'"), bind("", ""), execute("", 0), FramedMessage.FLUSH);
  }

  @Test
  @Deadline
  void aStoppedBackendsWriteGetsAnErrorWhileIdleConnectionsFillThePool() throws Exception {
    for (RawClient other : openTransactions(POOL_SIZE)) {
      other.run("COMMIT");
      other.close();
    }
    assertAnsweredInATransaction(query("UPDATE t SET v = 'old'"));
  }

  @Test
  @Deadline
  void aStoppedBackendsWriteGetsAnErrorWhileOpenTransactionsFillThePool() throws Exception {
    // A stall of home's own may happen to give an error too.
    for (int tries = 0; tries < 3; tries++) {
      awaitHome();
      List<RawClient> others = openTransactions(POOL_SIZE - 1);
      try {
        assertAnsweredInATransaction(query("UPDATE t SET v = 'old'"));
      } finally {
        for (RawClient other : others) {
          other.close();
        }
      }
    }
  }

  private static List<RawClient> openTransactions(int count) throws InterruptedException {
    List<RawClient> clients = new ArrayList<>();
    while (clients.size() < count) {
      // An earlier test's process keeps its place in the pool until home has seen it go.
      Eventually.expect(
          "a transaction",
          () -> {
            RawClient client = connect();
            if (valuesIn(client.run("BEGIN; SELECT 7 FROM txid_current()")).equals("7")) {
              return clients.add(client);
            }
            client.close();
            return false;
          });
    }
    return clients;
  }

  private static void assertAnsweredInATransaction(FramedMessage... request) throws Exception {
    try (RawClient client = connect()) {
      String pid = valuesIn(client.run("BEGIN; SELECT pg_backend_pid() FROM txid_current()"));
      stopAt(IDLE, pid);
      try {
        assertTrue(isAnswered(client, request), "no answer in time");
      } finally {
        fronted.direct("SELECT pg_terminate_backend(" + pid + ")");
        wakeAndAwaitEnd(pid);
      }
    }
  }

  @Test
  @Deadline
  void aStoppedBackendsWriteGetsAnErrorThoughItsRoleCannotLogIn() throws Exception {
    for (int tries = 0; tries < 3; tries++) {
      assertAnsweredWithoutALogin("");
    }
  }

  @KnownBug(failsWith = "no answer in time")
  @Deadline
  void aStoppedBackendsWriteInATransactionGetsAnErrorThoughItsRoleCannotLogIn() throws Exception {
    for (int tries = 0; tries < TRIES_PAST_STALLS; tries++) {
      assertAnsweredWithoutALogin("BEGIN; UPDATE t SET v = 'old' WHERE id = 2");
    }
  }

  private void assertAnsweredWithoutALogin(String earlier) throws Exception {
    awaitHome();
    try (RawClient client = connect()) {
      String pid = stopProcessOf(client, earlier);
      try {
        fronted.direct("ALTER ROLE clerk CONNECTION LIMIT 1");
        assertTrue(isWriteAnswered(client), "no answer in time");
      } finally {
        fronted.direct("ALTER ROLE clerk CONNECTION LIMIT -1");
        fronted.direct("SELECT pg_terminate_backend(" + pid + ")");
        wakeAndAwaitEnd(pid);
      }
    }
  }

  @KnownBug(failsWith = "no answer in time")
  @Deadline
  void aWriteWhoseProcessIsStoppedAfterItHasStartedGetsAnError() throws Exception {
    for (int tries = 0; tries < TRIES_PAST_STALLS; tries++) {
      awaitHome();
      try (RawClient client = connect()) {
        String pid = valuesIn(client.run("SELECT pg_backend_pid() FROM pg_advisory_lock(1)"));
        client.send(query("UPDATE t SET v = '' FROM pg_sleep(600) WHERE id = 1"));
        stopAt("PgSleep", pid);
        try {
          assertTrue(isAnswered(client), "no answer in time");
        } finally {
          fronted.direct("SELECT pg_terminate_backend(" + pid + ")");
          wakeAndAwaitEnd(pid);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN; UPDATE t SET v = 'old' WHERE id = 2"})
  void aSlowWriteIsWaitedFor(String earlier) throws Exception {
    try (RawClient client = connect()) {
      client.run(earlier);
      assertEquals(
          "1",
          valuesIn(client.run("UPDATE t SET v = '' FROM pg_sleep(6) WHERE id = 1 RETURNING id")));
    }
  }

  /** It has three tries, since a cancel may happen to come just as the write runs. */
  @Test
  void aWriteDoesNotStartWhenItsStoppedProcessWakes() throws Exception {
    for (int tries = 0; tries < 3; tries++) {
      var _ = isAnsweredDespiteAStoppedProcess("");
      assertEquals("0", fronted.direct("SELECT count(*) FROM t WHERE v <> ''"), "it ran");
    }
  }

  /** Home's own role cannot tell that process from one that waits for the standby. */
  @Test
  void aWriteBesideASynchronousStandbyDoesNotStartWhenItsStoppedProcessWakes() throws Throwable {
    besideASynchronousStandby(
        () -> {
          var _ = isAnsweredDespiteAStoppedProcess("");
          assertEquals("0", fronted.direct("SELECT count(*) FROM t WHERE v <> ''"), "it ran");
        });
  }

  /** It has two tries, since a ping may happen to overtake the news of the hang-up. */
  @Test
  void aClientThatHangsUpUnderABusyStatementHoldsUpNoOther() throws Throwable {
    besideASynchronousStandby(
        () -> {
          if (!writesAfterAHangUp()) {
            assertTrue(writesAfterAHangUp(), "the write was refused");
          }
        });
  }

  private static boolean writesAfterAHangUp() throws Exception {
    RawClient client = connect();
    String pid = valuesIn(client.run("SELECT pg_backend_pid() FROM pg_advisory_lock(1)"));
    try {
      client.run(UNCHECKED);
      client.send(query("DO 'BEGIN LOOP END LOOP; END'"));
      String isBusy = "SELECT query ~ 'END LOOP' FROM pg_stat_activity WHERE pid = " + pid;
      Eventually.expect("a busy process", () -> fronted.direct(isBusy).equals("t"));
      client.close();
      Eventually.expect(
          "the session to end",
          () -> fronted.cluster().metric("db-1", "tidemark_pool_pinned") == 0);
      return isConfirmed("UPDATE t SET v = '' WHERE id = 1");
    } finally {
      fronted.direct("SELECT pg_terminate_backend(" + pid + ", 10000)");
    }
  }

  private static void besideASynchronousStandby(Executable check) throws Throwable {
    // Nothing waits for the standby, so none is needed.
    configure("synchronous_commit", "local");
    configure("synchronous_standby_names", "absent");
    try {
      check.execute();
    } finally {
      configure("synchronous_standby_names", "");
    }
  }

  private static void configure(String setting, String value) throws Exception {
    fronted.direct("ALTER SYSTEM SET %s = '%s'".formatted(setting, value));
    fronted.direct("SELECT pg_reload_conf()");
    String isSet = "SELECT current_setting('%s') = '%s'".formatted(setting, value);
    Eventually.expect(setting, () -> fronted.direct(isSet).equals("t"));
  }

  /** The process wakes once home has given up its session, and has ended when this returns. */
  private static boolean isAnsweredDespiteAStoppedProcess(String earlier) throws Exception {
    RawClient client = connect();
    String pid = stopProcessOf(client, earlier);
    try {
      boolean isAnswered = isWriteAnswered(client);
      client.close();
      Eventually.expect(
          "the session to end",
          () -> fronted.cluster().metric("db-1", "tidemark_pool_pinned") == 0);
      Eventually.expect("home to terminate the process", () -> hasPendingSigterm(pid));
      return isAnswered;
    } finally {
      wakeAndAwaitEnd(pid);
    }
  }

  /** Gives its id. */
  private static String stopProcessOf(RawClient client, String earlier) throws Exception {
    String pid = valuesIn(client.run("SELECT pg_backend_pid() FROM pg_advisory_lock(1)"));
    client.run(earlier);
    stopAt(IDLE, pid);
    return pid;
  }

  private static void stopAt(String wait, String pid) throws Exception {
    String event = "SELECT wait_event FROM pg_stat_activity WHERE pid = " + pid;
    Eventually.expect(wait, () -> fronted.direct(event).equals(wait));
    signal(pid, "-STOP");
  }

  private static boolean isWriteAnswered(RawClient client) throws Exception {
    return isAnswered(client, query("UPDATE t SET v = 'old' WHERE id = 1"));
  }

  private static boolean isAnswered(RawClient client, FramedMessage... request) throws Exception {
    client.send(request);
    Thread reader = Thread.ofVirtual().start(new FutureTask<>(() -> client.until("E")));
    return reader.join(Duration.ofMillis(5_500));
  }

  private static void wakeAndAwaitEnd(String pid) throws Exception {
    signal(pid, "-CONT");
    String count = "SELECT count(*) FROM pg_stat_activity WHERE pid = " + pid;
    Eventually.expect("the process to end", () -> fronted.direct(count).equals("0"));
  }

  private static boolean hasPendingSigterm(String pid) throws IOException {
    int sigterm = 15;
    return Files.readAllLines(Path.of("/proc", pid, "status")).stream()
        .filter(line -> line.startsWith("ShdPnd:"))
        .anyMatch(line -> new BigInteger(line.split("\t", -1)[1], 16).testBit(sigterm - 1));
  }

  private static Session holdRow() throws Exception {
    Session holder = fronted.admin();
    holder.jdbc().setAutoCommit(false);
    holder.read("SELECT FROM t WHERE id = 1 FOR UPDATE");
    return holder;
  }

  private static RawClient connect() throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), "clerk");
  }

  private static boolean isConfirmed(String write) throws IOException {
    try (RawClient client = connect()) {
      return valuesIn(client.run(write)).isEmpty();
    }
  }

  /** The command for faults starts so slowly that home could have forgotten the site by then. */
  private static void signalHome(String signal) throws Exception {
    signal(String.valueOf(fronted.cluster().node("db-1").pid()), signal);
  }

  private static void signal(String pid, String signal) throws Exception {
    assertEquals(0, new ProcessBuilder("kill", signal, pid).start().waitFor());
    if (signal.equals("-STOP")) {
      // The other threads run on until one has been given a core to take the signal.
      Eventually.expect("the process to stop", () -> isStopped(pid));
    }
  }

  private static boolean isStopped(String pid) throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc", pid, "task"))) {
      for (Path thread : threads) {
        if (!Files.readString(thread.resolve("status")).contains("State:\tT")) {
          return false;
        }
      }
    }
    return true;
  }
}
