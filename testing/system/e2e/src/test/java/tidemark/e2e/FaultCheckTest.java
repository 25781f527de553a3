package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.DevCluster;
import tidemark.harness.Programs;

class FaultCheckTest {
  @Test
  void noPromiseBreaksWhileALeaderARelayAndALinkFail(@TempDir Path dir) throws Exception {
    try (DevCluster cluster =
        DevCluster.start(
            dir,
            "--empty",
            "--sites=eu=80",
            "--nodes=1",
            "--site-nodes=eu=2",
            "--db-nodes=3",
            "--loss=1")) {
      String report =
          Programs.run(
                  Programs.tidemark(
                      "check",
                      "--dir=" + cluster.dir(),
                      "--seed=1",
                      "--duration=15",
                      "--speed=0.25",
                      "--overlap",
                      "--faults=kill-leader,pause-relay,cut-site"))
              .requireSuccess();
      for (String fault : List.of("kill-leader", "pause-relay", "cut-site")) {
        assertTrue(report.contains(" s  " + fault), report);
      }
    }
  }
}
