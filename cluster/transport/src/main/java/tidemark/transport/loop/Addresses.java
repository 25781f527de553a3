package tidemark.transport.loop;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import tidemark.net.Peer;

/** Turns a peer's {@code host:port} into a socket address, off the event loops. */
public final class Addresses {
  private Addresses() {}

  /** Calls one of the two callbacks, on the executor. */
  public static void resolve(
      Peer peer,
      Executor executor,
      Consumer<InetSocketAddress> onResolved,
      Consumer<Exception> onFailed) {
    Thread.startVirtualThread(
        () -> {
          try {
            InetSocketAddress address = lookUp(peer.address());
            executor.execute(() -> onResolved.accept(address));
          } catch (UnknownHostException | IllegalArgumentException e) {
            executor.execute(() -> onFailed.accept(e));
          }
        });
  }

  /** It blocks. */
  public static InetSocketAddress lookUp(String address) throws UnknownHostException {
    int colon = address.lastIndexOf(':');
    if (colon < 1) {
      throw new IllegalArgumentException("an address is host:port, not " + address);
    }
    int port = Integer.parseInt(address.substring(colon + 1));
    return new InetSocketAddress(InetAddress.getAllByName(address.substring(0, colon))[0], port);
  }
}
