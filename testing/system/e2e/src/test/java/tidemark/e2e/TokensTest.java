package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tidemark.e2e.SharedCluster.warm;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tidemark.cli.dev.ClusterFile;
import tidemark.harness.DevCluster;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A write's token, carried to another site, by each of the ways in. */
@ExtendWith(SharedCluster.class)
class TokensTest {
  private static DevCluster cluster;

  @BeforeAll
  static void createTable() throws Exception {
    cluster = SharedCluster.get();
    try (Session home = cluster.session("home-1")) {
      home.write("CREATE TABLE counter (id int PRIMARY KEY, n bigint NOT NULL)");
      long token = home.write("INSERT INTO counter VALUES (1, 0), (2, 0), (3, 0), (4, 0)");
      cluster.awaitWatermarks(token);
    }
  }

  @Test
  void aWriteAtAnyNodeShowsAtEveryOtherWithItsToken() throws Exception {
    List<Session> sessions = new ArrayList<>();
    for (ClusterFile.Entry node : cluster.nodes()) {
      sessions.add(cluster.session(node.name()));
      sessions.getLast().read("SELECT n FROM counter WHERE id = 1");
    }
    int value = 0;
    for (Session writer : sessions) {
      long token = writer.write("UPDATE counter SET n = " + ++value + " WHERE id = 1");
      for (Session reader : sessions.reversed()) {
        assertEquals(
            "" + value, reader.withToken(token).read("SELECT n FROM counter WHERE id = 1"));
        assertTrue(reader.snapshot() >= token);
      }
    }
    for (Session session : sessions) {
      session.close();
    }
  }

  @Test
  void theSampleIsThereAndIsSoonAnsweredAtTheFarSite() throws Exception {
    try (Session ap = cluster.session("ap-1")) {
      assertEquals("7", warm(ap, "SELECT id FROM hotels WHERE id = 7"));
    }
  }

  @Test
  void aTokenThatWasNeverIssuedIsRefused() throws Exception {
    try (Session eu = cluster.session("eu-1")) {
      eu.withToken(Long.MAX_VALUE / 2);
      assertEquals(
          "22023",
          assertThrows(SQLException.class, () -> eu.read("SELECT n FROM counter")).getSQLState());
      eu.write("RESET tidemark.token");
      assertEquals("4", eu.read("SELECT count(*) FROM counter"));
    }
  }

  @Test
  void psqlCarriesATokenBySetByCommentAndAtStartUp() throws Exception {
    assumeTrue(Programs.find("psql").isPresent(), "psql is not installed");
    String read = "SELECT n FROM counter WHERE id = 2";
    assertEquals("0", psql("ap-1", "", read));
    assertEquals("1", psql("ap-1", "", "SET tidemark.token = '" + bump() + "'", read));
    assertEquals("2", psql("ap-1", "", "/* tidemark.token=" + bump() + " */ " + read));
    assertEquals("3", psql("ap-1", "-c tidemark.token=" + bump(), read));
  }

  @Test
  void pgbenchWithPreparedStatementsReadsItsOwnWritesAndLosesNone(@TempDir Path dir)
      throws Exception {
    assumeTrue(Programs.find("pgbench").isPresent(), "pgbench is not installed");
    Path script =
        Files.writeString(
            dir.resolve("script.sql"),
            """
            \\set id 3
            UPDATE counter SET n = n + 1 WHERE id = :id RETURNING n AS written \\gset
            SELECT n AS seen FROM counter WHERE id = :id \\gset
            \\if :seen < :written
            SELECT 1 / 0;
            \\endif
            """);
    ProcessBuilder pgbench =
        new ProcessBuilder(
            "pgbench", "-n", "-M", "prepared", "-c", "4", "-t", "10", "-f", script.toString());
    assertTrue(Programs.run(cluster.aimedAt("eu-2", pgbench)).requireSuccess().contains("40/40"));
    try (Session database = cluster.session("db-1")) {
      database.write("SET tidemark.max_staleness = 0");
      assertEquals("40", database.read("SELECT n FROM counter WHERE id = 3"));
    }
  }

  @Test
  void httpCarriesAToken() throws Exception {
    String read = "SELECT n FROM counter WHERE id = $1";
    post("ap-1", Map.of("sql", read, "params", List.of(4)));
    String token =
        post("home-1", Map.of("sql", "UPDATE counter SET n = 9 WHERE id = 4"))
            .get("token")
            .asString();
    JsonNode answer = post("ap-1", Map.of("sql", read, "params", List.of(4), "token", token));
    assertEquals(9, answer.at("/rows/0/0").asInt());
    assertTrue(answer.get("snapshot").asLong() >= Long.parseLong(token));
  }

  @Test
  void metricsHaveTheDocumentedSeries() throws Exception {
    for (String source : List.of("node", "site", "home")) {
      assertTrue(cluster.metric("eu-1", "tidemark_reads_total{source=\"" + source + "\"}") >= 0);
    }
    assertTrue(cluster.metric("eu-1", "tidemark_reads_refused_total") >= 0);
    assertTrue(
        cluster.metric("eu-1", "tidemark_recovered_watermark")
            <= cluster.metric("eu-1", "tidemark_watermark"));
    assertTrue(cluster.metric("db-1", "tidemark_db_commits_total") >= 2);
    assertTrue(cluster.metric("db-1", "tidemark_db_reads_total") >= 0);
  }

  private static String bump() throws Exception {
    return psql("home-1", "", "UPDATE counter SET n = n + 1 WHERE id = 2", "SHOW tidemark.token");
  }

  private static String psql(String node, String options, String... statements) throws Exception {
    ProcessBuilder psql = new ProcessBuilder("psql", "-XqAt", "-v", "ON_ERROR_STOP=1");
    Stream.of(statements).forEach(sql -> psql.command().addAll(List.of("-c", sql)));
    cluster.aimedAt(node, psql).environment().put("PGOPTIONS", options);
    return Programs.run(psql).requireSuccess().strip();
  }

  private static JsonNode post(String node, Map<String, Object> body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.url(node, "/v1/query"))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(JsonMapper.shared().writeValueAsString(body)))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      assertEquals(200, response.statusCode(), response.body());
      return JsonMapper.shared().readTree(response.body());
    }
  }
}
