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
  void aReadThatThePoolRefusesIsCounted(@TempDir Path dir) throws Exception {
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
    }
  }
}
