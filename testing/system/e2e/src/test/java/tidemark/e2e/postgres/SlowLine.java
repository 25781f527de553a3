package tidemark.e2e.postgres;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;

/** A way to a local port on which each reply is late. */
final class SlowLine implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  SlowLine(int target, Duration delay) throws IOException {
    Thread.ofPlatform().daemon().start(() -> accept(target, delay));
  }

  int port() {
    return listener.getLocalPort();
  }

  private void accept(int target, Duration delay) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), target);
        Thread.ofPlatform().daemon().start(() -> carry(client, server, Duration.ZERO));
        Thread.ofPlatform().daemon().start(() -> carry(server, client, delay));
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  private static void carry(Socket from, Socket to, Duration delay) {
    byte[] bytes = new byte[1 << 16];
    try (from;
        to) {
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        Thread.sleep(delay);
        to.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException | InterruptedException _) {
      // One side has gone.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
