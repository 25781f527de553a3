package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.testkit.Postgres;

/** Home nodes are shut out and replaced, by the steps in docs/operations.md. */
class HomeMembersTest {
  @Test
  void aNameThatIsLeftOutCannotJoinAndOneThatIsListedCanMove(@TempDir Path dir) throws Exception {
    try (Postgres server = Postgres.startLogical(Postgres.versions().getLast());
        Machines machines = new Machines(dir, "db-1", "db-2", "db-3")) {
      Machines.prepare(server);
      String two = "db-1=%s, db-2=%s".formatted(machines.address(1), machines.address(2));
      String three = two + ", db-3=" + machines.address(3);
      machines.startHome(1, "db-1", server, two);
      machines.startHome(2, "db-2", server, two);
      machines.startHome(3, "db-3", server, three);
      machines.awaitReady(1, 2);
      machines.await(3, "/readyz", "leave it out");
      assertFalse(machines.get(1, "/v1/cluster").contains("db-3"));

      machines.relist(1, three);
      machines.awaitReady(3);
      machines.relist(1, two);
      machines.await(3, "/readyz", "leave it out");
      machines.kill(3);

      machines.kill(2);
      machines.startHome(4, "db-2", server, two);
      machines.awaitReady(4);
      machines.startHome(2, "db-2", server, two);
      machines.await(2, "/readyz", "has its name");
      machines.await(1, "/v1/cluster", "second node named db-2 runs at " + machines.address(2));

      machines.kill(1);
      Thread.sleep(5_000);
      machines.awaitReady(4);
      machines.await(2, "/readyz", "has its name");
      machines.await(4, "/v1/cluster", "second node named db-2 runs at " + machines.address(2));
    }
  }

  @Test
  void anAddressWithNoNameLetsInOnlyTheNodeThatAnswersThere(@TempDir Path dir) throws Exception {
    try (Postgres server = Postgres.startLogical(Postgres.versions().getLast());
        Machines machines = new Machines(dir, "db-1", "db-2", "db-3")) {
      String two = machines.address(1) + ", " + machines.address(2);
      for (int machine = 1; machine <= 3; machine++) {
        machines.startHome(machine, "db-" + machine, server, two);
      }
      machines.awaitReady(1, 2);
      machines.await(3, "/readyz", "leave it out");
      assertFalse(machines.get(1, "/v1/cluster").contains("db-3"));
    }
  }
}
