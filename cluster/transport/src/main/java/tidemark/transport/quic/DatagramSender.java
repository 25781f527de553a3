package tidemark.transport.quic;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.quic.QuicChannel;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.ThreadLocalRandom;
import tidemark.core.Scheduler;
import tidemark.net.Network.Lane;
import tidemark.transport.loop.Alarm;

/**
 * Sends parcels as shards, with enough spares for the link's loss. Where packets are lost in
 * bursts, which take a parcel and its spares together, it sends the parcel once more a while later.
 */
final class DatagramSender {
  /** The spares of a one-shard parcel go one at a time, or they would share its packet. */
  private static final long COPY_SPACING_NANOS = Scheduler.MILLIS / 2;

  private static final long LATE_COPY_NANOS = 30 * Scheduler.MILLIS;

  /** How long what is due waits for other traffic to share a system call with. */
  private static final long SHARING_WAIT_NANOS = 3 * Scheduler.MILLIS / 2;

  private record Repeat(long dueNanos, List<Shard> shards, int times) {}

  private final QuicChannel channel;
  private final SitePath path;
  private final Alarm alarm;
  private final PriorityQueue<Repeat> repeats =
      new PriorityQueue<>(Comparator.comparingLong(Repeat::dueNanos));

  DatagramSender(QuicChannel channel, SitePath path) {
    this.channel = channel;
    this.path = path;
    this.alarm = new Alarm(channel.eventLoop(), this::flush);
  }

  /** Nothing leaves until {@link #flush}. */
  void send(Lane lane, long parcelId, byte[] parcel) {
    long nowNanos = System.nanoTime();
    int count = Shard.dataShards(parcel.length);
    double share = path.redundancyShare();
    int spares = Redundancy.spares(lane, count, path.loss());
    List<Shard> shards = Shard.cut(parcelId, parcel, count > 1 ? spares : 0);
    shards.forEach(this::write);
    if (count == 1 && spares > 0) {
      repeats.add(new Repeat(nowNanos + COPY_SPACING_NANOS, shards, spares));
    }
    path.countRedundancy(spares * Shard.payloadBytes(parcel.length));
    if (path.losesBursts(nowNanos) && ThreadLocalRandom.current().nextDouble() < share * share) {
      repeats.add(new Repeat(nowNanos + LATE_COPY_NANOS, shards.subList(0, count), 1));
      path.countRedundancy(parcel.length);
    }
  }

  /** Sends at once what is no shard. */
  void signal(byte[] datagram) {
    var _ = channel.write(Unpooled.wrappedBuffer(datagram));
    flush();
  }

  void flush() {
    long nowNanos = System.nanoTime();
    while (!repeats.isEmpty() && repeats.element().dueNanos() <= nowNanos) {
      Repeat due = repeats.remove();
      due.shards().forEach(this::write);
      if (due.times() > 1) {
        repeats.add(new Repeat(nowNanos + COPY_SPACING_NANOS, due.shards(), due.times() - 1));
      }
    }
    channel.flush();
    if (repeats.isEmpty()) {
      alarm.clear();
    } else {
      alarm.setFor(repeats.element().dueNanos() + SHARING_WAIT_NANOS);
    }
  }

  private void write(Shard shard) {
    byte[] datagram = shard.encode();
    var _ = channel.write(channel.alloc().directBuffer(datagram.length).writeBytes(datagram));
  }
}
