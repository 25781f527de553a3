package tidemark.home;

import tidemark.core.Scheduler;
import tidemark.net.Departures;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.protocol.HomeProtocol;

/**
 * Large replies that wait for room on a link. Their askers are told to go on waiting: one that gave
 * up would throw the reply away when it came, and ask for another to queue behind it.
 */
final class LeavingReplies {
  private record Asked(Peer peer, long id) {}

  private final Departures<Asked> replies;

  LeavingReplies(Scheduler scheduler, Network network, RunningNotices notices) {
    replies =
        new Departures<>(
            scheduler,
            network,
            HomeProtocol.RUNNING_PERIOD_NANOS,
            asked -> notices.tell(asked.peer, asked.id));
  }

  void add(Peer to, long requestId, byte[] message) {
    replies.add(new Asked(to, requestId), message);
  }

  boolean has(Peer from, long requestId) {
    return replies.has(new Asked(from, requestId));
  }
}
