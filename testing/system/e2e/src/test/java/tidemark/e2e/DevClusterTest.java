package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.SharedCluster.warm;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.Keys;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;

@ExtendWith(SharedCluster.class)
class DevClusterTest {
  private static final String[] HOME_ONLY = {"--sites=", "--nodes=1", "--empty"};

  @TempDir private Path dir;

  @Test
  void stoppingEndsEveryProcessAndStartingAgainKeepsTheData() throws Exception {
    List<ProcessHandle> processes;
    try (DevCluster cluster = DevCluster.start(dir, HOME_ONLY)) {
      try (Session home = cluster.session("home-1")) {
        home.write("CREATE TABLE note (id int PRIMARY KEY)");
        home.write("INSERT INTO note VALUES (7)");
      }
      long firstPid = cluster.node("home-1").pid();
      cluster.fault("kill", "home-1");
      assertEquals(firstPid, cluster.node("home-1").pid());
      assertTrue(status(cluster).matches("(?s).*home-1 +home +cache +dead.*"));
      cluster.fault("start", "home-1");
      assertNotEquals(firstPid, cluster.node("home-1").pid());
      cluster.fault("pause", "home-1");
      Eventually.expect(
          "status to show both nodes",
          () ->
              status(cluster)
                  .matches("(?s).*db-1 +home +leader +ready.*home-1 +home +cache +paused.*"));
      assertTrue(
          Programs.run(Programs.tidemark("dev", "--dir=" + dir))
              .output()
              .contains("another dev cluster is running"));
      processes = processes(cluster);
    }
    assertTrue(processes.stream().noneMatch(ProcessHandle::isAlive));
    assertTrue(
        Programs.run(Programs.tidemark("fault", "--dir=" + dir, "heal"))
            .output()
            .contains("no dev cluster is running"));

    try (DevCluster cluster = DevCluster.start(dir, HOME_ONLY);
        Session home = cluster.session("home-1")) {
      assertEquals("7", home.read("SELECT id FROM note"));
      cluster.fault("pause", "home-1");
      List<ProcessHandle> orphans = processes(cluster);
      cluster.process().destroyForcibly();
      Eventually.expect(
          "the nodes to end with dev",
          () -> orphans.stream().allMatch(node -> node.info().command().isEmpty()));
    }
  }

  @Test
  void aMistakenFaultIsExplained() throws Exception {
    Map<String, String> explanations =
        Map.of(
            "explode eu", "is not an action",
            "kill", "expected `kill NODE`",
            "kill mars-1", "no node 'mars-1'",
            "start eu-1", "already running",
            "lag mars 1", "no site 'mars'",
            "slow eu 64", "from 0 to 63");
    for (Map.Entry<String, String> mistake : explanations.entrySet()) {
      ProcessBuilder fault = Programs.tidemark("fault", "--dir=" + SharedCluster.get().dir());
      fault.command().addAll(List.of(mistake.getKey().split(" ", -1)));
      Programs.Outcome outcome = Programs.run(fault);
      assertEquals(1, outcome.exitCode());
      assertTrue(outcome.output().contains(mistake.getValue()), outcome.output());
    }
  }

  @Test
  void aCutLeaderIsReplacedAndALagOutlastsIt() throws Exception {
    try (DevCluster cluster =
            DevCluster.start(dir, "--sites=eu=80", "--nodes=1", "--db-nodes=3", "--empty");
        Session eu = cluster.session("eu-1")) {
      eu.write("CREATE TABLE note (id int PRIMARY KEY)");
      String leader = leader(cluster);
      cluster.fault("lag", "eu", "" + Keys.partition(Keys.of(1L)));
      cluster.fault("cut", leader);

      Eventually.expect(
          "a new leader", () -> eu.write("INSERT INTO note VALUES (1) ON CONFLICT DO NOTHING") > 0);
      assertEquals("1", eu.read("SELECT id FROM note"));
      Eventually.expect(
          "the old leader to give up", () -> cluster.get(leader, "/readyz").statusCode() == 503);
      assertTrue(cluster.metric("eu-1", "tidemark_watermark") < (double) eu.token());

      cluster.fault("heal");
      cluster.awaitWatermarks(eu.token());
      cluster.fault("add", "eu");
      cluster.awaitReady("eu-2");
      try (Session added = cluster.session("eu-2")) {
        assertEquals("1", warm(added.withToken(eu.token()), "SELECT id FROM note"));
      }
    }
  }

  @Test
  void aRestoreBringsBackTheBackupAndRefusesTheTokensThatItLost(@TempDir Path backups)
      throws Exception {
    try (DevCluster cluster = DevCluster.start(dir, HOME_ONLY);
        Session home = cluster.session("home-1")) {
      Path data = Path.of(cluster.node("db-1").dataDir());
      Path backup = backups.resolve("monday");
      home.write("CREATE TABLE note (id int PRIMARY KEY)");
      long kept = home.write("INSERT INTO note VALUES (1)");
      Programs.run(Programs.tidemark("backup", "--data-dir=" + data, "--to=" + backup))
          .requireSuccess();
      long lost = home.write("INSERT INTO note VALUES (2)");
      assertEquals("1;2", warm(home, "SELECT id FROM note ORDER BY id"));
      long lostTable = home.write("CREATE TABLE later (id int PRIMARY KEY)");

      cluster.fault("stop", "db-1");
      ProcessBuilder restore =
          Programs.tidemark("restore", "--from=" + backup, "--data-dir=" + data);
      assertEquals(1, Programs.run(restore).exitCode(), "a restore must not overwrite data");
      Files.move(data, backups.resolve("damaged"));
      Programs.run(restore).requireSuccess();
      Path elsewhere = backups.resolve("new/db-1");
      Programs.run(Programs.tidemark("restore", "--from=" + backup, "--data-dir=" + elsewhere))
          .requireSuccess();
      assertEquals(
          PosixFilePermissions.fromString("rwxr-xr-x"),
          Files.getPosixFilePermissions(elsewhere.getParent()));
      assertEquals(
          PosixFilePermissions.fromString("rwx------"), Files.getPosixFilePermissions(elsewhere));
      cluster.fault("start", "db-1");

      Eventually.expect(
          "the cache to rejoin",
          () -> cluster.metric("home-1", "tidemark_recovered_watermark") > (double) lost);
      cluster.awaitReady("home-1");
      try (Session after = cluster.session("home-1")) {
        assertEquals("1", after.withToken(kept).read("SELECT id FROM note ORDER BY id"));
        after.read("SELECT tidemark.use_token(?)", Long.toString(lost));
        assertEquals(
            "22023",
            assertThrows(SQLException.class, () -> after.read("SELECT id FROM note ORDER BY id"))
                .getSQLState());
        after.read("SELECT tidemark.use_token(?)", Long.toString(lostTable));
        assertEquals(
            "22023",
            assertThrows(SQLException.class, () -> after.read("SELECT id FROM later"))
                .getSQLState());
      }
    }
  }

  private static String leader(DevCluster cluster) throws Exception {
    for (String replica : List.of("db-1", "db-2", "db-3")) {
      if (cluster.metric(replica, "tidemark_db_leader") == 1) {
        return replica;
      }
    }
    throw new AssertionError("no replica leads");
  }

  private static String status(DevCluster cluster) throws Exception {
    return Programs.run(Programs.tidemark("status", "--dir=" + cluster.dir())).requireSuccess();
  }

  private static List<ProcessHandle> processes(DevCluster cluster) {
    return cluster.nodes().stream()
        .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
        .toList();
  }
}
