package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;

/** A row goes from PostgreSQL with no word in the stream, and the repair reaches the site. */
class VerifyTest {
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, n int);
      INSERT INTO item SELECT g, g FROM generate_series(1, 1000) g;
      """;

  private static final String SUM = "SELECT sum(n) FROM item";

  @Test
  void aSiteLosesTheRowThatVerifyFinds(@TempDir Path dir) throws Exception {
    try (Fronted fronted = Fronted.start(dir, 10, 4, SCHEMA);
        Session far = fronted.far()) {
      Eventually.expect(
          "the site to answer", () -> far.read(SUM) != null && far.source().equals("node"));
      ProcessBuilder verify =
          Programs.tidemark("postgres", "verify", "--data-dir=" + dir.resolve("nodes/db-1"));
      String report = Programs.run(verify).requireSuccess();
      assertTrue(report.contains("public.item: equal, 1,000 rows"), report);

      fronted.direct("CREATE EXTENSION pg_surgery");
      fronted.direct("SELECT heap_force_kill('item', ARRAY['(0,7)'::tid])");
      Programs.Outcome outcome = Programs.run(verify);
      String metrics = fronted.cluster().get("db-1", "/metrics").body();
      assertTrue(metrics.matches("(?s).*\ntidemark_postgres_wrong_rows_total 1\\b.*"), metrics);
      // The background check may have been first.
      assertEquals(
          outcome.output().contains("item: equal") ? 0 : 1, outcome.exitCode(), outcome.output());
      Eventually.expect(
          "the site to answer from the repaired rows",
          () -> far.read(SUM).equals("500493") && far.source().equals("node"));
    }
  }
}
