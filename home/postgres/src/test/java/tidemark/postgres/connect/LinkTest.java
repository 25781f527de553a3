package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tidemark.core.Reign;

class LinkTest {
  @Test
  void aDialToASilentPrimaryIsNotWaitedOutOnceThatIsReplaced() throws Exception {
    CompletableFuture<?> dial;
    try (ServerSocket old = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ServerSocket successor = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      PostgresUrl url =
          PostgresUrl.parse(
              "postgresql://app@127.0.0.1:%d,127.0.0.1:%d/shop?sslmode=disable"
                  .formatted(old.getLocalPort(), successor.getLocalPort()),
              _ -> null);
      promote(url, 0);
      dial =
          CompletableFuture.runAsync(
              () -> assertThrows(SQLException.class, () -> Link.open(url)),
              Thread.ofVirtual()::start);
      try (Socket silent = old.accept()) {
        promote(url, 1);
        successor.accept().close();
        silent.setSoTimeout(1);
        assertThrows(
            SocketTimeoutException.class,
            silent.getInputStream()::readAllBytes,
            "the successor was dialled only after the first dial had ended");
      }
    }
    dial.join();
  }

  private static void promote(PostgresUrl url, int host) {
    url.primaryChoice()
        .onPrimary(
            url.hosts().get(host), new Primary("run " + host, new Reign(1, host + 1), false, null));
  }
}
