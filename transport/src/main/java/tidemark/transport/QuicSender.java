package tidemark.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.quic.DefaultQuicStreamFrame;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicStreamChannel;
import io.netty.handler.codec.quic.QuicStreamType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.api.Network.Lane;

/**
 * Chooses how each message crosses one QUIC connection. Runs on its QUIC thread.
 *
 * <ul>
 *   <li>Live messages go as datagrams, with spares.
 *   <li>Small requests go the same way, and also on a shared stream. The stream is only a backstop,
 *       so that a lost packet there holds up no other request.
 *   <li>Larger requests, and all of them while the link has no room for copies, get a stream each.
 *   <li>Bulk messages share a stream. It and the largest requests are paced.
 * </ul>
 */
final class QuicSender {
  private static final int MAX_COPIED_REQUEST_BYTES = 64 << 10;
  private static final int MAX_UNPACED_BYTES = Shard.MAX_PARCEL_BYTES - 1024;
  private static final long MAX_BLOCKED_BYTES = 16 << 20;

  private final QuicChannel channel;
  private final SitePath path;
  private final Traffic traffic;
  private final PathSampler sampler;
  private final DatagramSender datagrams;
  private final PacedSender paced;
  private @Nullable QuicStreamChannel backstop;
  private long lastParcelId;

  /** Written to streams, but not yet taken by QUIC because its window is full. */
  private long blockedBytes;

  QuicSender(QuicChannel channel, SitePath path, Traffic traffic) {
    this.channel = channel;
    this.path = path;
    this.traffic = traffic;
    this.sampler = new PathSampler(channel, path);
    this.datagrams = new DatagramSender(channel, path);
    this.paced = new PacedSender(channel, path, sampler);
  }

  /** Null if the connection has closed, or the peer allows no more streams yet. */
  static @Nullable QuicStreamChannel openStream(QuicChannel channel) {
    return channel.createStream(QuicStreamType.UNIDIRECTIONAL, null).getNow();
  }

  void send(List<Envelope> messages) {
    if (!channel.isActive()) {
      traffic.dropped(Traffic.Drop.UNREACHABLE, messages.size());
      return;
    }
    sampler.maybeSample();
    boolean copyRequests = path.hasRoomForCopies() && !DatagramSender.SCHEME.equals("stream");
    List<Envelope> live = new ArrayList<>();
    List<Envelope> requests = new ArrayList<>();
    List<Envelope> others = new ArrayList<>();
    for (Envelope message : messages) {
      Lane lane = message.isMessage() ? message.lane() : Lane.REQUEST;
      int bytes = message.framedBytes();
      if (lane == Lane.LIVE && DatagramSender.SCHEME.equals("stream")) {
        sendOnBackstop(message);
      } else if (lane == Lane.LIVE && bytes <= MAX_UNPACED_BYTES) {
        live.add(message);
      } else if (lane == Lane.REQUEST && copyRequests && bytes <= MAX_COPIED_REQUEST_BYTES) {
        requests.add(message);
      } else {
        others.add(message);
      }
    }
    pack(live, parcel -> datagrams.send(parcel.id(), parcel.encode()));
    List<Parcel> backstopped = new ArrayList<>();
    pack(requests, backstopped::add);
    List<Envelope> copies = new ArrayList<>();
    for (Parcel parcel : backstopped) {
      byte[] encoded = parcel.encode();
      datagrams.send(parcel.id(), encoded);
      copies.add(new Envelope(Envelope.PARCEL, encoded));
    }
    datagrams.flush();
    copies.forEach(this::sendOnBackstop);
    others.forEach(this::sendAlone);
  }

  void ping() {
    datagrams.ping();
  }

  void stop() {
    traffic.dropped(Traffic.Drop.UNREACHABLE, paced.stop());
  }

  /** Fills each parcel up to the size that may be sent at once. */
  private void pack(List<Envelope> messages, Consumer<Parcel> onParcel) {
    int start = 0;
    int bytes = 0;
    for (int i = 0; i < messages.size(); i++) {
      int size = messages.get(i).framedBytes();
      if (bytes > 0 && bytes + size > MAX_COPIED_REQUEST_BYTES) {
        onParcel.accept(new Parcel(++lastParcelId, messages.subList(start, i)));
        start = i;
        bytes = 0;
      }
      bytes += size;
    }
    if (bytes > 0) {
      onParcel.accept(new Parcel(++lastParcelId, messages.subList(start, messages.size())));
    }
  }

  private void sendOnBackstop(Envelope parcel) {
    if (backstop == null) {
      backstop = openStream(channel);
    }
    path.countRedundancy(parcel.framedBytes());
    write(backstop, parcel, false);
  }

  private void sendAlone(Envelope message) {
    boolean bulk = message.isMessage() && message.lane() == Lane.BULK;
    if (!bulk && message.framedBytes() <= MAX_UNPACED_BYTES) {
      write(blockedBytes > MAX_BLOCKED_BYTES ? null : openStream(channel), message, true);
    } else if (!paced.add(message, bulk)) {
      traffic.dropped(Traffic.Drop.QUEUE_FULL, 1);
    }
  }

  private void write(@Nullable QuicStreamChannel stream, Envelope envelope, boolean last) {
    if (stream == null || blockedBytes > MAX_BLOCKED_BYTES) {
      traffic.dropped(Traffic.Drop.QUEUE_FULL, 1);
      return;
    }
    int bytes = envelope.framedBytes();
    blockedBytes += bytes;
    ByteBuf frame = envelope.writeFrame(channel.alloc().directBuffer(bytes));
    stream
        .writeAndFlush(new DefaultQuicStreamFrame(frame, last))
        .addListener(_ -> blockedBytes -= bytes);
  }
}
