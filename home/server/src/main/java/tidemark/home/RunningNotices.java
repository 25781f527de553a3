package tidemark.home;

import java.util.LinkedHashMap;
import java.util.Map;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.protocol.HomeProtocol;

/**
 * Tells nodes to go on waiting for their replies. Replies are slow when a link is full, so each
 * node gets one message for all of its own.
 */
final class RunningNotices {
  /** One packet. A much longer notice would queue with the replies that it tells of. */
  private static final int MAX_BYTES = 1_000;

  private final Scheduler scheduler;
  private final Network network;
  private final Map<Peer, ByteWriter> unsent = new LinkedHashMap<>();

  RunningNotices(Scheduler scheduler, Network network) {
    this.scheduler = scheduler;
    this.network = network;
  }

  void tell(Peer asker, long requestId) {
    if (unsent.isEmpty()) {
      scheduler.execute(this::send);
    }
    ByteWriter notice = unsent.get(asker);
    if (notice == null) {
      unsent.put(asker, new ByteWriter().int64(requestId).int8(HomeProtocol.RUNNING));
    } else if (notice.int64(requestId).size() >= MAX_BYTES) {
      send(asker, notice);
      unsent.remove(asker);
    }
  }

  private void send() {
    unsent.forEach(this::send);
    unsent.clear();
  }

  private void send(Peer asker, ByteWriter notice) {
    network.send(asker, Service.HOME_REPLY, Lane.REQUEST, notice.toBytes());
  }
}
