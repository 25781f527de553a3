package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class HostWatchTest {
  @Test
  void aDialToASilentHostThatIsInterruptedIsNoRefusal() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String url =
          "jdbc:postgresql://127.0.0.1:%d/?loginTimeout=5".formatted(silent.getLocalPort());
      Thread.currentThread().interrupt();
      SQLException failure =
          assertThrows(SQLException.class, () -> DriverManager.getConnection(url));
      assertFalse(HostWatch.isRefusal(failure), failure.getSQLState());
    } finally {
      var _ = Thread.interrupted();
    }
  }
}
