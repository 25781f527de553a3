package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.testkit.KnownBug;
import tidemark.testkit.Postgres;

/** A home node's file names another server, which has the same database and roles. */
class WrongPostgresTest {
  private static final int RIGHT = 1;
  private static final int WRONG = 2;
  private static final int CACHE = 3;
  private static final int WRITES = 12;

  @Test
  void aNodeThatIsTurnedAwayRunsNothingEvenOnceTheOthersHaveDied(@TempDir Path dir)
      throws Exception {
    try (Postgres real = Postgres.startLogical(Postgres.versions().getLast());
        Postgres staging = Postgres.startLogical(Postgres.versions().getLast());
        Machines machines = new Machines(dir, "db-1", "db-2", "eu-1")) {
      String both = startAll(machines, real, staging);
      machines.await(WRONG, "/readyz", ") to mirror, but db-1 is given");

      for (int n = 2; n < WRITES; n++) {
        int value = n;
        int machine = n % 2 == 0 ? WRONG : CACHE;
        Eventually.expect("a write", () -> write(machines, machine, value));
        assertEquals("1", stored(staging));
        assertEquals("" + n, stored(real));
      }

      machines.kill(RIGHT);
      assertThrows(SQLException.class, () -> write(machines, CACHE, WRITES));
      assertThrows(SQLException.class, () -> write(machines, WRONG, WRITES));
      machines.startHome(RIGHT, "db-1", real, both);
      machines.kill(WRONG);
      Eventually.expect("a write", () -> write(machines, CACHE, WRITES));
      assertEquals("1", stored(staging));
    }
  }

  @KnownBug(failsWith = "a write went to the wrong server")
  void norDoesOneThatStartsWhileTheOthersAreDown(@TempDir Path root) throws Exception {
    try (Postgres real = Postgres.startLogical(Postgres.versions().getLast());
        Postgres staging = Postgres.startLogical(Postgres.versions().getLast());
        Machines machines =
            new Machines(Files.createTempDirectory(root, "run"), "db-1", "db-2", "eu-1")) {
      String both = startAll(machines, real, staging);
      machines.kill(RIGHT);
      machines.kill(WRONG);
      machines.startHome(WRONG, "db-2", staging, both);
      Eventually.expect(
          "a write, or the node to be turned away",
          () ->
              machines.get(WRONG, "/readyz").contains("the same --postgres")
                  || write(machines, CACHE, 2));
      assertEquals("1", stored(staging), "a write went to the wrong server");
    }
  }

  /** Gives the list of home nodes. */
  private static String startAll(Machines machines, Postgres real, Postgres staging)
      throws Exception {
    Machines.prepare(real);
    Machines.prepare(staging);
    String both = "db-1=%s, db-2=%s".formatted(machines.address(RIGHT), machines.address(WRONG));
    machines.startHome(RIGHT, "db-1", real, both);
    machines.startCache(CACHE, "eu-1", "db = " + both);
    machines.awaitReady(RIGHT, CACHE);
    machines.startHome(WRONG, "db-2", staging, both);
    return both;
  }

  private static boolean write(Machines machines, int machine, int n) throws SQLException {
    try (Session app = machines.connect(machine)) {
      app.write("UPDATE t SET n = " + n);
      return true;
    }
  }

  private static String stored(Postgres server) throws SQLException {
    try (Session direct = Machines.direct(server)) {
      return direct.read("SELECT n FROM t");
    }
  }
}
