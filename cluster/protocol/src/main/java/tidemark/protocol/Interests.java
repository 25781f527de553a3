package tidemark.protocol;

import java.util.LinkedHashMap;
import java.util.Map;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.core.Sweeper;
import tidemark.net.Network;
import tidemark.net.Peer;

/**
 * Tells replicas which slow requests are still wanted. Requests are slow when home is busy, so the
 * news goes in one message for many.
 */
final class Interests {
  private static final long GATHERING_NANOS = 10 * Scheduler.MILLIS;

  private final Network network;
  private final Map<Peer, ByteWriter> unsent = new LinkedHashMap<>();
  private final Sweeper sweeper;

  Interests(Scheduler scheduler, Network network) {
    this.network = network;
    this.sweeper = new Sweeper(scheduler, GATHERING_NANOS, this::send, unsent::isEmpty);
  }

  void tell(Peer replica, long requestId, boolean isWanted) {
    unsent
        .computeIfAbsent(replica, _ -> new ByteWriter().int64(0).int8(HomeProtocol.INTEREST))
        .int64(requestId)
        .bool(isWanted);
    sweeper.wake();
  }

  private void send() {
    unsent.forEach(
        (replica, out) ->
            network.send(replica, Network.Service.HOME, Network.Lane.REQUEST, out.toBytes()));
    unsent.clear();
  }
}
