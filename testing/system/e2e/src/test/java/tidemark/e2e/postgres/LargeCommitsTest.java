package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/** Commits that are small in PostgreSQL's stream, and larger than home's heap once taken apart. */
@Timeout(240)
@SharesCluster
class LargeCommitsTest {

  private static Fronted fronted;
  private static int tables;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.startCramped(
            dir, "CREATE TABLE cart (id int PRIMARY KEY, n int); INSERT INTO cart VALUES (1, 0)");
    fronted.awaitLocal("SELECT n FROM cart");
  }

  @AfterAll
  static void stop() throws Exception {
    fronted.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          6000  | 100000 |  1 | DELETE FROM @ WHERE id > 10
          600   | 1000000 | 1 | UPDATE @ SET body = NULL, c1 = -c1
          50000 |    100 | 32 | UPDATE @ SET id = -id
          1     |    100 | 32 | INSERT INTO @ SELECT g, body FROM @, generate_series(2, 70000) g
          1     |    100 |  1 | INSERT INTO @ SELECT generate_series(2, 7000); ALTER TABLE @ ADD note text DEFAULT repeat('x', 100000); DELETE FROM @ WHERE id > 10
          """)
  void oneTableAtMostIsGivenUp(int rows, int width, int indexes, String change) throws Exception {
    String table = "t" + ++tables;
    StringBuilder schema =
        new StringBuilder("SET ROLE app; CREATE TABLE @ (id int PRIMARY KEY, body text);");
    for (int i = 1; i <= indexes; i++) {
      schema.append(
          "ALTER TABLE @ ADD c%1$d int DEFAULT %1$d; CREATE INDEX ON @ (c%1$d);".formatted(i));
    }
    // The sample is compressed only once.
    schema.append("CREATE TEMP TABLE sample AS SELECT repeat('x', %d) AS body;".formatted(width));
    schema.append(
        "INSERT INTO @ SELECT g, body FROM sample, generate_series(1, %d) g".formatted(rows));
    fronted.direct(schema.toString().replace("@", table));
    awaitEqualInSite("SELECT c1 FROM %s WHERE id = 1".formatted(table));

    fronted.direct(change.replace("@", table));

    awaitEqualInSite(
        "SELECT count(*), sum(id), sum(c1) FROM %s WHERE id %% 1000 < 20".formatted(table));
    double restarts = fronted.cluster().metric("db-1", "tidemark_postgres_restarts_total");
    String log = Files.readString(fronted.cluster().dir().resolve("logs/db-1.log"));
    assertEquals(0, restarts, log);
    assertEquals(1, log.lines().filter(line -> line.contains("public.cart")).count(), log);
    fronted.direct("DROP TABLE " + table);
  }

  /** The first answer that is not PostgreSQL's must be right. */
  private static void awaitEqualInSite(String sql) throws Exception {
    String expected = fronted.direct(sql);
    try (Session far = fronted.far()) {
      far.write("SET tidemark.max_staleness = 0");
      Eventually.within(
          Duration.ofSeconds(90),
          "the site to answer " + sql,
          () -> {
            assertTrue(
                ProcessHandle.of(fronted.cluster().node("db-1").pid()).isPresent(),
                "home has died");
            assertEquals(expected, far.read(sql));
            return List.of("node", "home").contains(far.source());
          });
    }
  }
}
