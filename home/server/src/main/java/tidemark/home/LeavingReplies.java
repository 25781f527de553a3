package tidemark.home;

import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.Departures;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.protocol.HomeProtocol;

/**
 * Large replies that wait for room on a link. Their askers are told to go on waiting: one that gave
 * up would throw the reply away when it came, and ask for another to queue behind it.
 */
final class LeavingReplies {
  private record Asked(Peer peer, long id) {}

  private final Network network;
  private final Departures<Asked> replies;

  LeavingReplies(Scheduler scheduler, Network network) {
    this.network = network;
    replies =
        new Departures<>(scheduler, network, HomeProtocol.RUNNING_PERIOD_NANOS, this::reassure);
  }

  void add(Peer to, long requestId, byte[] message) {
    replies.add(new Asked(to, requestId), message);
  }

  boolean has(Peer from, long requestId) {
    return replies.has(new Asked(from, requestId));
  }

  private void reassure(Asked asked) {
    byte[] notice = new ByteWriter(16).int64(asked.id).int8(HomeProtocol.RUNNING).toBytes();
    network.send(asked.peer, Service.HOME_REPLY, Lane.REQUEST, notice);
  }
}
