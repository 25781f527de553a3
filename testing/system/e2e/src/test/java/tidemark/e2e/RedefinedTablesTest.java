package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.StringReader;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.postgresql.PGConnection;
import tidemark.harness.DevCluster;
import tidemark.harness.Session;

/** A far site uses a table in the 125 ms before the log tells it that the table was made anew. */
@ExtendWith(SharedCluster.class)
class RedefinedTablesTest {
  private static final String NOON = "'2027-03-01 12:30'";

  private DevCluster cluster;
  private Session home;
  private Session far;

  @BeforeEach
  void connect() throws Exception {
    cluster = SharedCluster.get();
    home = cluster.session("home-1");
    far = cluster.session("ap-1");
    far.write("SET tidemark.max_staleness = 0");
  }

  @AfterEach
  void disconnect() throws SQLException {
    home.write("DROP TABLE anew");
    home.close();
    far.close();
  }

  private void redefine(String old, String now, String then) throws Exception {
    String create = "DROP TABLE IF EXISTS anew; CREATE TABLE anew (id int PRIMARY KEY, %s);";
    cluster.awaitWatermarks(home.write(create.formatted(old)));
    home.write(create.formatted(now) + then);
  }

  private String atHome(String sql) throws SQLException {
    return home.withToken(far.token()).read(sql);
  }

  @Test
  void aTimestampIsNotTakenForADate() throws Exception {
    String insert = "INSERT INTO anew VALUES (1, " + NOON + ")";
    String query = "SELECT id FROM anew WHERE x = ?";
    redefine("x date", "x timestamp", insert);
    try (PreparedStatement select = far.jdbc().prepareStatement(query)) {
      select.setObject(1, "2027-03-01 12:30", Types.OTHER);
      assertTrue(select.executeQuery().next());
    }
    redefine("x date", "x timestamp", insert);
    try (PreparedStatement delete = far.jdbc().prepareStatement("DELETE FROM anew WHERE x > ?")) {
      delete.setObject(1, "2027-03-01 13:00", Types.OTHER);
      assertEquals(0, delete.executeUpdate());
    }
  }

  @Test
  void textIsNotTakenForANumberOverHttp() throws Exception {
    String body =
        """
        {"sql": "INSERT INTO anew VALUES (1, $1) RETURNING x", "params": ["007"]}""";
    HttpRequest insert =
        HttpRequest.newBuilder(cluster.url("ap-1", "/v1/query"))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      redefine("x int", "x text", "");
      String answer = http.send(insert, HttpResponse.BodyHandlers.ofString()).body();
      assertTrue(answer.contains("[[\"007\"]]"), answer);
    }
  }

  @Test
  void aLoadDoesNotSwapColumns() throws Exception {
    redefine("a text, b text", "b text, a text, c int", "");
    far.jdbc()
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY anew FROM STDIN CSV", new StringReader("1,B,A,3\n"));
    assertEquals("A|B|3", atHome("SELECT a, b, c FROM anew"));
  }

  @Test
  void aTransactionOutlivesAChangeToAnotherTable() throws Exception {
    redefine("x int", "x int", "INSERT INTO anew VALUES (1, 1)");
    far.jdbc().setAutoCommit(false);
    assertEquals("1", far.read("SELECT x FROM anew"));
    home.write("CREATE TABLE unrelated (id int PRIMARY KEY)");
    home.write("DROP TABLE unrelated");
    far.write("UPDATE anew SET x = 2");
    far.jdbc().commit();
    assertEquals("2", atHome("SELECT x FROM anew"));
  }
}
