package tidemark.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.DevCluster;
import tidemark.testkit.Postgres;

/** A real cluster against PostgreSQL, through pgjdbc. */
class ClusterTest {
  @TempDir static Path folder;
  private static Postgres server;
  private static DevCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    server = Postgres.start();
    cluster =
        DevCluster.start(
            folder,
            "--sites=eu=2",
            "--nodes=1",
            "--site-nodes=eu=2",
            "--memory=" + System.getProperty("memory", "64m"),
            "--loss=0",
            "--empty");
  }

  @AfterAll
  static void stop() throws Exception {
    try (Postgres _ = server;
        DevCluster _ = cluster) {
      // Either is null if it did not start.
    }
  }

  @ParameterizedTest(name = "binary: {0}")
  @ValueSource(booleans = {false, true})
  void cachedAnswersEqualPostgresqls(boolean binary) throws Exception {
    try (JdbcEngine postgres = JdbcEngine.to(server, binary);
        SitesEngine sites = new SitesEngine(cluster, binary)) {
      Comparison comparison = new Comparison(postgres, sites);
      for (long seed : Scenario.seeds(5)) {
        // Different stories for the two formats.
        new Scenario(binary ? ~seed : seed, comparison, true).play();
      }
      System.out.println("reads by source: " + sites.sources());
      comparison.assertAgreed();
      assertTrue(sites.sources().containsKey("node"), "no answer came from a cache");
    }
  }

  @Test
  void largeTablesAndBulkWritesGiveTheSameAnswers() throws Exception {
    try (JdbcEngine postgres = JdbcEngine.to(server, false);
        SitesEngine sites = new SitesEngine(cluster, false)) {
      Comparison comparison = new Comparison(postgres, sites);
      for (long seed : Scenario.seeds(1)) {
        new LargeScenario(seed, comparison).play();
      }
      System.out.println("reads by source: " + sites.sources());
      comparison.assertAgreed();
    }
  }

  @Test
  void edgeCasesHaveTheSameOutcomes() throws Exception {
    try (JdbcEngine postgres = JdbcEngine.to(server, false);
        SitesEngine sites = new SitesEngine(cluster, false)) {
      Comparison comparison = new Comparison(postgres, sites);
      Edges.play(comparison);
      comparison.assertAgreed();
    }
  }

  @Test
  void toolsSeeTheSameSchema() throws Exception {
    int port = cluster.node("home-1").sqlPort();
    String expected = SchemaReport.of(server.port(), "postgres");
    assertTrue(expected.contains("Check constraints:") && !expected.contains("ERROR"), expected);
    assertEquals(expected, SchemaReport.of(port, "tidemark"));
  }
}
