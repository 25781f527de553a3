package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.e2e.postgres.Groups.last;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.testkit.Deadline;
import tidemark.testkit.KnownBug;
import tidemark.testkit.Postgres;

/** The other home nodes end the server processes of one that has stalled. */
@Deadline
class StalledGatewayTest {
  private static final String NODE = "db-2";

  /** Home's own, and one whose processes home's has no right to signal. */
  private static final List<String> ROLES = List.of("app", "clerk");

  private static final String LOCKS =
      "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 7";

  @Test
  void aPausedNodeLosesItsLocksAndOneThatIsOnlyCutOffKeepsThem(@TempDir Path dir) throws Exception {
    List<RawClient> clients = new ArrayList<>();
    try (Fronted fronted = start(dir)) {
      fronted.direct("CREATE ROLE capped LOGIN CONNECTION LIMIT 2");
      hold(fronted, "capped", "SELECT 1 FROM pg_advisory_lock_shared(7)", clients);
      for (String role : ROLES) {
        hold(fronted, role, "BEGIN; SELECT 1 FROM pg_advisory_xact_lock_shared(7)", clients);
        hold(fronted, role, "SELECT 1 FROM pg_advisory_lock_shared(7)", clients);
      }
      fronted.cluster().fault("heal");
      fronted.direct("SELECT pg_sleep(2)");

      fronted.cluster().fault("cut", NODE);
      fronted.direct("SELECT pg_sleep(6)");
      assertEquals("5", fronted.direct(LOCKS));
      Eventually.expect(
          "another node to have the role's last connection",
          () -> {
            try (RawClient client = new RawClient(fronted.port(Fronted.FAR), "capped")) {
              return last(client, "SELECT 1 FROM pg_sleep(0)").equals("1");
            }
          });

      pauseUntilLocksGo(fronted, Duration.ofSeconds(20));
    } finally {
      closeAll(clients);
    }
  }

  @KnownBug(failsWith = "for the locks to go")
  void aPausedNodeThatHoldsAllOfARolesConnectionsLosesItsLocks(@TempDir Path dir) throws Exception {
    List<RawClient> clients = new ArrayList<>();
    try (Fronted fronted = start(dir)) {
      hold(fronted, "clerk", "SELECT 1 FROM pg_advisory_lock_shared(7)", clients);
      fronted.cluster().fault("heal");
      fronted.direct("SELECT pg_sleep(2)");
      fronted.direct("ALTER ROLE clerk CONNECTION LIMIT 1");
      pauseUntilLocksGo(fronted, Duration.ofSeconds(10));
    } finally {
      closeAll(clients);
    }
  }

  /** It leaves the node cut off, so that its own clients have no other gateway. */
  private static Fronted start(Path dir) throws Exception {
    String schema = "CREATE TABLE t (id int PRIMARY KEY)";
    Fronted fronted =
        Fronted.start(dir, Postgres.versions().getLast(), "", 20, 30, schema, "--db-nodes=3");
    fronted.direct("CREATE ROLE clerk LOGIN");
    fronted.trustEveryone();
    fronted.cluster().fault("cut", NODE);
    return fronted;
  }

  private static void pauseUntilLocksGo(Fronted fronted, Duration limit) throws Exception {
    fronted.cluster().fault("pause", NODE);
    try {
      Eventually.within(limit, "the locks to go", () -> fronted.direct(LOCKS).equals("0"));
    } finally {
      fronted.cluster().fault("resume", NODE);
    }
  }

  private static void closeAll(List<RawClient> clients) throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
  }

  private static void hold(Fronted fronted, String role, String lock, List<RawClient> clients)
      throws IOException, InterruptedException {
    Eventually.expect(
        "a session",
        () -> {
          clients.add(new RawClient(fronted.port(NODE), role));
          return last(clients.getLast(), "SELECT 1 FROM pg_sleep(0)").equals("1");
        });
    assertEquals("1", last(clients.getLast(), lock));
  }
}
