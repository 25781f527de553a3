package tidemark.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import tidemark.net.Peer;
import tidemark.transport.loop.Addresses;

/** Lets TCP through at the entrance of an emulated link, which carries only UDP. */
final class TcpForwarder implements AutoCloseable {
  private final ServerSocket entrance = new ServerSocket();
  private final AtomicInteger openDirections = new AtomicInteger();

  TcpForwarder(Peer behindLink, InetSocketAddress target) throws IOException {
    entrance.bind(Addresses.lookUp(behindLink.address()));
    Thread.ofVirtual().start(() -> accept(target));
  }

  boolean isInUse() {
    return openDirections.get() > 0;
  }

  private void accept(InetSocketAddress target) {
    try {
      while (true) {
        Socket caller = entrance.accept();
        Socket callee = new Socket(target.getAddress(), target.getPort());
        openDirections.addAndGet(2);
        Thread.ofVirtual().start(() -> copy(caller, callee));
        Thread.ofVirtual().start(() -> copy(callee, caller));
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  private void copy(Socket from, Socket to) {
    try (from;
        to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException _) {
      // The other direction has ended.
    }
    openDirections.decrementAndGet();
  }

  @Override
  public void close() throws IOException {
    entrance.close();
  }
}
