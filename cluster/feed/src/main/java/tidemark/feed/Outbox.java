package tidemark.feed;

import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;

/** Sends feed messages, each on the lane that suits it. */
final class Outbox {
  private static final int MAX_URGENT_BYTES = 32 << 10;

  private final Network network;

  Outbox(Network network) {
    this.network = network;
  }

  Peer self() {
    return network.self();
  }

  boolean isSelf(Peer peer) {
    return peer.name().equals(network.self().name());
  }

  /** For what is sent again and again anyway, and is worth nothing late. */
  void sendLive(Peer to, FeedMessage message) {
    sendLive(to, FeedCodec.encode(message));
  }

  void sendLive(Peer to, byte[] message) {
    network.send(to, Service.FEED, Lane.LIVE, message);
  }

  void sendEarly(Peer to, byte[] message) {
    network.send(to, Service.EARLY, Lane.LIVE, message);
  }

  void sendReliably(Peer to, FeedMessage message) {
    sendReliably(to, FeedCodec.encode(message));
  }

  void sendReliably(Peer to, byte[] message) {
    Lane lane = message.length <= MAX_URGENT_BYTES ? Lane.REQUEST : Lane.AWAITED;
    network.send(to, Service.FEED, lane, message);
  }
}
