package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

/**
 * An application writes straight to PostgreSQL and reads at a far site, while three home nodes and
 * PostgreSQL fail in turn. Reads may fail meanwhile, but none may be torn, behind its token or
 * stale.
 */
class MirrorFaultsTest {
  private static final String FAR = "eu-1";
  private static final String BOTH = "SELECT a.n, b.n FROM a, b WHERE a.id = 1 AND b.id = 1";

  /** The counters' value, by when it was confirmed. */
  private final ConcurrentSkipListMap<Long, Long> confirmed = new ConcurrentSkipListMap<>();

  private final List<String> wrong = new CopyOnWriteArrayList<>();
  private final AtomicLong localReads = new AtomicLong();
  private volatile boolean isOver;
  private Postgres server;
  private DevCluster cluster;

  private interface Turn {
    void take(Session direct, Session far) throws SQLException, InterruptedException;
  }

  @Test
  void thePromisesHoldForDirectWrites(@TempDir Path dir) throws Exception {
    try (Postgres started = Postgres.startLogical(Postgres.versions().getLast())) {
      server = started;
      direct(
          "CREATE TABLE a (id int PRIMARY KEY, n bigint); CREATE TABLE b (LIKE a INCLUDING ALL)");
      direct("INSERT INTO a VALUES (1, 0); INSERT INTO b TABLE a");
      String url = "postgresql://tidemark:unused-secret@127.0.0.1:" + server.port() + "/postgres";
      try (DevCluster dev =
          DevCluster.start(
              dir,
              "--postgres=" + url,
              "--sites=eu=20",
              "--nodes=1",
              "--db-nodes=3",
              "--memory=64m")) {
        cluster = dev;
        List<Thread> clients = List.of(repeat(this::writeAndRead), repeat(this::readWithoutToken));
        try {
          injectFaults();
        } finally {
          isOver = true;
          for (Thread client : clients) {
            client.join();
          }
        }
        assertEquals(List.of(), wrong);
        for (String node : List.of("db-1", "db-2", "db-3")) {
          String command =
              ProcessHandle.of(dev.node(node).pid())
                  .orElseThrow()
                  .info()
                  .commandLine()
                  .orElseThrow();
          String log = Files.readString(dir.resolve("logs").resolve(node + ".log"));
          assertFalse((command + log).contains("unused-secret"));
        }
        writeAtNodeWithNoStore();
      }
      Programs.run(Programs.tidemark("postgres", "remove", url)).requireSuccess();
      assertTrue(
          Programs.run(Programs.tidemark("postgres", "check", url))
              .requireSuccess()
              .contains("public.a: served"));
    }
  }

  private void injectFaults() throws Exception {
    awaitLocalReads("at first");
    for (List<String> fault : List.of(List.of("kill", "start"), List.of("pause", "resume"))) {
      String leader = leader();
      cluster.fault(fault.getFirst(), leader);
      awaitLocalReads("after " + fault.getFirst());
      cluster.fault(fault.getLast(), leader);
      cluster.awaitReady(leader);
    }
    direct("ALTER TABLE a ALTER n TYPE bigint USING n + 1000; UPDATE b SET n = n + 1000");
    awaitLocalReads("after a rewrite");
    server.crash();
    server.resume();
    awaitLocalReads("after a crash");
    Eventually.despite(
        Eventually.state("55006"),
        "the slot to be dropped",
        () -> {
          direct(
              "SELECT pg_terminate_backend(active_pid, 1000), pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
          return true;
        });
    awaitLocalReads("after losing the slot");
  }

  /** Such a node cannot yet turn a position into a token. */
  private void writeAtNodeWithNoStore() throws Exception {
    long earlier;
    try (Session far = connect(cluster.node(FAR).sqlPort())) {
      far.read(BOTH);
      earlier = far.token();
    }
    for (String node : List.of("db-1", "db-2", "db-3")) {
      cluster.fault("kill", node);
    }
    Files.move(cluster.dir().resolve("nodes/db-1"), cluster.dir().resolve("lost"));
    cluster.fault("start", "db-1");
    try (Session home = connect(cluster.node("db-1").sqlPort())) {
      home.write("INSERT INTO a VALUES (2, 0)");
      assertTrue(home.token() > earlier, home.token() + " is not above " + earlier);
    } catch (SQLException e) {
      assertEquals("53000", e.getSQLState(), e.getMessage());
    }
  }

  private String leader() throws Exception {
    for (String node : List.of("db-1", "db-2", "db-3")) {
      if (cluster.metric(node, "tidemark_db_leader") == 1) {
        return node;
      }
    }
    throw new AssertionError("nobody leads");
  }

  private void awaitLocalReads(String when) throws InterruptedException {
    long before = localReads.get();
    Eventually.expect(
        "local reads " + when, () -> localReads.get() > before + 20 || !wrong.isEmpty());
  }

  private void writeAndRead(Session direct, Session far) throws SQLException {
    long written =
        Long.parseLong(
            direct.read(
                "WITH other AS (UPDATE a SET n = n + 1) UPDATE b SET n = n + 1 RETURNING n"));
    confirmed.put(System.nanoTime(), written);
    String position = direct.read("SELECT pg_current_wal_insert_lsn()");
    if (written % 2 == 0) {
      far.write("SET tidemark.token = '" + position + "'");
    }
    check(
        far.read(written % 2 == 0 ? BOTH : BOTH + " /* tidemark.token=" + position + " */"),
        written);
    if (!far.source().equals("postgres")) {
      localReads.incrementAndGet();
    }
  }

  private void readWithoutToken(Session direct, Session far)
      throws SQLException, InterruptedException {
    Map.Entry<Long, Long> due =
        confirmed.floorEntry(System.nanoTime() - Duration.ofSeconds(2).toNanos());
    far.write("RESET tidemark.token");
    check(far.read(BOTH), due == null ? 0 : due.getValue());
    Thread.sleep(5);
  }

  private void check(String row, long atLeast) {
    String[] values = row.split("\\|", -1);
    if (values.length != 2 || !values[0].equals(values[1]) || Long.parseLong(values[0]) < atLeast) {
      wrong.add("read '" + row + "' where both should be equal and at least " + atLeast);
    }
  }

  private Thread repeat(Turn turn) {
    return Thread.ofPlatform()
        .start(
            () -> {
              while (!isOver) {
                try (Session direct = connect(server.port());
                    Session far = connect(cluster.node(FAR).sqlPort())) {
                  while (!isOver) {
                    turn.take(direct, far);
                  }
                } catch (SQLException | InterruptedException _) {
                  LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
                }
              }
            });
  }

  private void direct(String sql) throws SQLException {
    try (Session session = connect(server.port());
        Statement statement = session.jdbc().createStatement()) {
      statement.execute(sql);
    }
  }

  private static Session connect(int port) throws SQLException {
    return new Session(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:"
                + port
                + "/postgres?user=tidemark&password=unused-secret&socketTimeout=30"));
  }
}
