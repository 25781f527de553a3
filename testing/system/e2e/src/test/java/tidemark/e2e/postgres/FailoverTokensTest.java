package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.Groups.answers;
import static tidemark.e2e.postgres.Groups.last;
import static tidemark.e2e.postgres.RawClient.query;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

/** Tokens and outcomes, in front of a primary with a standby that may take over. */
class FailoverTokensTest {
  private static final String READ = "SELECT n FROM t WHERE id = 1";
  private static final String FILL = "INSERT INTO filler SELECT generate_series(1, 100000)";

  private final List<AutoCloseable> resources = new ArrayList<>();
  private Postgres primary;
  private Postgres standby;

  @BeforeEach
  void startServers() throws Exception {
    primary = kept(Postgres.startLogical(Postgres.versions().getLast()));
    try (Session admin = new Session(Fronted.connect(primary.port(), "postgres", "tidemark", ""))) {
      admin.jdbc().createStatement().execute("CREATE DATABASE shop");
    }
    Files.writeString(
        primary.data().resolve("pg_hba.conf"), "host all,replication all 127.0.0.1/32 trust\n");
    direct(
        primary,
        """
        SELECT pg_reload_conf();
        CREATE TABLE t (id int PRIMARY KEY, n int);
        INSERT INTO t VALUES (1, 0);
        CREATE TABLE filler (n int);
        CREATE FUNCTION run(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; RETURN 1; END'
        """);
    standby = kept(primary.startStandby());
  }

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  private <T extends AutoCloseable> T kept(T resource) {
    resources.add(resource);
    return resource;
  }

  private DevCluster startCluster(Path dir, String... flags) throws Exception {
    String url =
        "--postgres=postgresql://tidemark@127.0.0.1:%d,127.0.0.1:%d/shop"
            .formatted(primary.port(), standby.port());
    Stream<String> all =
        Stream.concat(Stream.of(url, "--nodes=1", "--memory=64m"), Stream.of(flags));
    return kept(DevCluster.start(dir, all.toArray(String[]::new)));
  }

  private static String direct(Postgres server, String sql) throws IOException {
    try (RawClient client = new RawClient(server.port(), "tidemark")) {
      return last(client, sql);
    }
  }

  private RawClient connect(DevCluster cluster, String node) throws IOException {
    return kept(new RawClient(cluster.node(node).sqlPort(), "tidemark"));
  }

  private static String tokenOf(RawClient client) {
    return Objects.requireNonNull(client.parameters.get("tidemark.token"));
  }

  private static void awaitLocal(DevCluster cluster, String answer) throws InterruptedException {
    Eventually.expect(
        "the site to answer " + answer,
        () -> {
          try (RawClient client = new RawClient(cluster.node(Fronted.FAR).sqlPort(), "tidemark")) {
            return last(client, READ).equals(answer)
                && !"postgres".equals(client.parameters.get("tidemark.source"));
          }
        });
  }

  private RawClient logInOncePossible(int port, String token) throws InterruptedException {
    AtomicReference<RawClient> client = new AtomicReference<>();
    List<String> refusals = new ArrayList<>();
    Eventually.expect(
        "a login",
        () -> {
          try {
            client.set(kept(new RawClient(port, "tidemark", "tidemark.token", token)));
          } catch (IOException e) {
            refusals.add(String.valueOf(e.getMessage()));
          }
          return client.get() != null;
        });
    assertTrue(refusals.stream().noneMatch(it -> it.startsWith("22023")), refusals.toString());
    return client.get();
  }

  /** Gives the client that has written, which is a new one if a try was left in doubt. */
  private RawClient writeOncePossible(RawClient first, int n) throws InterruptedException {
    AtomicReference<RawClient> client = new AtomicReference<>(first);
    Eventually.expect(
        "a write",
        () -> {
          String outcome = last(client.get(), "UPDATE t SET n = " + n);
          if (outcome.equals("08007")) {
            String token = tokenOf(client.get());
            client.set(logInOncePossible(first.port(), token));
          }
          return outcome.equals("UPDATE 1");
        });
    return client.get();
  }

