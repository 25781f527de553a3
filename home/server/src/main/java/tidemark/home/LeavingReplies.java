package tidemark.home;

import java.util.LinkedHashMap;
import java.util.Map;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.core.Sweeper;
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

  private record Leaving(byte[] message, long sentNanos) {}

  /** A reply that was sent more lately than this may not have reached the link's queue yet. */
  private static final long HANDOVER_NANOS = 50 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final Network network;
  private final Map<Asked, Leaving> replies = new LinkedHashMap<>();
  private final Sweeper sweeper;

  LeavingReplies(Scheduler scheduler, Network network) {
    this.scheduler = scheduler;
    this.network = network;
    sweeper =
        new Sweeper(scheduler, HomeProtocol.RUNNING_PERIOD_NANOS, this::reassure, replies::isEmpty);
  }

  void add(Peer to, long requestId, byte[] message) {
    replies.put(new Asked(to, requestId), new Leaving(message, scheduler.nowNanos()));
    sweeper.wake();
  }

  boolean has(Peer from, long requestId) {
    return !replies.isEmpty() && replies.containsKey(new Asked(from, requestId));
  }

  private void reassure() {
    long queuedByNanos = scheduler.nowNanos() - HANDOVER_NANOS;
    replies
        .values()
        .removeIf(reply -> reply.sentNanos < queuedByNanos && !network.isQueued(reply.message));
    for (Asked asked : replies.keySet()) {
      byte[] notice = new ByteWriter(16).int64(asked.id).int8(HomeProtocol.RUNNING).toBytes();
      network.send(asked.peer, Service.HOME_REPLY, Lane.REQUEST, notice);
    }
  }
}
