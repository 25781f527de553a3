package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.harness.StatusPage;

/** What the page and the command say of nodes that are cut off, dead, behind or without a disk. */
class StatusFaultsTest {
  private static final String[] SMALL = {"--sites=eu=80", "--nodes=1", "--memory=64m", "--empty"};
  private static final String MISSING_METRIC = "tidemark_nodes_missing{site=\"eu\"}";
  private static final String SITE_MISSING = "Site eu is missing: eu-1 has not reported for \\d+ s";

  @TempDir private Path dir;

  @Test
  void aLostSiteStaysMissingAcrossRestartsUntilItIsForgotten() throws Exception {
    try (StatusPage page = new StatusPage();
        DevCluster cluster = DevCluster.start(dir, SMALL)) {
      page.visit(cluster, "eu-1");
      page.await("#nodes", "eu-1\teu\trelay\tready");
      page.await("#problems", "^Nothing is wrong");
      assertEquals(1, status(cluster, "--forget=eu-1").exitCode());

      cluster.fault("cut", "eu");
      page.await("#problems", "^eu-1 refuses reads\\..*eu-1 reaches no leading home node");
      cluster.fault("kill", "eu-1");
      page.await("#problems", "^eu-1 has not answered since \\d\\d:\\d\\d:\\d\\d");
      assertEquals(
          "grayscale(1)",
          page.run("return getComputedStyle(document.querySelector('main')).filter"));

      restartDatabase(cluster);
      page.visit(cluster, "home-1");
      page.await("#problems", "^" + SITE_MISSING);
      page.await("#nodes tbody tr", "^eu-1\teu\tcache\tmissing for \\d+ s(\t–){7}$");
      page.await("#sites tbody tr", "^eu\t–\t0 of 1(\t–){5}$");
      String printed = status(cluster).requireSuccess();
      assertTrue(
          printed.matches("(?s)CRITICAL +" + SITE_MISSING + ".*missing( +-){7}\n.*"), printed);
      assertEquals(1, cluster.metric("db-1", MISSING_METRIC));

      assertTrue(status(cluster, "--forget=eu-1").requireSuccess().contains("is forgotten"));
      page.await("#problems", "^Nothing is wrong");
      assertEquals(0, cluster.metric("db-1", MISSING_METRIC));
      restartDatabase(cluster);
      assertFalse(status(cluster).requireSuccess().contains("eu-1"));

      cluster.fault("heal");
      cluster.fault("start", "eu-1");
      page.await("#nodes", "eu-1\teu\trelay\tready");
    }
  }

  @Test
  void aStalledLogAndAFailedDiskAreNamedAndComeFirst() throws Exception {
    try (StatusPage page = new StatusPage();
        DevCluster cluster = DevCluster.start(dir, SMALL)) {
      page.visit(cluster, "db-1");
      cluster.fault("stall", "eu");
      try (Session home = cluster.session("home-1")) {
        home.write("CREATE TABLE note (id int PRIMARY KEY)");
      }
      page.await("#problems", "^The whole log is \\d+ s behind at eu-1");
      page.await("#nodes tbody tr", "^eu-1\teu\trelay\tready\t\\d+ s\t");
      cluster.fault("heal");

      cluster.fault("kill", "home-1");
      Path disk = Path.of(cluster.node("home-1").dataDir());
      Files.move(disk, dir.resolve("unplugged"));
      // The cache can neither take nor delete a folder in its lock's place.
      Files.createDirectories(disk.resolve("cached-rows/lock"));
      cluster.fault("start", "home-1");
      page.await("#problems", "^The disk of home-1 failed");
      page.await("#nodes tbody tr", "^home-1\t.*\tfailed .* ago\t");
    }
  }

  @Test
  void aCacheThatWarmsOverAThinLinkIsCalledCold() throws Exception {
    try (StatusPage page = new StatusPage();
        DevCluster cluster =
            DevCluster.start(
                dir,
                "--sites=eu=80",
                "--nodes=1",
                "--empty",
                "--link-mbit=1",
                "--cache-flag=--pin=note")) {
      cluster.fault("kill", "eu-1");
      try (Session home = cluster.session("home-1")) {
        home.write("CREATE TABLE note (id uuid PRIMARY KEY)");
        home.write("INSERT INTO note SELECT gen_random_uuid() FROM generate_series(1, 200000)");
      }
      Files.move(Path.of(cluster.node("eu-1").dataDir()), dir.resolve("replaced"));
      page.visit(cluster, "db-1");
      cluster.fault("start", "eu-1");
      page.await("#problems", "eu-1 is cold, with \\d+% of its rows");
    }
  }

  private static void restartDatabase(DevCluster cluster) throws Exception {
    cluster.fault("kill", "db-1");
    cluster.fault("start", "db-1");
    Eventually.expect(
        "the database and its neighbour",
        () -> status(cluster).output().matches("(?s).*leader +ready.*home-1 +home +\\w+ +ready.*"));
  }

  private static Programs.Outcome status(DevCluster cluster, String... flags) throws Exception {
    ProcessBuilder status = Programs.tidemark("status", "--url=" + cluster.url("home-1", ""));
    status.command().addAll(List.of(flags));
    return Programs.run(status);
  }
}
