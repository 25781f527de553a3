package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.LiveObjects;

/** What becomes of statements that cost a site much. */
@SharesCluster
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
            CREATE UNLOGGED TABLE sink (n int);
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
      // Speed decides neither call: one needs too much memory, and the other does too little work
      // to be timed. But any read leaves if the log is late. One good round might be the end of the
      // shape's rest, and a row of them cannot.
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
      assertKeepsFew("tidemark.session.text.Text", MANY);
    }
  }

  @Test
  void preparedStatementsKeepNoPlansBeyondTheBudget() throws Exception {
    String sql = "SELECT id AS n%d FROM item WHERE id = $1 AND '" + "x".repeat(2_000) + "' <> ''";
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app")) {
      for (int i = 0; i < MANY; i++) {
        far.send(
            RawClient.parse("s" + i, sql.formatted(i)),
            RawClient.bind("", "s" + i, "1"),
            RawClient.execute("", 0),
            FramedMessage.SYNC);
        assertEquals("1", RawClient.valuesIn(far.until("Z")));
      }
      assertKeepsFew("tidemark.sql.plan.Served", MANY / 2);
    }
  }

  @Test
  void aCopyOfShortMessagesIsReadNoFasterThanItIsPassedOn() throws Exception {
    int rows = 3_000_000;
    String row = new String(RawClient.copyData("1234567\n").bytes(), StandardCharsets.ISO_8859_1);
    try (RawClient client = new RawClient(fronted.port(Fronted.FAR), "app")) {
      client.send(RawClient.query("COPY sink FROM STDIN"));
      client.until("G");
      client.send(row.repeat(rows).getBytes(StandardCharsets.ISO_8859_1));
      double held = fronted.cluster().metric(Fronted.FAR, "tidemark_client_bytes");
      client.send(RawClient.copyDone());
      assertEquals(List.of("C COPY " + rows + "|", "Z I"), client.until("Z"));
      assertTrue(held < 12 << 20, "the cache held " + held + " bytes");
    }
  }

  private static void assertKeepsFew(String className, int limit) throws Exception {
    long kept = LiveObjects.count(fronted.cluster().node(Fronted.FAR).pid(), className);
    assertTrue(kept > 0 && kept < limit, kept + " are kept");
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
