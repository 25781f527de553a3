package tidemark.cli.dev;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import tidemark.cli.UserError;

/** Hands out consecutive loopback ports, so that the same flags always give the same ones. */
final class Ports {
  static final String HOST = "127.0.0.1";

  private int next;

  Ports(int base) {
    next = base;
  }

  /** The first of {@code count} ports that are free for both TCP and UDP. */
  int take(int count) {
    int first = next;
    if (first < 1 || first + count > 65_536) {
      throw new UserError(
          "the cluster's ports do not fit in 1 to 65535: choose another --base-port");
    }
    next += count;
    for (int port = first; port < next; port++) {
      try (ServerSocket _ = new ServerSocket(port, 1, address(port).getAddress());
          DatagramSocket _ = new DatagramSocket(address(port))) {
        // Binding is the whole test.
      } catch (IOException e) {
        throw new UserError(
            "cannot use port %d (%s): choose another --base-port", port, e.getMessage());
      }
    }
    return first;
  }

  static InetSocketAddress address(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
  }
}
