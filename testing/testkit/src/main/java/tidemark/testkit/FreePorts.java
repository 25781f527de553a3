package tidemark.testkit;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds ports for a test's servers. A port that the kernel picks will not do: any outgoing
 * connection can take it before the server has started, or while that restarts.
 */
public final class FreePorts {
  private static final int BLOCK = 100;

  /** Below the range from which Linux picks the ports of outgoing connections. */
  private static final int FIRST = 8_000;

  private static final int END = 32_700;

  /** Each holds a block's first port until this JVM ends, which tells others that it is taken. */
  private static final List<ServerSocket> CLAIMS = new ArrayList<>();

  private static int nextSingle;

  private FreePorts() {}

  /** A port that no other test is given. */
  public static synchronized int one() throws IOException {
    if (nextSingle % BLOCK == 0) {
      nextSingle = block();
    }
    return nextSingle++;
  }

  /** The first of 99 free ports. */
  public static synchronized int block() throws IOException {
    for (int first = FIRST; first < END; first += BLOCK) {
      try {
        CLAIMS.add(bind(first));
        for (int port = first + 1; port < first + BLOCK; port++) {
          bind(port).close();
          // A node port takes QUIC too.
          new DatagramSocket(port, InetAddress.getLoopbackAddress()).close();
        }
        return first + 1;
      } catch (BindException _) {
        // Try the next block.
      }
    }
    throw new IOException("no block of ports is free");
  }

  private static ServerSocket bind(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
