package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;

/** No client stops a node that has little memory and few files. */
@Timeout(120)
@SharesCluster
class CrampedNodesTest {
  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.startCramped(
            dir, "CREATE TABLE t (id int PRIMARY KEY); CREATE UNLOGGED TABLE doc (body text)");
    fronted.awaitLocal("SELECT id FROM t");
  }

  @AfterAll
  static void stop() throws Exception {
    fronted.close();
  }

  /** Connections may hold 102 MiB. */
  @Test
  void aLongTextBeyondLatin1IsPassedThrough() throws Exception {
    try (Connection far = connectForSimpleQueries();
        Statement sql = far.createStatement()) {
      assertEquals(
          1, sql.executeUpdate("INSERT INTO doc VALUES ('€" + "x".repeat(90 << 20) + "')"));
      sql.execute("SELECT 1");
    }
  }

  @Test
  void aTextOfMillionsOfWordsIsPassedThrough() throws Exception {
    try (Connection far = connectForSimpleQueries();
        Statement sql = far.createStatement()) {
      String text = "SELECT set_config('a.b', 'c', true) FROM FROM " + "a,".repeat(5 << 20);
      assertEquals(
          "42601", assertThrows(SQLException.class, () -> sql.execute(text)).getSQLState());
    }
  }

  @Test
  void aTextThatIsJustShortEnoughForHomeToReadIsPassedThrough() throws Exception {
    try (Connection far = connectForSimpleQueries();
        Statement sql = far.createStatement()) {
      assertEquals(1, sql.executeUpdate("INSERT INTO doc VALUES ('" + "x".repeat(900_000) + "')"));
    }
  }

  @Test
  void silentConnectionsLeaveHomeItsOwnFiles() throws Exception {
    var home = fronted.cluster().node("db-1");
    List<SocketChannel> silent = new ArrayList<>();
    try {
      for (int port : List.of(home.sqlPort(), home.httpPort(), home.httpPort() + 1)) {
        for (int i = 0; i < 1_200; i++) {
          silent.add(SocketChannel.open());
          silent.getLast().configureBlocking(false);
          silent.getLast().connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        }
      }
      for (int look = 0; look < 40; look++) {
        int files = new File("/proc/" + home.pid() + "/fd").list().length;
        assertTrue(files < 1_000, files + " files are open");
        Thread.sleep(50);
      }
    } finally {
      for (SocketChannel each : silent) {
        each.close();
      }
    }
    fronted.direct("SET ROLE app; CREATE TABLE later (id int PRIMARY KEY)");
    Eventually.expect(
        "home to take logins",
        () -> {
          Fronted.connect(home.sqlPort(), "shop", "app", "secret").close();
          return true;
        });
    fronted.awaitLocal("SELECT id FROM later");
  }

  private static Connection connectForSimpleQueries() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/shop?socketTimeout=60&preferQueryMode=simple"
            .formatted(fronted.port(Fronted.FAR)),
        "app",
        "secret");
  }
}
