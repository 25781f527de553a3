package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;

/** Repairs and bulk changes reach a site as differences from the rows that it holds. */
@SharesCluster
class RepairedRowsTest {
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, n int);
      INSERT INTO item SELECT g, g FROM generate_series(1, 1000) g;
      CREATE TABLE offer (id int PRIMARY KEY, city int, price int, note text);
      INSERT INTO offer SELECT g, g % 10, g * 7 % 1000, 'rate ' || g FROM generate_series(1, 70000) g;
      UPDATE offer SET note = (SELECT string_agg(md5(id || '.' || n), '') FROM generate_series(1, 200) n)
      WHERE id % 1000 BETWEEN 11 AND 13;
      CREATE INDEX ON offer (city);
      """;

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 10, 4, SCHEMA);
  }

  @AfterAll
  static void stop() throws Exception {
    fronted.close();
  }

  /** The row goes from PostgreSQL with no word in the stream. */
  @Test
  void aSiteLosesTheRowThatVerifyFinds() throws Exception {
    String sum = "SELECT sum(n) FROM item";
    awaitEqualInSite(List.of(sum, "SELECT note FROM offer WHERE id = 1"));
    Path home = fronted.cluster().dir().resolve("nodes/db-1");
    ProcessBuilder verify = Programs.tidemark("postgres", "verify", "--data-dir=" + home);
    String report = Programs.run(verify).requireSuccess();
    assertTrue(report.contains("public.item: equal, 1,000 rows"), report);

    fronted.direct("CREATE EXTENSION pg_surgery");
    fronted.direct("SELECT heap_force_kill('item', ARRAY['(0,7)'::tid])");
    Programs.Outcome outcome = Programs.run(verify);
    assertEquals(1, fronted.cluster().metric("db-1", "tidemark_postgres_wrong_rows_total"));
    // The background check may have been first.
    assertEquals(
        outcome.output().contains("item: equal") ? 0 : 1, outcome.exitCode(), outcome.output());
    awaitEqualInSite(List.of(sum));
    ProcessBuilder status = Programs.tidemark("status", "--dir=" + fronted.cluster().dir());
    Eventually.expect(
        "status to say so", () -> Programs.run(status).output().contains("found to differ"));
  }

  @Test
  void aSiteKeepsItsRowsThroughABulkChange() throws Exception {
    String sums =
        "SELECT count(*), sum(price), sum(id), max(note), sum(length(note)) FROM offer WHERE ";
    List<String> reads =
        List.of(sums + "city = 3", sums + "id BETWEEN 60000 AND 71000", sums + "id < 9000");
    awaitEqualInSite(reads);
    for (int round = 1; round <= 2; round++) {
      fronted.direct(
          """
          UPDATE offer SET price = price * 2 + id %% 3, note = CASE WHEN id %% 9 > 0 THEN note END;
          DELETE FROM offer WHERE id %% 50 = %1$d;
          UPDATE offer SET city = 3 WHERE id %% 1000 = 10 + %1$d;
          INSERT INTO offer VALUES (70000 + %1$d, 3, 1, 'z%1$d')
          """
              .formatted(round));
      awaitEqualInSite(reads);
    }
  }

  private static void awaitEqualInSite(List<String> reads) throws Exception {
    try (Session far = fronted.far()) {
      for (String sql : reads) {
        String expected = fronted.direct(sql);
        Eventually.expect(
            "the site to give " + expected + " for " + sql,
            () -> far.read(sql).equals(expected) && far.source().equals("node"));
      }
    }
  }
}
