package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.FreePorts;
import tidemark.testkit.Postgres;

/** A home node's file names another server, which has the same database and roles. */
class WrongPostgresTest {
  private static final int RIGHT = 1;
  private static final int WRONG = 2;
  private static final int CACHE = 3;
  private static final int SPARE = 4;
  private static final int WRITES = 12;
  private static final String WAITS = "Its folder is new";

  @Test
  void aNodeThatIsTurnedAwayRunsNothingEvenOnceTheOthersHaveDied(@TempDir Path dir)
      throws Exception {
    try (Postgres real = Postgres.startLogical(Postgres.versions().getLast());
        Postgres staging = Postgres.startLogical(Postgres.versions().getLast());
        Machines machines = new Machines(dir, "db-1", "db-2", "eu-1")) {
      String both = startAll(machines, real, staging);
      awaitRefusal(machines, WRONG);

      for (int n = 2; n < WRITES; n++) {
        int value = n;
        int machine = n % 2 == 0 ? WRONG : CACHE;
        Eventually.expect("a write", () -> write(machines, machine, value));
        assertEquals("1", stored(staging));
        assertEquals("" + n, stored(real));
      }

      machines.kill(RIGHT);
      assertThrows(SQLException.class, () -> write(machines, CACHE, WRITES));
      assertThrows(SQLException.class, () -> write(machines, WRONG, WRITES));
      machines.startHome(RIGHT, "db-1", real, both);
      machines.kill(WRONG);
      Eventually.expect("a write", () -> write(machines, CACHE, WRITES));
      assertEquals("1", stored(staging));
    }
  }

