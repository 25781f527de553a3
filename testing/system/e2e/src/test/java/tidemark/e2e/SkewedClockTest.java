package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tidemark.e2e.SharedCluster.warm;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.FreePorts;

/** Caches whose clocks are 30 s off home's, one each way. */
class SkewedClockTest {
  private static final String PRICE = "SELECT price FROM fare WHERE id = 1";

  @TempDir private Path dir;
  private final List<Process> caches = new ArrayList<>();

  @AfterEach
  void stopCaches() {
    caches.forEach(Programs::kill);
  }

  @Test
  void anOldPriceIsGoneWithinTheBoundEvenWhenTheLogStalls() throws Exception {
    assumeTrue(Programs.find("faketime").isPresent(), "faketime is not installed");
    try (DevCluster cluster = DevCluster.start(dir, "--sites=", "--nodes=1", "--empty");
        Session home = cluster.session("db-1");
        Session ahead = join(cluster, "ahead", "+30s");
        Session behind = join(cluster, "behind", "-30s")) {
      home.write("CREATE TABLE fare (id int PRIMARY KEY, price int)");
      long token = home.write("INSERT INTO fare VALUES (1, 10)");
      for (Session skewed : List.of(ahead, behind)) {
        assertEquals("10", warm(skewed.withToken(token), PRICE));
      }

      cluster.fault("stall", "home");
      home.write("UPDATE fare SET price = price + 1");
      Thread.sleep(Duration.ofSeconds(2));

      assertEquals("11", ahead.read(PRICE));
      assertEquals("11", behind.read(PRICE));
      assertTrue(
          ahead.write("UPDATE fare SET price = 12") < behind.write("UPDATE fare SET price = 13"));
    }
  }

  private Session join(DevCluster cluster, String name, String skew) throws Exception {
    int port = FreePorts.block();
    ProcessBuilder cache =
        Programs.tidemark(
            "cache",
            "--name=" + name,
            "--site=home",
            "--memory=64m",
            "--db=db-1=127.0.0.1:" + (cluster.node("db-1").sqlPort() + 2),
            "--sql-port=" + port,
            "--http-port=" + (port + 1),
            "--node-port=" + (port + 2));
    cache.command().addAll(0, List.of("faketime", "-m", "--exclude-monotonic", "-f", skew));
    Path log = dir.resolve(name + ".log");
    caches.add(Programs.start(cache, log));
    Eventually.expect(name + " to listen", () -> Files.readString(log).contains("listens on"));
    Instant logged = Instant.parse(Files.readAllLines(log).getLast().split(" ", 2)[0]);
    assertTrue(Duration.between(logged, Instant.now()).abs().toSeconds() > 15, "its clock is off");
    return new Session(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + port + "/tidemark?user=tidemark"));
  }
}
