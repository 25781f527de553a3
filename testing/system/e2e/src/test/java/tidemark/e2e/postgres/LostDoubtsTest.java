package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.e2e.postgres.RawClient.query;
import static tidemark.e2e.postgres.RawClient.valuesIn;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.testkit.KnownBug;

/** The home node that has a write in doubt dies, and no other may end that write's process. */
class LostDoubtsTest {
  private static final String LATE_WRITE = "UPDATE t SET v = 'belated'";

  @KnownBug(failsWith = "expected: <next> but was: <belated>")
  void aWriteWhoseDoubtIsLostDoesNotReplaceItsRolesNext(@TempDir Path dir) throws Exception {
    try (LinedHome home = LinedHome.startWithARow(dir, LATE_WRITE)) {
      BrittleLine line = home.line();
      home.fronted().direct("REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC");
      line.cutOffNextOf(home.pids());
      Eventually.expect(
          "a write in doubt",
          () -> {
            try (RawClient client = home.connect()) {
              client.send(query("DO $$BEGIN %s; COMMIT; END$$".formatted(LATE_WRITE)));
              client.until("E");
              return line.cutOffPid() != 0;
            }
          });
      ProcessHandle node = ProcessHandle.of(line.cutOffPid()).orElseThrow();
      node.destroyForcibly();
      node.onExit().join();
      line.heal();
      Eventually.expect(
          "the next write",
          () -> {
            try (RawClient client = home.connect()) {
              return valuesIn(client.run("UPDATE t SET v = 'next'")).isEmpty();
            }
          });
      line.deliver();
      assertEquals("next", home.fronted().direct("SELECT v FROM t"));
    }
  }
}
