package tidemark.postgres.connect;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;
import jdk.net.ExtendedSocketOptions;

/**
 * Sockets that find a dead machine in 4 s, as the pool's do. A query that it had taken would
 * otherwise wait out its whole timeout, and hold up the seals or the pool's looks even after a
 * restart. The kernel answers the probes, so a slow server does not fail them.
 */
public class ProbedSockets extends SocketFactory {
  private static final int PROBES = 3;

  /**
   * To close, Java's TLS shuts the output and then waits for the server's last word, for as long as
   * any read may take. A dead server would so cost each connection its timeout once more.
   */
  static class BrieflyClosing extends Socket {
    private static final int LAST_WORD_MILLIS = 100;

    @Override
    public void shutdownOutput() throws IOException {
      setSoTimeout(Math.min(getSoTimeout(), LAST_WORD_MILLIS));
      super.shutdownOutput();
    }
  }

  @Override
  public final Socket createSocket() throws IOException {
    Socket socket = newSocket();
    if (socket.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
      socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 1);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 1);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, PROBES);
    }
    return socket;
  }

  Socket newSocket() {
    return new BrieflyClosing();
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw unconnectedOnly();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort) {
    throw unconnectedOnly();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw unconnectedOnly();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
    throw unconnectedOnly();
  }

  private static UnsupportedOperationException unconnectedOnly() {
    return new UnsupportedOperationException("the driver connects its sockets itself");
  }
}