  @Test
  void aPositionBecomesATokenOnlyWithItsOwnServersOffset(@TempDir Path dir) throws Exception {
    DevCluster cluster = startCluster(dir, "--sites=eu=20,ap=20", "--db-nodes=3");
    awaitLocal(cluster, "0");
    List<String> followers = new ArrayList<>();
    for (String node : List.of("db-1", "db-2", "db-3")) {
      if (cluster.metric(node, "tidemark_db_leader") == 0) {
        followers.add(node);
      }
    }
    RawClient atCutHome = connect(cluster, followers.getFirst());
    RawClient atStalledSite = connect(cluster, "ap-1");
    RawClient far = connect(cluster, Fronted.FAR);
    standby.stop();
    direct(primary, FILL + "; UPDATE t SET n = 1");
    awaitLocal(cluster, "1");
    last(atStalledSite, READ);
    cluster.fault("stall", "ap");
    cluster.fault("cut", followers.getFirst());

    // The old primary's last seals are held up until the new one has taken a write.
    cluster.fault("pause", followers.getLast());
    primary.crash();
    standby.resume();
    standby.promote();
    far = writeOncePossible(far, 2);
    far.send(query(READ));
    cluster.fault("resume", followers.getLast());
    String answer = answers(far).getLast();
    assertTrue(answer.matches("2|53000|72000"), answer);

    awaitLocal(cluster, "2");
    atCutHome = writeOncePossible(atCutHome, 3);
    writeOncePossible(atStalledSite, 3);
    awaitLocal(cluster, "3");
    cluster.fault("stall", "eu");
    assertEquals("UPDATE 1", last(atCutHome, "UPDATE t SET n = 4"));
    assertEquals("4", last(far, "/* tidemark.token=%s */ %s".formatted(tokenOf(atCutHome), READ)));
    assertEquals("4", last(atCutHome, "/* tidemark.token=%s */ %s".formatted(tokenOf(far), READ)));

    cluster.fault("heal");
    awaitLocal(cluster, "4");
  }

  @Test
  void aSiteThatHasNotHeardOfTheNewServerShowsATokenThatHolds(@TempDir Path dir) throws Exception {
    DevCluster cluster = startCluster(dir, "--sites=eu=20,ap=20");
    standby.stop();
    direct(primary, FILL + "; UPDATE t SET n = 1");
    awaitLocal(cluster, "1");
    RawClient stalled = connect(cluster, "ap-1");
    RawClient other = connect(cluster, "ap-1");
    cluster.fault("stall", "ap");
    primary.crash();
    standby.resume();
    standby.promote();
    awaitLocal(cluster, "0");
    Eventually.expect("the pool to move", () -> last(other, "SELECT random() < 2").equals("t"));

    RawClient far = connect(cluster, Fronted.FAR);
    cluster.fault("stall", "eu");
    String token = last(stalled, "BEGIN; UPDATE t SET n = 2; COMMIT; SHOW tidemark.token");
    assertEquals("2", last(far, "/* tidemark.token=%s */ %s".formatted(token, READ)));
  }

  /** Each restart raises the offset. */
  private void restartTwice(DevCluster cluster) throws Exception {
    for (int n = 1; n <= 2; n++) {
      primary.stop();
      primary.resume();
      direct(primary, "UPDATE t SET n = " + n);
      awaitLocal(cluster, Integer.toString(n));
    }
  }

