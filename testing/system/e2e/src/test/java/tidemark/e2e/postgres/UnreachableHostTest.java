package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import tidemark.harness.Programs;
import tidemark.testkit.FreePorts;
import tidemark.testkit.Postgres;

/** The URL lists a standby at which nothing answers, as after a slip of the pen. */
class UnreachableHostTest {
  @Test
  void theCheckNamesIt() throws Exception {
    String standby = "127.0.0.1:" + FreePorts.one();
    String output = run("check", standby).requireSuccess();
    assertTrue(output.contains("note: cannot log in at " + standby), output);
  }

  @Test
  void aRemovalThatMayLeaveASlotThereFails() throws Exception {
    Programs.Outcome outcome = run("remove", "127.0.0.1:" + FreePorts.one());
    assertTrue(outcome.output().contains("a slot may be left"), outcome.output());
    assertEquals(1, outcome.exitCode());
  }

  private static Programs.Outcome run(String command, String standby) throws Exception {
    try (Postgres primary = Postgres.startLogical(Postgres.versions().getLast())) {
      String url =
          "postgresql://tidemark@127.0.0.1:%d,%s/postgres".formatted(primary.port(), standby);
      return Programs.run(Programs.tidemark("postgres", command, url));
    }
  }
}
