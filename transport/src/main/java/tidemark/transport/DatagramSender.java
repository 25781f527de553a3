package tidemark.transport;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.util.concurrent.Future;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;

/**
 * Sends parcels as shards, with enough spares for the link's loss. Where packets are lost in
 * bursts, which take a parcel and its spares together, it sends the parcel once more a while later.
 */
final class DatagramSender {
  /** For comparison: stream, repeat2, repeat3, repeat-adaptive, coded or coded-late. */
  static final String SCHEME = System.getProperty("tidemark.scheme", "coded-late");

  /** The spares of a one-shard parcel go one at a time, or they would share its packet. */
  private static final long COPY_SPACING_NANOS = Scheduler.MILLIS / 2;

  private static final long LATE_COPY_NANOS = 30 * Scheduler.MILLIS;

  /** How long what is due waits for other traffic to share a system call with. */
  private static final long SHARING_WAIT_NANOS = Scheduler.MILLIS;

  private record Repeat(long dueNanos, List<Shard> shards, int times) {}

  private final QuicChannel channel;
  private final SitePath path;
  private final PriorityQueue<Repeat> repeats =
      new PriorityQueue<>(Comparator.comparingLong(Repeat::dueNanos));
  private @Nullable Future<?> timer;
  private long timerNanos;

  DatagramSender(QuicChannel channel, SitePath path) {
    this.channel = channel;
    this.path = path;
  }

  /** Nothing leaves until {@link #flush}. */
  void send(long parcelId, byte[] parcel) {
    long nowNanos = System.nanoTime();
    int count = Shard.dataShards(parcel.length);
    int shardBytes = Shard.payloadBytes(parcel.length);
    if (SCHEME.startsWith("repeat")) {
      int wanted =
          switch (SCHEME) {
            case "repeat2" -> 1;
            case "repeat3" -> 2;
            default -> Redundancy.spares(1, path.loss());
          };
      int copies = path.allowSpares(wanted, parcel.length);
      List<Shard> shards = Shard.cut(parcelId, parcel, 0);
      shards.forEach(this::write);
      if (copies > 0) {
        repeats.add(new Repeat(nowNanos + COPY_SPACING_NANOS, shards, copies));
      }
      return;
    }
    int spares = path.allowSpares(Redundancy.spares(count, path.loss()), shardBytes);
    List<Shard> shards = Shard.cut(parcelId, parcel, count > 1 ? spares : 0);
    shards.forEach(this::write);
    if (count == 1 && spares > 0) {
      repeats.add(new Repeat(nowNanos + COPY_SPACING_NANOS, shards, spares));
    }
    if (SCHEME.equals("coded-late") && path.allowLateCopy(nowNanos, parcel.length)) {
      repeats.add(new Repeat(nowNanos + LATE_COPY_NANOS, shards.subList(0, count), 1));
    }
  }

  void ping() {
    var _ = channel.write(Unpooled.wrappedBuffer(Shard.PING));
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
    if (!repeats.isEmpty()) {
      wakeAt(repeats.element().dueNanos() + SHARING_WAIT_NANOS, nowNanos);
    }
  }

  private void wakeAt(long atNanos, long nowNanos) {
    if (timer != null) {
      if (timerNanos == atNanos) {
        return;
      }
      timer.cancel(false);
    }
    timerNanos = atNanos;
    timer = channel.eventLoop().schedule(this::flush, atNanos - nowNanos, TimeUnit.NANOSECONDS);
  }

  private void write(Shard shard) {
    byte[] datagram = shard.encode();
    var _ = channel.write(channel.alloc().directBuffer(datagram.length).writeBytes(datagram));
  }
}
