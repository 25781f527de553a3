package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.DevCluster;
import tidemark.harness.Programs;
import tidemark.testkit.Postgres;

class FaultCheckTest {
  @Test
  void noPromiseBreaksWhileALeaderARelayAndALinkFail(@TempDir Path dir) throws Exception {
    check(dir, "--empty");
  }

  @Test
  void norInFrontOfPostgres(@TempDir Path dir) throws Exception {
    try (Postgres server = Postgres.startLogical(Postgres.versions().getLast())) {
      String address = "127.0.0.1:" + server.port();
      try (Connection admin =
              DriverManager.getConnection(
                  "jdbc:postgresql://" + address + "/postgres?user=tidemark");
          Statement sql = admin.createStatement()) {
        sql.execute("CREATE DATABASE tidemark");
      }
      check(dir, "--postgres=postgresql://tidemark@" + address + "/tidemark");
    }
  }

  private static void check(Path dir, String database) throws Exception {
    try (DevCluster cluster =
        DevCluster.start(
            dir,
            database,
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
