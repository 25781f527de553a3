package tidemark.e2e.postgres;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;

/** In front of PostgreSQL a watermark is no time, so the alerts need each partition's lag. */
class PartitionLagTest {
  private static final String SCHEMA =
      "CREATE TABLE item (id int PRIMARY KEY, n int); INSERT INTO item SELECT generate_series(1, 999), 0";

  @Test
  void aPartitionsLagIsInSecondsHoweverLittleIsWritten(@TempDir Path dir) throws Exception {
    try (Fronted fronted = Fronted.start(dir, 20, 2, SCHEMA)) {
      fronted.awaitLocal("SELECT sum(n) FROM item");
      fronted.cluster().fault("lag", "eu", "7");
      fronted.direct("UPDATE item SET n = 1");
      Eventually.expect("the lag to show", () -> lagOf(fronted, 7) - lagOf(fronted, 8) > 2);
      fronted.cluster().fault("heal");
      Eventually.expect("the lag to end", () -> lagOf(fronted, 7) - lagOf(fronted, 8) < 1);
    }
  }

  private static double lagOf(Fronted fronted, int partition) throws Exception {
    String series = "tidemark_partition_lag_seconds{partition=\"" + partition + "\"}";
    return fronted.cluster().metric(Fronted.FAR, series);
  }
}
