package tidemark.transport.quic;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.quic.DefaultQuicStreamFrame;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicStreamChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.net.Network.Lane;
import tidemark.transport.wire.Envelope;

/**
 * Feeds messages to QUIC a slice at a time, at the pace that the {@link SitePath} allows. Requests
 * go first, each on a stream of its own; then live messages, and then bulk.
 */
final class PacedSender {
  private static final long MAX_QUEUED_BYTES = 128 << 20;

  /** Live messages are of no use after a few seconds. */
  private static final long MAX_QUEUED_LIVE_BYTES = 4 << 20;

  /**
   * A stream ends with the message that takes it past this. On one endless stream, each repaired
   * packet would release a round trip's worth of bytes, and reading them would delay the other
   * lanes.
   */
  private static final int STREAM_BYTES = 128 << 10;

  /**
   * About half of what one QUIC thread can receive. A busier thread is late with the other lanes.
   */
  private static final long MAX_BYTES_PER_SECOND = 40_000_000;

  private static final long NO_STREAM_RETRY_NANOS = 10 * Scheduler.MILLIS;

  /** Messages that wait their turn, and how far the first has got. */
  private static final class Backlog {
    final Lane lane;
    final ArrayDeque<Envelope> messages = new ArrayDeque<>();
    long bytes;
    int sentOfFirst;
    long streamBytes;
    @Nullable QuicStreamChannel stream;

    Backlog(Lane lane) {
      this.lane = lane;
    }
  }

  private final QuicChannel channel;
  private final SitePath path;
  private final PathSampler sampler;
  private final Backlog requests = new Backlog(Lane.REQUEST);
  private final Backlog live = new Backlog(Lane.LIVE);
  private final Backlog bulk = new Backlog(Lane.BULK);
  private long nextSliceNanos = System.nanoTime();
  private boolean running;

  PacedSender(QuicChannel channel, SitePath path, PathSampler sampler) {
    this.channel = channel;
    this.path = path;
    this.sampler = sampler;
  }

  /** False if the message was dropped because too much is queued. */
  boolean add(Envelope message) {
    Backlog backlog =
        switch (message.lane()) {
          case REQUEST -> requests;
          case LIVE -> live;
          case BULK -> bulk;
        };
    if (backlog.bytes > (backlog.lane == Lane.LIVE ? MAX_QUEUED_LIVE_BYTES : MAX_QUEUED_BYTES)) {
      return false;
    }
    backlog.messages.add(message);
    backlog.bytes += message.framedBytes();
    if (!running) {
      running = true;
      after(0, this::reserveSlice);
    }
    return true;
  }

  boolean holdsLive() {
    return live.bytes > 0;
  }

  /** Returns how many messages were dropped. */
  int stop() {
    int dropped = 0;
    for (Backlog backlog : List.of(requests, live, bulk)) {
      dropped += backlog.messages.size();
      backlog.messages.clear();
    }
    return dropped;
  }

  private void reserveSlice() {
    Backlog backlog = requests.bytes > 0 ? requests : live.bytes > 0 ? live : bulk;
    if (backlog.messages.isEmpty()) {
      running = false;
      return;
    }
    sampler.maybeSample();
    int bytes = (int) Math.min(backlog.bytes, path.sliceBytes());
    long nowNanos = System.nanoTime();
    long sliceNanos = bytes * Scheduler.SECONDS / MAX_BYTES_PER_SECOND;
    long ownWaitNanos = Math.max(nextSliceNanos - nowNanos, -sliceNanos);
    nextSliceNanos = nowNanos + ownWaitNanos + sliceNanos;
    long waitNanos = Math.max(ownWaitNanos, path.reserve(nowNanos, bytes, backlog.lane));
    after(waitNanos, () -> sendSlice(backlog, bytes));
  }

  private void sendSlice(Backlog backlog, int bytes) {
    if (backlog.messages.isEmpty() || !channel.isActive()) {
      return;
    }
    if (backlog.stream == null) {
      backlog.stream = QuicSender.openStream(channel);
    }
    QuicStreamChannel stream = backlog.stream;
    if (stream == null) {
      after(NO_STREAM_RETRY_NANOS, this::reserveSlice);
      return;
    }
    ByteBuf slice = channel.alloc().directBuffer(bytes + Envelope.HEADER_BYTES);
    boolean endsStream = false;
    while (!endsStream && slice.readableBytes() < bytes && !backlog.messages.isEmpty()) {
      endsStream =
          copyFirst(backlog, slice, bytes)
              && (backlog.lane == Lane.REQUEST
                  || backlog.streamBytes + slice.readableBytes() >= STREAM_BYTES);
    }
    backlog.bytes -= slice.readableBytes();
    backlog.streamBytes += slice.readableBytes();
    if (endsStream) {
      backlog.streamBytes = 0;
      backlog.stream = null;
    }
    // The write completes once QUIC's window has taken it, so at most one slice waits there.
    stream
        .writeAndFlush(new DefaultQuicStreamFrame(slice, endsStream))
        .addListener(_ -> reserveSlice());
  }

  /** Fills the slice from the first message, and returns whether that finished the message. */
  private static boolean copyFirst(Backlog backlog, ByteBuf slice, int sliceBytes) {
    Envelope message = backlog.messages.getFirst();
    if (backlog.sentOfFirst == 0) {
      message.writeHeader(slice);
      backlog.sentOfFirst = Envelope.HEADER_BYTES;
    }
    int left = message.framedBytes() - backlog.sentOfFirst;
    int count = Math.clamp(sliceBytes - slice.readableBytes(), 0, left);
    slice.writeBytes(message.body(), backlog.sentOfFirst - Envelope.HEADER_BYTES, count);
    backlog.sentOfFirst += count;
    if (count < left) {
      return false;
    }
    backlog.messages.removeFirst();
    backlog.sentOfFirst = 0;
    return true;
  }

  /** Even with no delay, the loop reads its sockets first. */
  private void after(long delayNanos, Runnable task) {
    var _ = channel.eventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }
}
