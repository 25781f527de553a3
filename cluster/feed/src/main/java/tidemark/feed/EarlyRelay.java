package tidemark.feed;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.feed.FeedMessage.Early;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.protocol.Branch;
import tidemark.protocol.Feed;

/**
 * Takes in the early changes at a cache, and passes them down the site's tree. It may have another
 * thread than the log. If that is the thread which takes home's replies, neither the log's work nor
 * a late wake-up lets a reply overtake the changes that explain it.
 */
final class EarlyRelay {
  private record Route(Branch branch, List<Peer> children, Feed.Listener listener) {}

  /** Null until the node has joined the log. */
  private volatile @Nullable Route route;

  /** From now on it runs on this network's thread. */
  void listenOn(Network network) {
    network.listen(Network.Service.EARLY, (_, message) -> onMessage(network, message));
  }

  /** The log's thread calls it whenever the joined log or the tree may have changed. */
  void follow(Branch branch, List<Peer> children, Feed.Listener listener) {
    route = new Route(branch, children, listener);
  }

  private void onMessage(Network network, byte[] message) {
    if (!(FeedCodec.decode(message) instanceof Early early)) {
      throw ByteReader.malformed();
    }
    Route current = route;
    if (current != null && early.epoch().equals(current.branch.epochs().current())) {
      for (Peer child : current.children) {
        network.send(child, Network.Service.EARLY, Network.Lane.LIVE, message);
      }
      current.listener.onEarly(current.branch.name(), early.frame());
    }
  }
}
