package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.FreePorts;
import tidemark.testkit.Postgres;

/** Nodes that are started one by one, as an operator does, with an old folder or a wrong list. */
class OperatorSlipsTest {
  private static final int CACHE = 4;
  private static final String READ = "SELECT v FROM t WHERE id = 1";

  @TempDir private Path dir;
  private final Map<Integer, Process> processes = new HashMap<>();
  private int firstPort;
  private long lostToken;

  @BeforeEach
  void takePorts() throws IOException {
    firstPort = FreePorts.block();
  }

  @AfterEach
  void stop() {
    processes.values().forEach(Programs::kill);
  }

  private int sqlPort(int node) {
    return firstPort + 10 * node;
  }

  private String homes(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(n -> "db-%d=127.0.0.1:%d".formatted(n, sqlPort(n) + 2))
        .collect(Collectors.joining(","));
  }

  private Path folder(int node) {
    return dir.resolve("data-" + node);
  }

  private void start(int node, String homes, String... flags) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            node == CACHE
                ? List.of("cache", "--name=eu-1", "--site=eu")
                : List.of("db", "--name=db-" + node));
    arguments.addAll(
        List.of(
            "--sql-port=" + sqlPort(node),
            "--http-port=" + (sqlPort(node) + 1),
            "--node-port=" + (sqlPort(node) + 2),
            "--db=" + homes,
            "--memory=64m",
            "--data-dir=" + folder(node)));
    arguments.addAll(List.of(flags));
    processes.put(node, Programs.start(Programs.tidemark(arguments), dir.resolve(node + ".log")));
  }

  private void stop(int node) throws InterruptedException {
    Process process = processes.remove(node);
    process.destroy();
    process.waitFor();
  }

  private String readiness(int node) throws IOException, InterruptedException {
    return get(node, "/readyz");
  }

  private String get(int node, String path) throws IOException, InterruptedException {
    URI probe = URI.create("http://127.0.0.1:%d%s".formatted(sqlPort(node) + 1, path));
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(HttpRequest.newBuilder(probe).build(), HttpResponse.BodyHandlers.ofString())
          .body()
          .strip();
    }
  }

  private void awaitReady(int... nodes) throws InterruptedException {
    for (int node : nodes) {
      Eventually.within(
          DevCluster.READY_TIMEOUT,
          "node " + node + " to be ready",
          () -> readiness(node).equals("ok"));
    }
  }

  private Session session(int node) throws SQLException {
    return new Session(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/tidemark?user=tidemark&socketTimeout=60"
                .formatted(sqlPort(node))));
  }

  private long write(int node, String sql) throws InterruptedException {
    AtomicLong token = new AtomicLong();
    Eventually.within(
        DevCluster.READY_TIMEOUT,
        sql,
        () -> {
          try (Session session = session(node)) {
            token.set(session.write(sql));
            return token.get() > 0;
          }
        });
    return token.get();
  }

  private void createTable(int node) throws InterruptedException {
    write(node, "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY, v text)");
    write(node, "INSERT INTO t VALUES (1, 'old'), (2, '') ON CONFLICT DO NOTHING");
  }

  /** What the cache itself first answers with the token of a new write. */
  private String cachedValue() throws InterruptedException {
    List<String> values = new ArrayList<>();
    Eventually.within(
        DevCluster.READY_TIMEOUT,
        "an answer of the cache's own",
        () -> {
          try (Session session = session(CACHE)) {
            session.write("UPDATE t SET v = 'later' WHERE id = 2");
            values.add(session.read(READ));
            return session.source().equals("node");
          }
        });
    return values.getLast();
  }

  private Path copyOf(int node) throws Exception {
    Path copy = dir.resolve("copy-" + node);
    Programs.run(new ProcessBuilder("cp", "-a", folder(node).toString(), copy.toString()))
        .requireSuccess();
    return copy;
  }

  /** Starts a lone home and a cache, and gives a copy of home's folder that lacks a write. */
  private Path copyAndWriteOn() throws Exception {
    start(1, homes(1));
    start(CACHE, homes(1));
    createTable(1);
    stop(1);
    Path copy = copyOf(1);
    start(1, homes(1));
    lostToken = write(1, "UPDATE t SET v = 'lost' WHERE id = 1");
    assertEquals("lost", cachedValue());
    return copy;
  }

  private void goBackTo(Path copy) throws Exception {
    stop(1);
    Files.move(folder(1), dir.resolve("newest"));
    Files.move(copy, folder(1));
    start(1, homes(1));
  }

  private void assertTheLostTokenFails() {
    for (int node : List.of(1, CACHE)) {
      Executable read =
          () -> {
            try (Session session = session(node)) {
              session.withToken(lostToken).read(READ);
            }
          };
      assertEquals("22023", assertThrows(SQLException.class, read).getSQLState());
    }
  }

  private void awaitReason(String reason) throws InterruptedException {
    Eventually.within(DevCluster.READY_TIMEOUT, reason, () -> readiness(1).contains(reason));
  }

  @Test
  void aMirrorMovesToNewNodesThatTheCacheWasNeverToldOf() throws Exception {
    try (Postgres server = Postgres.startLogical(Postgres.versions().getLast())) {
      String url = "postgresql://tidemark@127.0.0.1:" + server.port() + "/postgres";
      try (Session direct = inFront(server.port())) {
        direct
            .jdbc()
            .createStatement()
            .execute("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, '')");
      }
      Programs.run(Programs.tidemark("postgres", "setup", url)).requireSuccess();
      start(1, homes(2), "--postgres=" + url);
      start(2, homes(2), "--postgres=" + url);
      start(CACHE, "localhost:" + (sqlPort(1) + 2));
      start(3, "127.0.0.1:" + (sqlPort(2) + 2), "--postgres=" + url);
      awaitReady(1, 2, 3, CACHE);
      Eventually.expect(
          "the cache to learn of db-3",
          () -> Files.readString(dir.resolve(CACHE + ".log")).contains("db-3="));
      Programs.kill(processes.remove(1));
      Programs.kill(processes.remove(2));
      Eventually.within(
          DevCluster.READY_TIMEOUT,
          "a write, and the cache's own answer",
          () -> {
            try (Session far = inFront(sqlPort(CACHE))) {
              far.write("UPDATE t SET v = 'moved'");
              return far.read(READ).equals("moved") && far.source().equals("node");
            }
          });
      Eventually.expect(
          "db-1 to be forgotten",
          () ->
              Programs.run(
                      Programs.tidemark(
                          "status",
                          "--url=http://127.0.0.1:" + (sqlPort(CACHE) + 1),
                          "--forget=db-1"))
                  .toString()
                  .contains("db-1 is forgotten"));
    }
  }

  private static Session inFront(int port) throws SQLException {
    return new Session(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/postgres?user=tidemark&socketTimeout=60"
                .formatted(port)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldCopyOfHomeStopsWhenACacheHasSeenMoreUntilItIsRebuilt(boolean wasCacheStopped)
      throws Exception {
    Path copy = copyAndWriteOn();
    if (wasCacheStopped) {
      stop(CACHE);
    }
    goBackTo(copy);
    if (wasCacheStopped) {
      start(CACHE, homes(1));
    }
    awaitReason("eu-1 has seen later commits");
    stop(1);
    Programs.run(Programs.tidemark(List.of("rebuild", "--data-dir=" + folder(1)))).requireSuccess();
    start(1, homes(1));
    assertEquals("old", cachedValue());
    assertTheLostTokenFails();
  }

  @Test
  void threeOldCopiesConfirmNothingBeforeACacheHasStoppedThem() throws Exception {
    List<Integer> all = List.of(1, 2, 3);
    List<Path> copies = new ArrayList<>();
    start(CACHE, homes(3));
    for (int round = 0; round < 2; round++) {
      for (int node : all) {
        start(node, homes(3));
      }
      createTable(1);
      assertEquals("old", cachedValue());
      all.forEach(node -> processes.get(node).destroy());
      for (int node : all) {
        stop(node);
        if (round == 0) {
          copies.add(copyOf(node));
        } else {
          Files.move(folder(node), dir.resolve("newest-" + node));
          Files.move(copies.get(node - 1), folder(node));
        }
      }
    }
    start(1, homes(3));
    start(2, homes(3));
    awaitReason("no answer from db-3");
    // Their own first seconds are over by the time that they can elect a leader.
    start(3, homes(3));
    AtomicInteger answers = new AtomicInteger();
    Eventually.within(
        DevCluster.READY_TIMEOUT,
        "two of them to stop",
        () -> {
          try (Session session = session(1)) {
            session.write("UPDATE t SET v = 'forked' WHERE id = 1");
            answers.incrementAndGet();
          } catch (SQLException _) {
            // As it should be.
          }
          return all.stream().filter(node -> Files.exists(folder(node).resolve("DIVERGED"))).count()
              > 1;
        });
    assertEquals(0, answers.get(), "confirmed writes");
  }

  @Test
  void aCacheThatIsNoWitnessDropsWhatAnOldCopyOfHomeLacks() throws Exception {
    Path copy = copyAndWriteOn();
    stop(CACHE);
    Files.delete(folder(CACHE).resolve("cached-through"));
    goBackTo(copy);
    start(CACHE, homes(1));
    assertEquals("old", cachedValue());
    assertTheLostTokenFails();
  }

  @Test
  void aLoneHomeSaysWhichCacheItRefuses() throws Exception {
    start(1, homes(1));
    awaitReady(1);
    start(CACHE, homes(3));
    Eventually.within(
        DevCluster.READY_TIMEOUT,
        "its status to name the cache",
        () -> get(1, "/v1/cluster").contains("db-1 turns a node away: eu-1 lists"));
  }

  @Test
  void aReplacementWithoutItsListStopsAndNoCacheFollowsIt() throws Exception {
    for (int node = 1; node <= 3; node++) {
      start(node, homes(3));
    }
    awaitReady(1, 2, 3);
    createTable(2);
    stop(1);
    Files.move(folder(1), dir.resolve("lost"));
    start(1, homes(1));
    awaitReason("has founded a second database");
    start(CACHE, homes(3));
    assertEquals("old", cachedValue());
  }
}
