package tidemark.transport;

import io.netty.handler.codec.quic.QuicChannel;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import tidemark.core.Scheduler;

/**
 * Sends a parcel's data shards at once and its spares a little later, so that they outlast a burst.
 */
final class DatagramSender {
  private static final int COPIES = Integer.getInteger("tidemark.copies", 3);
  private static final long SPACING_NANOS = Long.getLong("tidemark.spacingMicros", 2000) * 1000;

  /** How long a due spare waits for other traffic to share a packet with. */
  private static final long SHARING_WAIT_NANOS = Scheduler.MILLIS;

  private record Spare(long dueNanos, byte[] datagram) {}

  private final QuicChannel channel;
  private final SitePath path;
  private final PriorityQueue<Spare> spares =
      new PriorityQueue<>(Comparator.comparingLong(Spare::dueNanos));
  private boolean timerSet;

  DatagramSender(QuicChannel channel, SitePath path) {
    this.channel = channel;
    this.path = path;
  }

  /** Nothing leaves until {@link #flush}. */
  void send(long parcelId, byte[] parcel) {
    int count = Shard.dataShards(parcel.length);
    int allowed = path.allowSpares(count * (COPIES - 1), Shard.payloadBytes(parcel.length));
    long nowNanos = System.nanoTime();
    for (Shard shard : Shard.cut(parcelId, parcel, allowed)) {
      if (shard.index() < count) {
        write(shard.encode());
      } else {
        spares.add(new Spare(nowNanos + shard.index() / count * SPACING_NANOS, shard.encode()));
      }
    }
  }

  void ping() {
    write(Shard.PING);
    flush();
  }

  void flush() {
    long nowNanos = System.nanoTime();
    while (!spares.isEmpty() && spares.element().dueNanos() <= nowNanos) {
      write(spares.remove().datagram());
    }
    channel.flush();
    if (!timerSet && !spares.isEmpty()) {
      timerSet = true;
      long delayNanos = spares.element().dueNanos() + SHARING_WAIT_NANOS - nowNanos;
      var _ = channel.eventLoop().schedule(this::onTimer, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void onTimer() {
    timerSet = false;
    flush();
  }

  private void write(byte[] datagram) {
    var _ = channel.write(channel.alloc().directBuffer(datagram.length).writeBytes(datagram));
  }
}
