package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGStatement;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;

/** {@code tidemark sessions} and {@code tidemark take-out}, in a site of two caches. */
@SharesCluster
class AdministrationTest {
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, n int); INSERT INTO item VALUES (1, 10), (2, 20);
      CREATE VIEW dear AS SELECT * FROM item WHERE n > 10;
      CREATE TABLE price (id int PRIMARY KEY, n int); INSERT INTO price VALUES (1, 5), (2, 7);
      CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 1), (2, 2);
      """;

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 20, 8, SCHEMA);
    fronted.cluster().fault("add", "eu");
    fronted.cluster().awaitReady("eu-2");
  }

  @BeforeEach
  void awaitService() throws Exception {
    fronted.awaitLocal("SELECT count(*) FROM item, price, stock");
  }

  @AfterAll
  static void stop() throws IOException {
    if (fronted != null) {
      fronted.close();
    }
  }

  @Test
  void aNeighboursSessionIsListedWithItsProcessAndEnded() throws Exception {
    try (Session held =
            new Session(Fronted.connect(fronted.port("eu-2"), "shop", "app", "secret"));
        Session other = fronted.far()) {
      held.write("SET application_name = 'holder'");
      held.jdbc().setAutoCommit(false);
      held.write("UPDATE stock SET n = 99 WHERE id = 1");
      String locker =
          "SELECT pid FROM pg_locks WHERE relation = 'stock'::regclass AND mode = 'RowExclusiveLock'";
      String pid = fronted.direct(locker);
      Matcher row =
          Pattern.compile(
                  "(eu-2/\\d+) +127.0.0.1:\\d+ +app +shop +\\d+ +"
                      + pid
                      + " +idle in transaction +holder")
              .matcher("");
      Eventually.expect(
          "the session to be listed", () -> row.reset(run("sessions").requireSuccess()).find());

      run("sessions", "--end=" + row.group(1)).requireSuccess();

      Eventually.expect("its lock to be free", () -> fronted.direct(locker).isEmpty());
      assertThrows(SQLException.class, held.jdbc()::commit);
      assertEquals("1", fronted.direct("SELECT n FROM stock WHERE id = 1"));
      assertEquals("1", other.read("SELECT n FROM stock WHERE id = 1"));
      assertRefused("there is no session", "sessions", "--end=" + row.group(1));
    }
  }

  @Test
  void aTableLeavesTheSitesWithItsViewsAndKeptAnswers() throws Exception {
    try (Session far = fronted.far()) {
      List<PreparedStatement> reads =
          prepare(
              far,
              "SELECT n FROM item WHERE id = 1",
              "SELECT n FROM dear",
              "SELECT n FROM item GROUP BY ROLLUP (n)");

      run("take-out", "--table=public.it*").requireSuccess();

      assertPassedThrough(far, reads);
      fronted.awaitLocal("SELECT n FROM price WHERE id = 1");
      far.write("UPDATE item SET n = 11 WHERE id = 1");

      run("take-out", "--put-back", "--table=public.it*").requireSuccess();

      awaitLocal(far, reads);
      assertEquals("11", far.read("SELECT n FROM item WHERE id = 1"));
      assertTrue(far.read("SELECT n FROM item GROUP BY ROLLUP (n)").contains("11"));
    }
  }

  @Test
  void aStatementStaysOutThoughHomeLosesItsList() throws Exception {
    String[] take = {
      "take-out",
      "--statement=select n from price where id = ?",
      "--statement=SELECT n FROM price WHERE id > 7 GROUP BY ROLLUP (n) -- any value"
    };
    try (Session far = fronted.far()) {
      List<PreparedStatement> reads =
          prepare(
              far,
              "SELECT n FROM price WHERE id = 1",
              "SELECT n FROM price WHERE id > 0 GROUP BY ROLLUP (n)");

      run(take).requireSuccess();
      assertPassedThrough(far, reads);

      fronted.cluster().fault("kill", "db-1");
      Files.delete(Path.of(fronted.cluster().node("db-1").dataDir(), "taken-out.json"));
      fronted.direct("UPDATE stock SET n = 3 WHERE id = 2");
      fronted.cluster().fault("start", "db-1");
      Eventually.expect(
          "home to learn the list from a cache",
          () -> Files.exists(Path.of(fronted.cluster().node("db-1").dataDir(), "taken-out.json")));
      Eventually.expect(
          "the site to follow the new home",
          () ->
              far.read("SELECT n FROM stock WHERE id = 2").equals("3")
                  && !far.source().equals("postgres"));
      for (PreparedStatement read : reads) {
        Eventually.expect("PostgreSQL to answer", () -> isPassedThrough(far, read));
      }
      assertTrue(
          run("take-out").requireSuccess().contains("statement  select n from price where id = ?"));

      run(take[0], take[1], take[2], "--put-back").requireSuccess();
      awaitLocal(far, reads);
    }
  }

  @Test
  void aTableAndAViewStayOutUnderNewNames() throws Exception {
    try (Session far = fronted.far()) {
      far.write("CREATE TABLE fare (id int PRIMARY KEY); CREATE VIEW fares AS TABLE price");
      fronted.awaitLocal("SELECT count(*) FROM fare, fares");
      run("take-out", "--table=public.fare*").requireSuccess();
      try {
        far.write(
            """
            ALTER TABLE fare RENAME TO toll; CREATE SCHEMA attic; ALTER VIEW fares SET SCHEMA attic;
            CREATE TABLE later (id int PRIMARY KEY)""");
        fronted.awaitLocal("SELECT count(*) FROM later");

        for (String name : List.of("toll", "attic.fares")) {
          assertPassedThrough(far, List.of(far.jdbc().prepareStatement("SELECT id FROM " + name)));
        }
      } finally {
        run("take-out", "--put-back", "--table=public.fare*").requireSuccess();
      }
      fronted.awaitLocal("SELECT count(*) FROM toll, attic.fares");
    }
  }

  /** A cluster that replaces this one at an upgrade finds its list as this one finds another's. */
  @Test
  void aListIsLeftInPostgresAndTakenUpFromThere() throws Exception {
    String own =
        "SELECT obj_description(oid, 'pg_publication') FROM pg_publication WHERE pubname = 'tidemark_taken_out'";
    run("take-out", "--table=*.item").requireSuccess();
    try {
      Eventually.expect(
          "PostgreSQL to have the list", () -> fronted.direct(own).contains("*.item"));
      String others = fronted.direct(own).replace("*.item", "*.stock");
      fronted.direct(
          """
          CREATE PUBLICATION tidemark_taken_out_blue; ALTER PUBLICATION tidemark_taken_out_blue OWNER TO app;
          COMMENT ON PUBLICATION tidemark_taken_out_blue IS $$%s$$"""
              .formatted(others));
    } finally {
      run("take-out", "--put-back", "--table=*.item").requireSuccess();
    }

    try (Session far = fronted.far()) {
      Eventually.expect(
          "the other's order to be taken up",
          () -> run("take-out").requireSuccess().contains("*.stock"));
      PreparedStatement read = far.jdbc().prepareStatement("SELECT n FROM stock WHERE id = 1");
      Eventually.expect("PostgreSQL to answer", () -> isPassedThrough(far, read));

      run("take-out", "--put-back", "--table=*.stock").requireSuccess();
      awaitLocal(far, List.of(read));
      Eventually.expect("the empty list to go", () -> fronted.direct(own).isEmpty());
    }
  }

  @Test
  void aMistakeTakesNothingOut() throws Exception {
    assertRefused("no table or view is named itme", "take-out", "--table=itme");
    assertRefused("give one whole query", "take-out", "--statement=DELETE FROM item");
    assertRefused("not among those", "take-out", "--put-back", "--table=item");
    assertTrue(run("take-out").requireSuccess().contains("Nothing is taken out."));
  }

  private static List<PreparedStatement> prepare(Session session, String... queries)
      throws Exception {
    List<PreparedStatement> reads = new ArrayList<>();
    for (String sql : queries) {
      reads.add(session.jdbc().prepareStatement(sql));
      reads.getLast().unwrap(PGStatement.class).setPrepareThreshold(1);
    }
    awaitLocal(session, reads);
    return reads;
  }

  private static void awaitLocal(Session session, List<PreparedStatement> reads) throws Exception {
    for (PreparedStatement read : reads) {
      // Later calls take the short way for repeats.
      for (int i = 0; i < 3; i++) {
        Eventually.expect("the site to answer " + read, () -> !isPassedThrough(session, read));
      }
    }
  }

  /** An answer is kept only once its query has been repeated. */
  private static void assertPassedThrough(Session session, List<PreparedStatement> reads)
      throws SQLException {
    for (PreparedStatement read : reads) {
      for (int i = 0; i < 8; i++) {
        assertTrue(isPassedThrough(session, read), read.toString());
      }
    }
  }

  private static boolean isPassedThrough(Session session, PreparedStatement read)
      throws SQLException {
    read.executeQuery().close();
    return session.source().equals("postgres");
  }

  private static void assertRefused(String complaint, String... arguments) throws Exception {
    Programs.Outcome outcome = run(arguments);
    assertEquals(1, outcome.exitCode(), outcome.output());
    assertTrue(outcome.output().contains(complaint), outcome.output());
  }

  private static Programs.Outcome run(String... arguments) throws Exception {
    ProcessBuilder command = Programs.tidemark(arguments);
    command.command().add("--url=" + fronted.cluster().url(Fronted.FAR, "/"));
    return Programs.run(command);
  }
}
