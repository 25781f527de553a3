package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.e2e.SharedCluster.warm;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.DevCluster;
import tidemark.harness.Session;

/** Runs with no held rows, which would hide a dropped result by recomputing it in the site. */
class PrecisionTest {
  private static final String PRICES =
      "SELECT price FROM night WHERE hotel = ? AND day BETWEEN ? AND ? ORDER BY day";
  private static final String ROOMS = "SELECT rooms FROM night WHERE hotel = 1 AND day = 1";

  @Test
  void aPriceChangeDropsOnlyTheResultsThatShowThatPrice(@TempDir Path dir) throws Exception {
    try (DevCluster cluster =
            DevCluster.start(
                dir, "--sites=eu=80", "--nodes=1", "--empty", "--cache-flag=--hold-rows=false");
        Session home = cluster.session("db-1");
        Session eu = cluster.session("eu-1")) {
      home.write(
          "CREATE TABLE night (hotel int, day int, price int, rooms int, PRIMARY KEY (hotel, day))");
      eu.withToken(
          home.write(
              "INSERT INTO night VALUES (1, 1, 10, 5), (1, 2, 20, 5), (1, 3, 30, 5), (2, 1, 40, 5)"));
      warm(eu, PRICES, 1, 1, 2);
      warm(eu, PRICES, 1, 2, 3);
      warm(eu, PRICES, 2, 1, 2);
      warm(eu, ROOMS);

      long token = home.write("UPDATE night SET price = 11 WHERE hotel = 1 AND day = 1");
      cluster.awaitWatermarks(token);
      eu.withToken(token);
      double databaseReads = cluster.metric("db-1", "tidemark_db_reads_total");

      assertEquals("20;30 from node", eu.read(PRICES, 1, 2, 3) + " from " + eu.source());
      assertEquals("40 from node", eu.read(PRICES, 2, 1, 2) + " from " + eu.source());
      assertEquals("5 from node", eu.read(ROOMS) + " from " + eu.source());
      assertEquals(databaseReads, cluster.metric("db-1", "tidemark_db_reads_total"));
      assertEquals("11;20 from home", eu.read(PRICES, 1, 1, 2) + " from " + eu.source());
    }
  }
}
