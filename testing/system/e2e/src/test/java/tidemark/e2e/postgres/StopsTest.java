package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;
import tidemark.client.TokenDataSource;
import tidemark.client.UserToken;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;

/** PostgreSQL or home stops for longer than a statement's five seconds. */
@SharesCluster
class StopsTest {
  private static final String READ = "SELECT v, at FROM item WHERE id = 1";

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            40,
            4,
            """
            CREATE TABLE item (id int PRIMARY KEY, v int, at timestamptz DEFAULT now());
            INSERT INTO item VALUES (1, 0), (2, 0);
            CREATE SCHEMA tidemark;
            CREATE FUNCTION tidemark.use_token(text) RETURNS text LANGUAGE sql
              RETURN current_setting('tidemark.token');
            """);
    fronted.awaitLocal(READ);
  }

  @AfterAll
  static void stop() throws IOException {
    if (fronted != null) {
      fronted.close();
    }
  }

  @Test
  void statementsWaitOutAStopThatWasAnnounced() throws Exception {
    try (Session writer = fronted.far();
        Session reader = fronted.far();
        Session open = fronted.far();
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      open.jdbc().setAutoCommit(false);
      open.read("SELECT pg_backend_pid()");
      String url = "postgresql://app:secret@127.0.0.1:%d/shop".formatted(fronted.server().port());
      Programs.run(Programs.tidemark("postgres", "pause", "--upgrade", url)).requireSuccess();
      assertEquals("0", fronted.direct("SELECT count(*) FROM pg_replication_slots"));
      open.write("INSERT INTO item VALUES (3, 0)");
      open.jdbc().commit();

      Future<String> write =
          clients.submit(() -> writer.read("UPDATE item SET v = v + 1 WHERE id = 1 RETURNING v"));
      fronted.server().stop();
      Future<String> read = clients.submit(() -> reader.read("SELECT id FROM item WHERE id = 3"));
      Thread.sleep(5_500);
      fronted.server().resume();

      assertEquals(List.of("1", "3"), List.of(write.get(30, TimeUnit.SECONDS), read.get()));
    }
    fronted.awaitLocal(READ);
  }

  @Test
  void aDriverGoesStraightToPostgresWithoutHomeAndReadsItsWritesOnceBack() throws Exception {
    String both =
        "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/shop?user=app&password=secret&hostRecheckSeconds=0&options=-c%%20tidemark.token=0"
            .formatted(fronted.port(Fronted.FAR), fronted.server().port());
    try (Session idle = fronted.far()) {
      fronted.cluster().fault("kill", "db-1");
      Eventually.expect("the SQL port to shut", () -> !isListening());
      assertEquals(
          "57P01",
          assertThrows(SQLException.class, () -> idle.read("SHOW tidemark.token")).getSQLState());
    }
    PGSimpleDataSource hosts = new PGSimpleDataSource();
    hosts.setUrl(both);
    try (UserToken user = UserToken.open("7");
        Session direct = new Session(new TokenDataSource(hosts).getConnection(user))) {
      assertEquals(
          String.valueOf(fronted.server().port()), direct.read("SELECT inet_server_port()"));
      fronted.cluster().fault("start", "db-1");
      Eventually.expect("the SQL port to open", StopsTest::isListening);
      fronted.awaitLocal("SELECT v FROM item WHERE id = 2");

      fronted.gate().holdLog();
      direct.read("UPDATE item SET v = 1 WHERE id = 2 RETURNING v");
      try (Session back = new Session(DriverManager.getConnection(both))) {
        assertEquals("1", back.read("SELECT v FROM item WHERE id = 2"));
        assertEquals("7", back.read("SELECT tidemark.use_token('7')"), "not PostgreSQL's stand-in");
      } finally {
        fronted.cluster().fault("heal");
      }
    }
  }

  private static boolean isListening() throws IOException {
    try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), fronted.port(Fronted.FAR))) {
      return true;
    } catch (ConnectException _) {
      return false;
    }
  }
}