  @Test
  void aWrongNodeThatStartsWhileTheOthersAreDownRunsNothingThoughTheCacheHasRestarted(
      @TempDir Path dir) throws Exception {
    try (Postgres real = Postgres.startLogical(Postgres.versions().getLast());
        Postgres staging = Postgres.startLogical(Postgres.versions().getLast());
        Machines machines = new Machines(dir, "db-1", "db-2", "eu-1")) {
      Machines.prepare(staging);
      String both = startRight(machines, real);
      awaitRecord(dir.resolve("data-" + CACHE + "/SERVERS"));
      machines.kill(RIGHT);
      machines.kill(CACHE);
      machines.startHome(WRONG, "db-2", staging, both);
      machines.await(WRONG, "/readyz", WAITS);
      machines.startCache(CACHE, "eu-1", "db = " + both, machines.disk(CACHE));
      awaitRefusal(machines, WRONG);
      assertThrows(SQLException.class, () -> write(machines, CACHE, 2));
      assertEquals("1", stored(staging), "a write went to the wrong server");

      machines.kill(WRONG);
      machines.startHome(WRONG, "db-2", real, both);
      Eventually.expect("a write through the mended node", () -> write(machines, CACHE, 3));
      assertEquals("3", stored(real));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCacheWithNoDiskSendsNothingToAWrongNodeThatIsUpFirst(
      boolean hasOwnCluster, @TempDir Path dir) throws Exception {
    try (Postgres real = Postgres.startLogical(Postgres.versions().getLast());
        Postgres staging = Postgres.startLogical(Postgres.versions().getLast());
        Machines machines = new Machines(dir, "db-1", "db-2", "eu-1")) {
      Machines.prepare(staging);
      if (hasOwnCluster) {
        machines.startHome(SPARE, "db-2", staging, "db-2=" + machines.address(SPARE));
        awaitComment(staging, "Record");
        machines.kill(SPARE);
      }
      String both = startRight(machines, real);
      awaitRecord(dir.resolve("data-" + RIGHT + "/TIMELINES"));
      machines.kill(RIGHT);
      machines.kill(CACHE);
      machines.startHome(WRONG, "db-2", staging, both);
      machines.startCache(CACHE, "eu-1", "db = " + both);
      machines.await(CACHE, "/v1/cluster", WAITS);
      assertThrows(SQLException.class, () -> write(machines, CACHE, 2));
      assertThrows(SQLException.class, () -> write(machines, WRONG, 2));

      machines.startHome(RIGHT, "db-1", real, both);
      Eventually.expect("a write", () -> write(machines, CACHE, 3));
      awaitRefusal(machines, WRONG);
      assertEquals("3", stored(real));
      assertEquals("1", stored(staging), "a write went to the wrong server");
    }
  }

  @Test
  void aCacheUsesNoNodeThatHasBroughtAnotherClustersFolder(@TempDir Path dir) throws Exception {
    try (Postgres real = Postgres.startLogical(Postgres.versions().getLast());
        Postgres staging = Postgres.startLogical(Postgres.versions().getLast());
        Machines machines = new Machines(dir, "db-1", "db-2", "eu-1", "eu-2")) {
      Machines.prepare(staging);
      String alone = "db-2=" + machines.address(WRONG);
      machines.startHome(WRONG, "db-2", staging, alone);
      machines.startCache(SPARE, "eu-2", "db = " + alone);
      awaitRecord(dir.resolve("data-" + WRONG + "/TIMELINES"));
      machines.kill(SPARE);
      machines.kill(WRONG);
      try (Session direct = Machines.direct(staging)) {
        direct.read("UPDATE t SET n = 7 RETURNING n");
      }

      String both = startRight(machines, real);
      awaitRecord(dir.resolve("data-" + CACHE + "/SERVERS"));
      machines.kill(RIGHT);
      machines.startHome(WRONG, "db-2", staging, both);
      machines.awaitReady(WRONG);
      machines.await(CACHE, "/v1/cluster", "The PostgreSQL of db-2 is another cluster's");
      assertThrows(SQLException.class, () -> write(machines, CACHE, 2));
      assertThrows(SQLException.class, () -> read(machines, CACHE));
      assertEquals("7", stored(staging));
    }
  }

  @Test
  void twoNodesWhoseUrlSharesAHostAndNamesAPromotedCopyOutvoteNobody(@TempDir Path dir)
      throws Exception {
    try (Postgres real = Postgres.startLogical(Postgres.versions().getLast());
        Machines machines = new Machines(dir, "db-1", "db-2", "db-3", "eu-1")) {
      Machines.prepare(real);
      try (Postgres standby = real.startStandby()) {
        String all =
            "db-1=%s, db-2=%s, db-3=%s"
                .formatted(
                    machines.address(RIGHT), machines.address(WRONG), machines.address(SPARE));
        startFirst(machines, Machines.url(real, standby), all);
        awaitRecord(dir.resolve("data-" + CACHE + "/SERVERS"));
        try (Postgres staging = real.startStandby()) {
          staging.promote();
          machines.startHome(WRONG, "db-2", Machines.url(standby, staging), all);
          machines.startHome(SPARE, "db-3", Machines.url(standby, staging), all);
          awaitRefusal(machines, WRONG);
          awaitRefusal(machines, SPARE);
          real.stop();
          assertThrows(SQLException.class, () -> write(machines, CACHE, 2));
          real.resume();
          for (int machine : List.of(RIGHT, WRONG, CACHE, SPARE)) {
            Eventually.expect("a write", () -> write(machines, machine, 10 + machine));
            assertEquals("" + (10 + machine), stored(real));
          }
          assertEquals("1", stored(staging));
        }
      }
    }
  }

  @Test
  void aHostThatIsAddedToTheUrlTakesOverOnceAnAdoptionHasListedIt(@TempDir Path dir)
      throws Exception {
    try (Postgres real = Postgres.startLogical(Postgres.versions().getLast());
        Machines machines = new Machines(dir, "db-1", "db-2", "eu-1")) {
      String both = startRight(machines, real);
      awaitRecord(dir.resolve("data-" + CACHE + "/SERVERS"));
      try (Postgres standby = real.startStandby()) {
        String url = Machines.url(real, standby);
        machines.kill(RIGHT);
        machines.startHome(RIGHT, "db-1", url, both);
        machines.await(RIGHT, "/v1/cluster", "servers lacks 127.0.0.1:" + standby.port());
        Programs.run(Programs.tidemark("postgres", "adopt", url)).requireSuccess();
        Eventually.expect(
            "the adoption", () -> !machines.get(RIGHT, "/v1/cluster").contains("servers lacks"));
        real.stop();
        standby.promote();
        Eventually.expect("a write", () -> write(machines, CACHE, 2));
        assertEquals("2", stored(standby));
      }
    }
  }

  @Test
  void oneOfTwoHostsThatAnAdoptionHasRemovedCannotTakeOver(@TempDir Path dir) throws Exception {
    try (Postgres real = Postgres.startLogical(Postgres.versions().getLast());
        Machines machines = new Machines(dir, "db-1")) {
      Machines.prepare(real);
      try (Postgres retired = real.startStandby()) {
        String alone = "db-1=" + machines.address(RIGHT);
        machines.startHome(RIGHT, "db-1", Machines.url(real, retired), alone);
        awaitComment(real, "Record");
        Programs.run(Programs.tidemark("postgres", "adopt", "--only", Machines.url(real)))
            .requireSuccess();
        awaitComment(retired, "Record \\w+ generation [1-9]");
        machines.kill(RIGHT);
        retired.promote();
        machines.startHome(RIGHT, "db-1", retired, alone);
        awaitRefusal(machines, RIGHT);
        assertThrows(SQLException.class, () -> write(machines, RIGHT, 2));
      }
    }
  }

  private static void awaitComment(Postgres server, String regex) throws Exception {
    String count = "SELECT count(*) FROM pg_publication WHERE obj_description(oid) ~ ?";
    try (Session direct = Machines.direct(server)) {
      Eventually.expect("the record", () -> direct.read(count, regex).equals("1"));
    }
  }

  @Test
  void devSaysHowToMoveItsFolderToAnotherServer(@TempDir Path dir) throws Exception {
    try (Postgres first = Postgres.startLogical(Postgres.versions().getLast());
        Postgres next = Postgres.startLogical(Postgres.versions().getLast())) {
      List<String> flags = List.of("--sites=eu=2", "--nodes=1", "--memory=64m", "--postgres");
      String[] atFirst =
          Stream.concat(flags.stream(), Stream.of(Machines.url(first))).toArray(String[]::new);
      try (DevCluster cluster = DevCluster.start(dir, atFirst)) {
        awaitRecord(Path.of(cluster.node("db-1").dataDir(), "TIMELINES"));
      }
      ProcessBuilder again =
          Programs.tidemark("dev", "--dir=" + dir, "--base-port=" + FreePorts.block());
      again.command().addAll(flags);
      again.command().add(Machines.url(next));
      Path output = dir.resolve("again.out");
      Process dev = Programs.start(again, output);
      try {
        Eventually.within(
            DevCluster.READY_TIMEOUT,
            "the advice",
            () -> Files.readString(output).contains("adopt --id="));
        String id = Files.readString(output).replaceFirst("(?s).*adopt (--id=\\w+).*", "$1");
        Programs.run(Programs.tidemark("postgres", "adopt", id, Machines.url(next)))
            .requireSuccess();
        Eventually.within(
            DevCluster.READY_TIMEOUT,
            "dev to be ready",
            () -> Files.readString(output).contains("\nready"));
      } finally {
        Programs.kill(dev);
      }
    }
  }

  private static void awaitRefusal(Machines machines, int machine) throws Exception {
    machines.await(machine, "/readyz", "Give every home node the same --postgres. To move");
  }

  private static void awaitRecord(Path file) throws InterruptedException {
    Eventually.expect(
        "the record", () -> Files.exists(file) && Files.readString(file).startsWith("Record"));
  }

  /** Gives the list of home nodes. */
  private static String startAll(Machines machines, Postgres real, Postgres staging)
      throws Exception {
    Machines.prepare(staging);
    String both = startRight(machines, real);
    machines.startHome(WRONG, "db-2", staging, both);
    return both;
  }

  /** The same, but starts only the right node and the cache. */
  private static String startRight(Machines machines, Postgres real) throws Exception {
    Machines.prepare(real);
    String both = "db-1=%s, db-2=%s".formatted(machines.address(RIGHT), machines.address(WRONG));
    startFirst(machines, Machines.url(real), both);
    return both;
  }

  /** Starts the cache, and a cluster of one home node that then lists the others. */
  private static void startFirst(Machines machines, String url, String all) throws Exception {
    machines.startHome(RIGHT, "db-1", url, "db-1=" + machines.address(RIGHT));
    machines.awaitReady(RIGHT);
    machines.relist(RIGHT, all);
    machines.startCache(CACHE, "eu-1", "db = " + all, machines.disk(CACHE));
    machines.awaitReady(RIGHT, CACHE);
  }

  private static String read(Machines machines, int machine) throws SQLException {
    try (Session app = machines.connect(machine)) {
      return app.read("SELECT n FROM t");
    }
  }

  private static boolean write(Machines machines, int machine, int n) throws SQLException {
    try (Session app = machines.connect(machine)) {
      app.write("UPDATE t SET n = " + n);
      return true;
    }
  }

  private static String stored(Postgres server) throws SQLException {
    try (Session direct = Machines.direct(server)) {
      return direct.read("SELECT n FROM t");
    }
  }
}