  private RawClient openSnapshot(DevCluster cluster) throws Exception {
    RawClient reader = connect(cluster, Fronted.FAR);
    assertEquals("2", last(reader, READ + " AND random() < 2"));
    assertEquals("2", last(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; " + READ));
    return reader;
  }

  @Test
  void aHomeNodeThatHasMissedTwoRestartsGivesATokenThatIsNewerThanASnapshot(@TempDir Path dir)
      throws Exception {
    DevCluster cluster = startCluster(dir, "--sites=eu=20", "--db-nodes=3");
    awaitLocal(cluster, "0");
    String follower = cluster.metric("db-1", "tidemark_db_leader") == 0 ? "db-1" : "db-2";
    RawClient writer = connect(cluster, follower);
    writer = writeOncePossible(writer, 0);
    cluster.fault("cut", follower);
    restartTwice(cluster);

    RawClient reader = openSnapshot(cluster);
    writer = writeOncePossible(writer, 3);
    assertEquals(
        "40001", last(reader, "/* tidemark.token=%s */ %s".formatted(tokenOf(writer), READ)));
  }

  @Test
  void aHomeNodeThatOutlivesTheOthersUnawareOutdoesTheirTokens(@TempDir Path dir) throws Exception {
    DevCluster cluster = startCluster(dir, "--sites=eu=20", "--db-nodes=3");
    awaitLocal(cluster, "0");
    String survivor = cluster.metric("db-1", "tidemark_db_leader") == 0 ? "db-1" : "db-2";
    writeOncePossible(connect(cluster, survivor), 0);
    cluster.fault("cut", survivor);
    cluster.fault("pause", survivor);
    restartTwice(cluster);
    RawClient far = connect(cluster, Fronted.FAR);
    far = writeOncePossible(far, 2);
    cluster.fault("kill", survivor.equals("db-1") ? "db-2" : "db-1");
    cluster.fault("kill", "db-3");
    cluster.fault("resume", survivor);

    writeOncePossible(connect(cluster, survivor), 2);
    String begin = "BEGIN ISOLATION LEVEL REPEATABLE READ";
    String handed = "/* tidemark.token=%s */ %s".formatted(tokenOf(far), READ);
    RawClient reader = connect(cluster, survivor);
    last(reader, begin);
    assertEquals("2", last(reader, handed));
    RawClient writer = connect(cluster, survivor);
    writer = writeOncePossible(writer, 3);
    assertEquals(
        "40001", last(reader, "/* tidemark.token=%s */ %s".formatted(tokenOf(writer), READ)));
  }

  @Test
  void aSiteThatHasMissedTwoRestartsShowsNoTokenThatIsTooLow(@TempDir Path dir) throws Exception {
    DevCluster cluster = startCluster(dir, "--sites=eu=20,ap=20");
    awaitLocal(cluster, "0");
    RawClient stalled = connect(cluster, "ap-1");
    stalled = writeOncePossible(stalled, 0);
    cluster.fault("stall", "ap");
    restartTwice(cluster);
    writeOncePossible(connect(cluster, "ap-1"), 2);

    RawClient reader = openSnapshot(cluster);
    String shown = last(stalled, "BEGIN; UPDATE t SET n = 3; COMMIT; SHOW tidemark.token");
    assertEquals("40001", last(reader, "/* tidemark.token=%s */ %s".formatted(shown, READ)));
    RawClient carrier = connect(cluster, Fronted.FAR);
    assertEquals("3", last(carrier, "/* tidemark.token=%s */ %s".formatted(shown, READ)));
  }

  @Test
  void aTokenOutlastsAFailoverThatLosesNoCommit(@TempDir Path dir) throws Exception {
    direct(primary, "ALTER SYSTEM SET synchronous_standby_names = standby");
    direct(primary, "SELECT pg_reload_conf()");
    DevCluster cluster = startCluster(dir, "--sites=eu=20");
    awaitLocal(cluster, "0");
    RawClient reader = connect(cluster, Fronted.FAR);
    standby.stop();
    last(kept(new RawClient(primary.port(), "tidemark")), "BEGIN; " + FILL);
    Eventually.expect("a read", () -> last(reader, READ + " AND random() < 2").equals("0"));
    primary.crash();
    standby.resume();
    standby.promote();
    direct(standby, "ALTER SYSTEM RESET synchronous_standby_names");
    direct(standby, "SELECT pg_reload_conf()");
    direct(standby, "UPDATE t SET n = 1");
    awaitLocal(cluster, "1");

    RawClient carrier = connect(cluster, Fronted.FAR);
    last(carrier, "SET tidemark.token = '%s'".formatted(tokenOf(reader)));
    assertEquals("1", last(carrier, READ));
  }

  @Test
  void aCommitIsNotGivenTheRefusalOfTheGroupBehindIt(@TempDir Path dir) throws Exception {
    DevCluster cluster = startCluster(dir, "--sites=eu=20", "--db-flag=--pool-size=2");
    awaitLocal(cluster, "0");
    RawClient client = connect(cluster, Fronted.FAR);
    RawClient crowd = connect(cluster, Fronted.FAR);
    last(client, "SELECT run('SELECT')");
    last(connect(cluster, Fronted.FAR), "BEGIN; INSERT INTO filler VALUES (1)");

    // Its row waits for the standby's word, since nothing shows that it writes.
    signalAll(standby, "-STOP");
    try {
      client.send(query("SELECT run('UPDATE t SET n = 1')"));
      Eventually.expect("the commit", () -> direct(primary, READ).equals("1"));
      last(crowd, "BEGIN; INSERT INTO filler VALUES (2)");
      client.send(query("UPDATE t SET n = 2"));
      Eventually.expect("a wait", () -> cluster.metric("db-1", "tidemark_pool_waiting") > 0);
      client.cancel();
      String first = answers(client).getLast();
      assertTrue(first.matches("1|08007"), first);
    } finally {
      signalAll(standby, "-CONT");
    }
  }

  private static void signalAll(Postgres server, String signal) throws Exception {
    String pid = Files.readAllLines(server.data().resolve("postmaster.pid")).getFirst();
    List<String> command = new ArrayList<>(List.of("kill", signal, pid));
    ProcessHandle.of(Long.parseLong(pid))
        .orElseThrow()
        .children()
        .forEach(child -> command.add(Long.toString(child.pid())));
    new ProcessBuilder(command).start().waitFor();
  }
}
