package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/** What becomes of queries that cost a site much. */
class SlowPlansTest {
  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            2,
            8,
            """
            CREATE TABLE item (id int PRIMARY KEY, at timestamp DEFAULT '2027-01-01');
            INSERT INTO item SELECT generate_series(1, 2000);
            """);
    fronted.awaitLocal("SELECT count(*) FROM item");
  }

  @AfterAll
  static void stop() throws IOException {
    if (fronted != null) {
      fronted.close();
    }
  }

  @Test
  void onlyTheCostlyCallsOfAShapeAreLeftToPostgres() throws Exception {
    String sql = "SELECT count(DISTINCT repeat('x', 20000) || id) FROM item WHERE id <= ";
    try (Session far = fronted.far()) {
      Eventually.expect(
          "the costly call to go to PostgreSQL",
          () -> far.read(sql + 2000).equals("2000") && far.source().equals("postgres"));
      awaitReason(far, "%repeat%", "longer than a trip to PostgreSQL");
      assertEquals("3", far.read(sql + 3));
      assertEquals("node", far.source());
    }
  }

  @Test
  void aValueThatStopsARunIsBlamedForIt() throws Exception {
    try (Session far = fronted.far()) {
      assertEquals("I", far.read("SELECT to_char(at, 'FMRM') FROM item WHERE id = 1"));
      awaitReason(far, "%to_char%", "this pattern of to_char");
    }
  }

  private static void awaitReason(Session far, String query, String reason) throws Exception {
    String sql =
        "SELECT count(*) FROM tidemark.queries WHERE query LIKE '%s' AND why_not_local LIKE '%%%s%%'"
            .formatted(query, reason);
    Eventually.expect(reason, () -> far.read(sql).equals("1"));
  }
}
