package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Session;
import tidemark.testkit.Deadline;

@SharesCluster
class RefusedReadsTest {
  private static final String METRIC = "tidemark_reads_refused_total";

  private static final int CONNECTIONS = 100;

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    String schema =
        "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE quiet (LIKE item INCLUDING ALL)";
    fronted = Fronted.start(dir, 20, 1, schema);
  }

  @AfterAll
  static void stop() throws IOException {
    if (fronted != null) {
      fronted.close();
    }
  }

  /** A bulk update stalls the stream in the same way, but for a time that a test cannot choose. */
  @Test
  @Deadline
  void aShortStallRefusesNoReadThoughAllConnectionsReadAtOnce() throws Exception {
    String count = "SELECT count(*) FROM quiet";
    fronted.awaitLocal(count);
    List<RawClient> clients = new ArrayList<>();
    try (Session holder = fronted.admin()) {
      for (int i = 0; i < CONNECTIONS; i++) {
        clients.add(new RawClient(fronted.port(Fronted.FAR), "app"));
        clients.getLast().run("DELETE FROM quiet");
      }
      holder.jdbc().setAutoCommit(false);
      String sender = fronted.direct("SELECT max(active_pid) FROM pg_replication_slots");
      signal("-STOP", sender);
      try {
        // No proof of freshness lasts longer.
        Thread.sleep(2_200);
        holder.jdbc().createStatement().execute("LOCK quiet");
        for (RawClient client : clients) {
          client.send(RawClient.query(count));
        }
        Thread.sleep(500);
        holder.jdbc().rollback();
      } finally {
        signal("-CONT", sender);
      }
      for (RawClient client : clients) {
        assertEquals("0", RawClient.valuesIn(client.until("Z")));
      }
    } finally {
      for (RawClient client : clients) {
        client.close();
      }
    }
  }

  @Test
  void aReadIsCountedIfThePoolRefusesItAndNotIfItFallsBack() throws Exception {
    try (Session holder = fronted.far();
        Session reader = fronted.far()) {
      fronted.awaitLocal("SELECT count(*) FROM item");
      holder.jdbc().setAutoCommit(false);
      holder.write("INSERT INTO item VALUES (1)");
      double before = fronted.cluster().metric(Fronted.FAR, METRIC);
      SQLException refusal = assertThrows(SQLException.class, () -> reader.read("SELECT random()"));
      assertEquals("53000", refusal.getSQLState());
      assertEquals(before + 1, fronted.cluster().metric(Fronted.FAR, METRIC), "refusals counted");

      holder.jdbc().commit();
      reader.write("SET tidemark.max_staleness = 0");
      String sender = fronted.direct("SELECT max(active_pid) FROM pg_replication_slots");
      signal("-STOP", sender);
      try {
        // Long enough for the cache's own lookup to fail, and not merely be given up.
        for (int id = 2; id < 6; id++) {
          fronted.direct("INSERT INTO item VALUES (%d)".formatted(id));
          assertEquals(String.valueOf(id), reader.read("SELECT count(*) FROM item"));
        }
      } finally {
        signal("-CONT", sender);
      }
      assertEquals(before + 1, fronted.cluster().metric(Fronted.FAR, METRIC), "fallbacks counted");
    }
  }

  private static void signal(String signal, String pid) throws Exception {
    assertEquals(0, new ProcessBuilder("kill", signal, pid).start().waitFor());
  }
}
