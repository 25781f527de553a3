package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.testkit.LiveObjects;

/** What becomes of queries that cost a site much. */
class SlowPlansTest {
  private static final int ROUNDS = 5;
  private static final int MANY = 1_000;

  private static Fronted fronted;

  /** Gives each call values of its own, so that no kept answer can stand in for a run. */
  private int calls;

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
    String sql =
        "SELECT count(DISTINCT repeat('x', 20000) || id) FROM item WHERE id <= %d AND id > -%d";
    try (Session far = fronted.far()) {
      Eventually.expect(
          "the costly call to go to PostgreSQL",
          () ->
              sourceOf(far, sql.formatted(2000, ++calls), "2000").equals("postgres")
                  && hasReason(far, "%repeat%", "longer than a trip to PostgreSQL"));
      // On a busy machine even a cheap call can use up its brief try. One good round might be the
      // end of the shape's rest, but a row of them cannot.
      Eventually.expect(
          "cheap calls to stay in the site, each just after a costly one has left",
          () -> {
            for (int round = 0; round < ROUNDS; round++) {
              if (!sourceOf(far, sql.formatted(2000, ++calls), "2000").equals("postgres")
                  || !sourceOf(far, sql.formatted(3, ++calls), "3").equals("node")) {
                return false;
              }
            }
            return true;
          });
    }
  }

  @Test
  void aValueThatStopsARunIsBlamedForIt() throws Exception {
    // Each try has a shape of its own, so the blame has to come with a shape's first call.
    String sql = "SELECT to_char(at, 'FMRM') FROM item shape";
    try (Session far = fronted.far()) {
      Eventually.expect(
          "the pattern to be blamed",
          () -> {
            assertEquals("postgres", sourceOf(far, sql + ++calls + " WHERE id = 1", "I"));
            return hasReason(far, "%to_char%", "this pattern of to_char");
          });
    }
  }

  @Test
  void longTextsThatNeverComeAgainAreNotAllKept() throws Exception {
    String sql = "SELECT count(*) FROM item WHERE id = 1 /* %d " + "x".repeat(4_000) + " */";
    try (Session far = fronted.far()) {
      for (int i = 0; i < 3 * MANY; i++) {
        assertEquals("1", far.read(sql.formatted(i)));
      }
      assertKeepsFew("tidemark.frontend.routing.text.Text");
    }
  }

  @Test
  void preparedStatementsKeepNoPlansBeyondTheBudget() throws Exception {
    String sql = "SELECT id AS n%d FROM item WHERE id = ? AND '" + "x".repeat(2_000) + "' <> ''";
    try (Connection far =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/shop?prepareThreshold=1"
                .formatted(fronted.port(Fronted.FAR)),
            "app",
            "secret")) {
      // They stay open until their connection closes.
      for (int i = 0; i < MANY; i++) {
        PreparedStatement statement = far.prepareStatement(sql.formatted(i));
        statement.setInt(1, 1);
        assertTrue(statement.executeQuery().next());
      }
      assertKeepsFew("tidemark.sql.plan.Served");
    }
  }

  private static void assertKeepsFew(String className) throws Exception {
    long kept = LiveObjects.count(fronted.cluster().node(Fronted.FAR).pid(), className);
    assertTrue(kept > 0 && kept < MANY, kept + " are kept");
  }

  private static String sourceOf(Session far, String sql, String answer) throws Exception {
    assertEquals(answer, far.read(sql));
    return far.source();
  }

  private static boolean hasReason(Session far, String query, String reason) throws Exception {
    String sql =
        "SELECT count(*) FROM tidemark.queries WHERE query LIKE '%s' AND why_not_local LIKE '%%%s%%'"
            .formatted(query, reason);
    return !far.read(sql).equals("0");
  }
}
