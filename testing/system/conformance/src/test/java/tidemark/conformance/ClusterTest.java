package tidemark.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;
import tidemark.harness.DevCluster;
import tidemark.testkit.Postgres;

/** A real cluster against PostgreSQL, through pgjdbc. */
class ClusterTest {
  @TempDir static Path folder;
  private static Postgres server;
  private static DevCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    server = Postgres.start();
    cluster =
        DevCluster.start(
            folder,
            "--sites=eu=2",
            "--nodes=1",
            "--site-nodes=eu=2",
            "--memory=" + System.getProperty("memory", "64m"),
            "--loss=0",
            "--empty");
  }

  @AfterAll
  static void stop() throws Exception {
    try (Postgres _ = server;
        DevCluster _ = cluster) {
      // Either is null if it did not start.
    }
  }

  @ParameterizedTest(name = "binary: {0}")
  @ValueSource(booleans = {false, true})
  void cachedAnswersEqualPostgresqls(boolean binary) throws Exception {
    try (JdbcEngine postgres = JdbcEngine.to(server, binary);
        SitesEngine sites = new SitesEngine(cluster, binary)) {
      Comparison comparison = new Comparison(postgres, sites);
      for (long seed : Scenario.seeds(5)) {
        // Different stories for the two formats.
        new Scenario(binary ? ~seed : seed, comparison, true).play();
      }
      System.out.println("reads by source: " + sites.sources());
      comparison.assertAgreed();
      assertTrue(sites.sources().containsKey("node"), "no answer came from a cache");
    }
  }

  @Test
  void largeTablesAndBulkWritesGiveTheSameAnswers() throws Exception {
    try (JdbcEngine postgres = JdbcEngine.to(server, false);
        SitesEngine sites = new SitesEngine(cluster, false)) {
      Comparison comparison = new Comparison(postgres, sites);
      for (long seed : Scenario.seeds(1)) {
        new LargeScenario(seed, comparison).play();
      }
      System.out.println("reads by source: " + sites.sources());
      comparison.assertAgreed();
    }
  }

  @Test
  void edgeCasesHaveTheSameOutcomes() throws Exception {
    try (JdbcEngine postgres = JdbcEngine.to(server, false);
        SitesEngine sites = new SitesEngine(cluster, false)) {
      Comparison comparison = new Comparison(postgres, sites);
      Edges.play(comparison);
      comparison.run(
          Step.of("select current_schema, current_schema in ('public', 'x'), current_schema || 1"),
          "a session function gives a name");
      comparison.assertAgreed();
    }
  }

  @Test
  void resultColumnsHaveTheSameModifiers() throws Exception {
    try (JdbcEngine postgres = JdbcEngine.to(server, false);
        JdbcEngine tidemark = new JdbcEngine(cluster.node("eu-1").sqlPort(), "tidemark", false)) {
      assertEquals(modifiers(postgres), modifiers(tidemark));
    }
  }

  /** Each column's precision and scale, as a Describe gives them and then as its rows come. */
  private static List<String> modifiers(JdbcEngine engine) throws SQLException {
    engine.run(
        Step.of(
            "create table sized (id serial primary key, v varchar(9), w varchar(5),"
                + " n numeric(6,2), t timestamp(3))"));
    List<String> found = new ArrayList<>();
    for (String sql :
        List.of(
            "insert into sized (v) values ('a') returning *, n + 1, n::numeric(4,1)",
            "select *, v::varchar, +n, -n, (select s.n), 'abc'::varchar(2) from sized s",
            "select coalesce(v, v), coalesce(v, w), nullif(n, 1), greatest(t, t) from sized",
            "select case when id = 1 then n else n end, case when id = 1 then n end from sized",
            "select a, b, max(b) from (select v, n from sized) s (a, b) group by a, b",
            "delete from sized returning w, t")) {
      try (PreparedStatement statement = engine.connection().prepareStatement(sql)) {
        for (ResultSetMetaData columns :
            List.of(statement.getMetaData(), statement.executeQuery().getMetaData())) {
          for (int i = 1; i <= columns.getColumnCount(); i++) {
            found.add(
                "%s #%d: %d,%d".formatted(sql, i, columns.getPrecision(i), columns.getScale(i)));
          }
        }
      }
    }
    engine.run(Step.of("drop table sized"));
    return found;
  }

  @Test
  void brokenConstraintsAreDescribedAlike() throws Exception {
    try (JdbcEngine postgres = JdbcEngine.to(server, false);
        JdbcEngine tidemark = new JdbcEngine(cluster.node("eu-1").sqlPort(), "tidemark", false)) {
      assertEquals(errorFields(postgres), errorFields(tidemark));
    }
  }

  private static List<String> errorFields(JdbcEngine engine) throws SQLException {
    engine.run(
        Step.of(
            "create table strict (id int primary key, gone int, \"Day\" date, note text not null, n int check (n > 0), ok bool, unique (\"Day\", note))"));
    engine.run(Step.of("alter table strict drop gone"));
    engine.run(Step.of("insert into strict values (1, '2027-01-05', 'a', 1), (2, null, 'a', 1)"));
    List<String> found = new ArrayList<>();
    for (String sql :
        List.of(
            "insert into strict values (1, null, 'b')",
            "update strict set \"Day\" = '2027-01-05' where id = 2",
            "insert into strict values (3, '2027-01-06', null, 1, true)",
            "update strict set n = 0, note = repeat('é', 50) where id = 1",
            "alter table strict add unique (n)",
            "alter table strict add check (n > 1)",
            "alter table strict add more int not null")) {
      try (Statement statement = engine.connection().createStatement()) {
        ServerErrorMessage error =
            assertThrows(PSQLException.class, () -> statement.execute(sql)).getServerErrorMessage();
        found.add(
            String.join(
                "|",
                error.getSQLState(),
                error.getMessage(),
                error.getDetail(),
                error.getSchema(),
                error.getTable(),
                error.getColumn(),
                error.getConstraint()));
      }
    }
    engine.run(Step.of("drop table strict"));
    return found;
  }

  @Test
  void toolsSeeTheSameSchema() throws Exception {
    int port = cluster.node("home-1").sqlPort();
    String expected = SchemaReport.of(server.port(), "postgres");
    assertTrue(expected.contains("Check constraints:") && !expected.contains("ERROR"), expected);
    assertEquals(expected, SchemaReport.of(port, "tidemark"));
  }
}
