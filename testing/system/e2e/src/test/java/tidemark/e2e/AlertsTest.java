package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tidemark.harness.DevCluster;
import tidemark.harness.Programs;
import tidemark.harness.Session;

public class AlertsTest {
  static final String ABOUT_CERTIFICATES = "tidemark_certificate";
  private static final Path RULES = Path.of("../../../deploy/alerts.yml");

  @Test
  void eachFailureFiresItsOwnAlertAndNoOther() throws Exception {
    assumeTrue(Programs.find("promtool").isPresent(), "promtool is not installed");
    ProcessBuilder promtool =
        new ProcessBuilder("promtool", "test", "rules", "src/test/resources/alerts-test.yml");
    assertTrue(Programs.run(promtool).requireSuccess().contains("SUCCESS"));
  }

  @Test
  void theRulesAndTheManualNameOnlyMetricsThatNodesPublish() throws Exception {
    DevCluster cluster = SharedCluster.get();
    try (Session eu = cluster.session("eu-1")) {
      // Home has series for a site only once the site has asked for something.
      eu.write("SET tidemark.max_staleness = 0");
      eu.read("SELECT count(*) FROM hotels");
    }
    String published =
        cluster.get("db-1", "/metrics").body() + cluster.get("eu-1", "/metrics").body();
    // Other tests look for those that only their clusters have.
    assertEquals(
        List.of(),
        missingFrom(published).stream()
            .filter(name -> !name.startsWith(ABOUT_CERTIFICATES))
            .filter(name -> !isAboutPostgres(name))
            .filter(name -> !name.matches("tidemark_(standby|forward|transit)_.*"))
            .toList());
  }

  /** Whether only a home node in front of PostgreSQL publishes this metric. */
  public static boolean isAboutPostgres(String name) {
    return name.startsWith("tidemark_postgres") || name.startsWith("tidemark_pool");
  }

  /** The metrics that the rules, the dashboard or the manual name, and this text lacks. */
  public static List<String> missingFrom(String published) throws IOException {
    String named =
        Files.readString(RULES)
            + Files.readString(RULES.resolveSibling("dashboard.json")).replace("_bucket", "")
            + Files.readString(Path.of("../../../docs/reference/metrics.md"));
    return Pattern.compile("tidemark_\\w+")
        .matcher(named)
        .results()
        .map(MatchResult::group)
        .filter(name -> !published.contains("# TYPE " + name + " "))
        .toList();
  }

  /** The same, of those that start so. */
  public static List<String> missingFrom(String published, String prefix) throws IOException {
    return missingFrom(published).stream().filter(name -> name.startsWith(prefix)).toList();
  }
}
