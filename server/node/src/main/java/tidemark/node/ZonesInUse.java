package tidemark.node;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.core.TimeZones;
import tidemark.net.Network;
import tidemark.net.Peer;

/**
 * Tells the home nodes which time zones the cluster uses, since those are checked first when
 * PostgreSQL restarts. A zone that they have not heard of is passed through for some seconds then.
 */
final class ZonesInUse {
  /** For a home node that has restarted, or has missed a message. */
  private static final long REPEAT_NANOS = 15 * Scheduler.SECONDS;

  private final Scheduler scheduler;
  private final Network network;
  private final Supplier<List<Peer>> homeNodes;
  private int toldCount;
  private long toldNanos;

  /** Call it on the scheduler's thread. */
  ZonesInUse(Scheduler scheduler, Network network, Supplier<List<Peer>> homeNodes) {
    this.scheduler = scheduler;
    this.network = network;
    this.homeNodes = homeNodes;
    network.listen(Network.Service.ZONES, (_, message) -> hear(message));
    scheduler.repeat(Scheduler.SECONDS, this::maybeTell);
  }

  private static void hear(byte[] message) {
    new ByteReader(message)
        .list(ByteReader::string).stream()
            .filter(TimeZones.names()::contains)
            .forEach(TimeZones::parse);
  }

  private void maybeTell() {
    Set<String> used = TimeZones.used();
    if (used.size() > toldCount
        || (toldCount > 0 && scheduler.nowNanos() - toldNanos > REPEAT_NANOS)) {
      toldCount = used.size();
      toldNanos = scheduler.nowNanos();
      byte[] message = new ByteWriter().list(used, (name, to) -> to.string(name)).toBytes();
      for (Peer home : homeNodes.get()) {
        network.send(home, Network.Service.ZONES, Network.Lane.REQUEST, message);
      }
    }
  }
}
