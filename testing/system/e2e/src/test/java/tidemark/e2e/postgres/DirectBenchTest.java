package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Programs;

class DirectBenchTest {
  @Test
  void answersAreCheckedAgainstWritesThatWentStraightToPostgres(@TempDir Path dir)
      throws Exception {
    try (Fronted fronted = Fronted.start(dir, 20, 8, "SELECT 1")) {
      fronted.trustEveryone();
      Programs.Outcome run =
          Programs.run(
              Programs.tidemark(
                  "bench",
                  "--site=home=127.0.0.1:" + fronted.port("db-1"),
                  "--site=eu=127.0.0.1:" + fronted.port(Fronted.FAR),
                  "--direct=127.0.0.1:" + fronted.server().port(),
                  "--hasty",
                  "--user=app",
                  "--database=shop",
                  "--scale=0.0002",
                  "--read-rate=300",
                  "--write-rate=200",
                  "--connections=4",
                  "--warm-up=6",
                  "--ramp=6",
                  "--duration=3"));
      run.requireSuccess();
      assertTrue(
          run.output().matches("(?s).*home write price .*answers: [1-9]\\d* right, 0 wrong.*"),
          run.output());
    }
  }
}
