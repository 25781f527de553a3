package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.e2e.AlertsTest;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

class LostLinkTest {
  @Test
  void aCacheThatStartsWithoutItsLinkServesThroughAnotherSite(@TempDir Path dir) throws Exception {
    try (Postgres server = Postgres.startLogical(Postgres.versions().getLast());
        Machines machines = new Machines(dir, "db-1", "ap-1", "eu-1")) {
      Machines.prepare(server);
      String db = "db-1=" + machines.address(1);
      String nowhere = machines.address(4);
      machines.startHome(1, "db-1", server, db);
      machines.startCache(2, "ap-1", "db = " + db, "transit-port = " + machines.sparePort(2));
      machines.startCache(
          3,
          "eu-1",
          "db = db-1=" + nowhere,
          "transit = %s, 127.0.0.1:%d".formatted(nowhere, machines.sparePort(2)));

      machines.awaitReady(3);
      try (Session app = machines.connect(3)) {
        app.write("UPDATE t SET n = 2");
        assertEquals("2", app.read("SELECT n FROM t"));
      }
      machines.await(1, "/v1/cluster", "The transit at " + nowhere + " does not answer eu-1");
      machines.await(1, "/v1/cluster", "Site ap carries the traffic between home and eu-1");
      assertEquals(
          List.of(), AlertsTest.missingFrom(machines.get(2, "/metrics"), "tidemark_transit_"));
    }
  }
}
