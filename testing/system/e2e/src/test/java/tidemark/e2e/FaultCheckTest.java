package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.DevCluster;
import tidemark.harness.Programs;
import tidemark.testkit.Deadline;
import tidemark.testkit.Postgres;

@Deadline
class FaultCheckTest {
  private static final List<String> USUAL = List.of("kill-leader", "pause-relay", "cut-site");

  @Test
  void noPromiseBreaksWhileALeaderARelayAndALinkFail(@TempDir Path dir) throws Exception {
    check(dir, "--empty", USUAL, "--overlap");
  }

  @Test
  void noPromiseBreaksInFrontOfPostgresWhileALeaderARelayAndALinkFail(@TempDir Path dir)
      throws Exception {
    String report = checkInFrontOfPostgres(dir, USUAL, "--overlap", "--pool");
    assertTrue(report.matches("(?s).*connections read its write +[1-9].*"), report);
  }

  @Test
  void writesInDoubtKeepTheirOrderThroughPausesAndCuts(@TempDir Path dir) throws Exception {
    String report = checkInFrontOfPostgres(dir, List.of("pause-follower", "cut-site"), "--doubt");
    assertTrue(report.matches("(?s).*its client's next +[1-9].*"), report);
  }

  private static String checkInFrontOfPostgres(Path dir, List<String> faults, String... flags)
      throws Exception {
    try (Postgres server = Postgres.startLogical(Postgres.versions().getLast())) {
      String address = "127.0.0.1:" + server.port();
      try (Connection admin =
              DriverManager.getConnection(
                  "jdbc:postgresql://" + address + "/postgres?user=tidemark");
          Statement sql = admin.createStatement()) {
        sql.execute("CREATE DATABASE tidemark");
      }
      return check(dir, "--postgres=postgresql://tidemark@" + address + "/tidemark", faults, flags);
    }
  }

  private static String check(Path dir, String database, List<String> faults, String... flags)
      throws Exception {
    try (DevCluster cluster =
        DevCluster.start(
            dir,
            database,
            "--sites=eu=80",
            "--nodes=1",
            "--site-nodes=eu=2",
            "--db-nodes=3",
            "--loss=1")) {
      List<String> arguments =
          new ArrayList<>(
              List.of(
                  "check",
                  "--dir=" + cluster.dir(),
                  "--seed=1",
                  "--duration=15",
                  "--speed=0.25",
                  "--faults=" + String.join(",", faults)));
      arguments.addAll(List.of(flags));
      String report =
          Programs.run(Programs.tidemark(arguments.toArray(String[]::new))).requireSuccess();
      for (String fault : faults) {
        assertTrue(report.contains(" s  " + fault), report);
      }
      return report;
    }
  }
}
