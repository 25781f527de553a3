package tidemark.harness;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/** Finds runs of ports for test clusters. */
public final class FreePorts {
  private static final int BLOCK = 100;

  /** Below the range from which Linux picks the ports of outgoing connections. */
  private static final int FIRST = 10_000;

  private static final int END = 20_000;

  /** Each holds a block's first port until this JVM ends, which tells others that it is taken. */
  private static final List<ServerSocket> CLAIMS = new ArrayList<>();

  private FreePorts() {}

  /** The first of 99 free ports. */
  public static synchronized int block() throws IOException {
    for (int first = FIRST; first < END; first += BLOCK) {
      try {
        CLAIMS.add(bind(first));
        for (int port = first + 1; port < first + BLOCK; port++) {
          bind(port).close();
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
