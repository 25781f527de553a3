package tidemark.transport.quic;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.quic.DefaultQuicStreamFrame;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicStreamChannel;
import io.netty.handler.codec.quic.QuicStreamType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.net.Network.Lane;
import tidemark.transport.loop.Alarm;
import tidemark.transport.wire.Envelope;
import tidemark.transport.wire.NetworkCounters;

/**
 * Chooses how each message crosses one QUIC connection. Runs on its QUIC thread.
 *
 * <ul>
 *   <li>Live messages go as datagrams, with spares. On a full link they are gathered for a while
 *       first, because a large parcel needs fewer spares for its size. If even that is too much,
 *       they are paced.
 *   <li>Small requests go as datagrams too, and a little later on a shared stream. That stream is
 *       only a backstop, so a lost packet there holds up no other request.
 *   <li>Larger requests, and those that the link has no room to copy, get a stream for each parcel,
 *       or wait on the shared one while QUIC's window is full. The library works on every open
 *       stream again and again, so a stream for each request would let a flood stall it.
 *   <li>Awaited and bulk messages, and the largest requests, are paced.
 * </ul>
 */
final class QuicSender {
  private static final int MAX_UNPACED_BYTES = Shard.MAX_PARCEL_BYTES - 1024;
  private static final long MAX_BLOCKED_BYTES = 16 << 20;
  private static final long BACKSTOP_DELAY_NANOS = 10 * Scheduler.MILLIS;

  private final QuicChannel channel;
  private final SitePath path;
  private final NetworkCounters traffic;
  private final PathSampler sampler;
  private final DatagramSender datagrams;
  private final PacedSender paced;
  private final ParcelPacker live =
      new ParcelPacker(messages -> sendAsDatagrams(Lane.LIVE, messages));
  private final ParcelPacker periodic =
      new ParcelPacker(messages -> sendAsDatagrams(Lane.PERIODIC, messages));
  private final ParcelPacker requests = new ParcelPacker(this::sendBothWays);
  private final ParcelPacker uncopied = new ParcelPacker(this::writeApart);
  private final List<Envelope> dueOnBackstop = new ArrayList<>();
  private final Alarm liveAlarm;
  private final Alarm backstopAlarm;
  private @Nullable QuicStreamChannel backstop;
  private long lastParcelId;

  /** Written to streams, but not yet taken by QUIC because its window is full. */
  private long blockedBytes;

  QuicSender(
      QuicChannel channel, SitePath path, NetworkCounters traffic, QueuedBodies queuedBodies) {
    this.channel = channel;
    this.path = path;
    this.traffic = traffic;
    sampler = new PathSampler(channel, path);
    datagrams = new DatagramSender(channel, path);
    paced = new PacedSender(channel, path, sampler, queuedBodies);
    liveAlarm = new Alarm(channel.eventLoop(), this::sendGatheredLive);
    backstopAlarm = new Alarm(channel.eventLoop(), this::writeBackstop);
  }

  /** Null if the connection has closed, or the peer allows no more streams yet. */
  static @Nullable QuicStreamChannel openStream(QuicChannel channel) {
    return channel.createStream(QuicStreamType.UNIDIRECTIONAL, null).getNow();
  }

  void send(List<Envelope> messages) {
    if (!channel.isActive()) {
      traffic.dropped(NetworkCounters.Drop.UNREACHABLE, messages.size());
      return;
    }
    sampler.maybeSample();
    double share = path.redundancyShare();
    boolean copyRequests = ThreadLocalRandom.current().nextDouble() < share;
    // Once paced, the live lane stays so until it has caught up.
    boolean paceLive = path.isOverloaded() || (share < 1 && paced.holdsLive());
    boolean wasGathering = !live.isEmpty();
    for (Envelope message : messages) {
      Lane lane = message.isMessage() ? message.lane() : Lane.REQUEST;
      int bytes = message.framedBytes();
      if (lane == Lane.BULK
          || lane == Lane.AWAITED
          || bytes > MAX_UNPACED_BYTES
          || (lane == Lane.LIVE && paceLive)) {
        sendPaced(message);
      } else if (lane == Lane.LIVE) {
        live.add(message);
      } else if (lane == Lane.PERIODIC) {
        periodic.add(message);
      } else if (copyRequests && bytes <= ParcelPacker.FULL_BYTES) {
        requests.add(message);
      } else {
        uncopied.add(message);
      }
    }
    long gatherNanos = Redundancy.gatherNanos(share);
    if (gatherNanos == 0) {
      live.finish();
    } else if (!wasGathering && !live.isEmpty()) {
      liveAlarm.setFor(System.nanoTime() + gatherNanos);
    }
    periodic.finish();
    requests.finish();
    uncopied.finish();
    datagrams.flush();
  }

  void signal(byte[] datagram) {
    datagrams.signal(datagram);
  }

  void stop() {
    traffic.dropped(NetworkCounters.Drop.UNREACHABLE, paced.stop());
  }

  private void sendGatheredLive() {
    live.finish();
    datagrams.flush();
  }

  private byte[] sendAsDatagrams(Lane lane, List<Envelope> messages) {
    byte[] parcel = new Parcel(++lastParcelId, messages).encode();
    datagrams.send(lane, lastParcelId, parcel);
    return parcel;
  }

  private void sendBothWays(List<Envelope> messages) {
    byte[] parcel = sendAsDatagrams(Lane.REQUEST, messages);
    path.countRedundancy(parcel.length);
    if (dueOnBackstop.isEmpty()) {
      backstopAlarm.setFor(System.nanoTime() + BACKSTOP_DELAY_NANOS);
    }
    dueOnBackstop.add(new Envelope(Envelope.PARCEL, parcel));
  }

  private void writeBackstop() {
    if (!writeShared(dueOnBackstop)) {
      traffic.dropped(NetworkCounters.Drop.QUEUE_FULL, dueOnBackstop.size());
    }
    dueOnBackstop.clear();
  }

  private void sendPaced(Envelope message) {
    if (!paced.add(message)) {
      traffic.dropped(NetworkCounters.Drop.QUEUE_FULL, 1);
    }
  }

  private void writeApart(List<Envelope> messages) {
    if (!(blockedBytes > 0 ? writeShared(messages) : write(openStream(channel), messages, true))) {
      traffic.dropped(NetworkCounters.Drop.QUEUE_FULL, messages.size());
    }
  }

  private boolean writeShared(List<Envelope> frames) {
    if (backstop == null) {
      backstop = openStream(channel);
    }
    return blockedBytes <= MAX_BLOCKED_BYTES && write(backstop, frames, false);
  }

  private boolean write(@Nullable QuicStreamChannel stream, List<Envelope> frames, boolean last) {
    if (stream == null) {
      return false;
    }
    int bytes = frames.stream().mapToInt(Envelope::framedBytes).sum();
    ByteBuf buffer = channel.alloc().directBuffer(bytes);
    frames.forEach(frame -> frame.writeFrame(buffer));
    blockedBytes += bytes;
    stream
        .writeAndFlush(new DefaultQuicStreamFrame(buffer, last))
        .addListener(_ -> blockedBytes -= bytes);
    return true;
  }
}
