package tidemark.drivers;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Stands before a node's SQL port, and ends the connection in place of its first commit's answer.
 */
final class CommitCutter implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final AtomicBoolean hasCut = new AtomicBoolean();
  private volatile boolean silent;

  CommitCutter(int nodePort) throws IOException {
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket client = listener.accept();
              Socket node = new Socket(InetAddress.getLoopbackAddress(), nodePort);
              Thread.startVirtualThread(() -> relay(client, node, false));
              Thread.startVirtualThread(() -> relay(node, client, true));
            }
          } catch (IOException _) {
            // The test is over.
          }
        });
  }

  int port() {
    return listener.getLocalPort();
  }

  /** From now on nothing passes, as if the node were paused. */
  void fallSilent() {
    silent = true;
  }

  private void relay(Socket from, Socket to, boolean isAnswer) {
    byte[] bytes = new byte[1 << 16];
    try (from;
        to) {
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        String text = new String(bytes, 0, count, StandardCharsets.ISO_8859_1);
        if (isAnswer && text.contains("COMMIT") && !hasCut.getAndSet(true)) {
          return;
        } else if (!silent) {
          to.getOutputStream().write(bytes, 0, count);
        }
      }
    } catch (IOException _) {
      // One end has closed, and so has the other now.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
