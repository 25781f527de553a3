package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SharesCluster
class AuditTest {
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, n int);
      INSERT INTO item VALUES (3, -3), (2, -2), (1, -1);
      CREATE TABLE flag (id int PRIMARY KEY, up bool);
      INSERT INTO flag VALUES (1, true);
      """;

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir, Postgres.versions().getLast(), "", 20, 8, SCHEMA, "--cache-flag=--audit=1");
    fronted.awaitLocal("SELECT count(*) FROM item, flag");
  }

  @AfterAll
  static void stop() throws IOException {
    if (fronted != null) {
      fronted.close();
    }
  }

  /** It comes first, since the other test's differences may be counted after that has ended. */
  @Test
  @Order(1)
  void anotherOrderOrAWriteInBetweenIsNoDifference() throws Exception {
    double different = audits("different");
    try (Session far = fronted.far();
        Session admin = fronted.admin()) {
      for (String sql : List.of("SELECT id FROM item", "SELECT id FROM item LIMIT 1")) {
        double before = audits("unordered");
        Eventually.expect(
            "an audit of " + sql, () -> far.read(sql) != null && audits("unordered") > before);
      }
      for (int i = 0; i < 300; i++) {
        far.read("SELECT up FROM flag WHERE id = 1");
        admin.read("UPDATE flag SET up = NOT up RETURNING id");
        Thread.sleep(3);
      }
      double same = audits("same");
      Eventually.expect(
          "an audit once the writes have stopped",
          () ->
              far.read("SELECT up FROM flag WHERE id = 1") != null
                  && !far.source().equals("postgres")
                  && audits("same") > same + 8);
    }
    assertEquals(different, audits("different"));
  }

  /** It needs a wrong answer, so it edits a catalog by hand in a way that sites miss. */
  @Test
  void aQueryThatDiffersIsPassedThrough() throws Exception {
    String sql = "SELECT sum(n) FROM item WHERE id = 2";
    // Home takes all that is no newer than the initial rights for initdb's own work.
    fronted.direct(
        """
        UPDATE pg_aggregate SET agginitval = '44' WHERE aggfnoid = 'sum(int)'::regprocedure;
        UPDATE pg_init_privs SET objoid = objoid
        """);
    double before = audits("different");
    try (Session far = fronted.far()) {
      Eventually.expect(
          "a difference to be counted",
          () -> far.read(sql) != null && audits("different") > before);
      assertEquals("42", far.read(sql));
    }
    fronted.awaitLocal("SELECT n FROM item WHERE id = 2");
  }

  private static double audits(String outcome) throws Exception {
    return fronted
        .cluster()
        .metric(Fronted.FAR, "tidemark_audits_total{outcome=\"" + outcome + "\"}");
  }
}
