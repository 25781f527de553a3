package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Session;

class RefusedReadsTest {
  private static final String METRIC = "tidemark_reads_refused_total";

  @Test
  void aReadIsCountedIfThePoolRefusesItAndNotIfItFallsBack(@TempDir Path dir) throws Exception {
    try (Fronted fronted = Fronted.start(dir, 20, 1, "CREATE TABLE item (id int PRIMARY KEY)");
        Session holder = fronted.far();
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
