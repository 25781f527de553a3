package tidemark.e2e.postgres;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * A way to a local port on which a request with a certain word breaks its connection. The server
 * hears nothing of that, and gets the request later, as if its machine had been frozen.
 */
final class BrittleLine implements AutoCloseable {
  private record Held(Socket server, byte[] request) {}

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final BlockingQueue<Held> held = new LinkedBlockingQueue<>();
  private final int target;
  private final String word;

  BrittleLine(int target, String word) throws IOException {
    this.target = target;
    this.word = word;
    Thread.ofPlatform().daemon().start(this::accept);
  }

  int port() {
    return listener.getLocalPort();
  }

  /** Returns once the server has dealt with the oldest such request, and closed its connection. */
  void deliver() throws InterruptedException {
    Held late = held.take();
    try (Socket server = late.server) {
      server.getOutputStream().write(late.request);
      server.shutdownOutput();
      var _ = server.getInputStream().readAllBytes();
    } catch (IOException _) {
      // Its process has been ended.
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), target);
        Thread.ofPlatform().daemon().start(() -> carry(client, server));
        Thread.ofPlatform().daemon().start(() -> carry(server, client));
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  private void carry(Socket from, Socket to) {
    byte[] bytes = new byte[1 << 16];
    try (from) {
      to.setTcpNoDelay(true);
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        if (to.getPort() == target
            && new String(bytes, 0, count, StandardCharsets.ISO_8859_1).contains(word)) {
          held.add(new Held(to, Arrays.copyOf(bytes, count)));
          return;
        }
        to.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException _) {
      // One side has gone.
    }
    try {
      to.close();
    } catch (IOException _) {
      // So has the other.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
