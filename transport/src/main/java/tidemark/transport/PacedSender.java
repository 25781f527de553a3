package tidemark.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.quic.DefaultQuicStreamFrame;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicStreamChannel;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;

/**
 * Feeds large messages to QUIC a slice at a time, at the pace that the {@link SitePath} allows.
 * Requests go first, each on a stream of its own. Bulk messages follow one another on one stream.
 */
final class PacedSender {
  private static final long MAX_QUEUED_BYTES = 128 << 20;
  private static final long NO_STREAM_RETRY_NANOS = 10 * Scheduler.MILLIS;

  /** Messages that wait their turn, and how far the first has got. */
  private static final class Backlog {
    final ArrayDeque<Envelope> messages = new ArrayDeque<>();
    long bytes;
    int sentOfFirst;
    @Nullable QuicStreamChannel stream;
  }

  private final QuicChannel channel;
  private final SitePath path;
  private final PathSampler sampler;
  private final Backlog requests = new Backlog();
  private final Backlog bulk = new Backlog();
  private boolean running;

  PacedSender(QuicChannel channel, SitePath path, PathSampler sampler) {
    this.channel = channel;
    this.path = path;
    this.sampler = sampler;
  }

  /** False if the message was dropped because too much is queued. */
  boolean add(Envelope message, boolean isBulk) {
    Backlog backlog = isBulk ? bulk : requests;
    if (backlog.bytes > MAX_QUEUED_BYTES) {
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

  /** Returns how many messages were dropped. */
  int stop() {
    int dropped = requests.messages.size() + bulk.messages.size();
    requests.messages.clear();
    bulk.messages.clear();
    return dropped;
  }

  private void reserveSlice() {
    Backlog backlog = requests.messages.isEmpty() ? bulk : requests;
    if (backlog.messages.isEmpty()) {
      running = false;
      return;
    }
    sampler.maybeSample();
    int bytes = (int) Math.min(backlog.bytes, path.sliceBytes());
    after(path.reserve(System.nanoTime(), bytes), () -> sendSlice(backlog, bytes));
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
      endsStream = copyFirst(backlog, slice, bytes) && backlog.equals(requests);
    }
    backlog.bytes -= slice.readableBytes();
    if (endsStream) {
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
