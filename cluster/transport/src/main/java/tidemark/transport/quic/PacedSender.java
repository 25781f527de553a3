package tidemark.transport.quic;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.quic.DefaultQuicStreamFrame;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicStreamChannel;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.transport.wire.Envelope;

/**
 * Feeds messages to QUIC a slice at a time, at the pace that the {@link SitePath} allows. The log
 * and what clients wait for share that pace by weight. Bulk gets what they leave.
 */
final class PacedSender {
  private static final long MAX_QUEUED_BYTES = 128 << 20;

  /** Proofs of freshness wait in the same queue, and are of no use much later than this. */
  private static final long MAX_LIVE_WAIT_NANOS = 300 * Scheduler.MILLIS;

  private static final long MAX_QUEUED_LIVE_BYTES = 4 << 20;

  /** Room for any proof. They are let in however long the queue is, since reads depend on them. */
  private static final int PROOF_BYTES = 256;

  /** Longer messages have a queue apart, so that shorter ones need not wait for them. */
  private static final int SHORT_BYTES = 256 << 10;

  /**
   * About half of what one QUIC thread can receive. A busier thread is late with the other lanes.
   */
  private static final long MAX_BYTES_PER_SECOND = 40_000_000;

  private static final long NO_STREAM_RETRY_NANOS = 10 * Scheduler.MILLIS;

  private final QuicChannel channel;
  private final SitePath path;
  private final PathSampler sampler;
  private final PacedQueue live;
  private final PacedQueue catchUp;
  private final PacedQueue shortAwaited;
  private final PacedQueue longAwaited;
  private final PacedQueue forwarded;
  private final PacedQueue bulk;
  private final Pump urgent;
  private final Pump patient;
  private long nextSliceNanos = System.nanoTime();

  PacedSender(QuicChannel channel, SitePath path, PathSampler sampler, QueuedBodies queuedBodies) {
    this.channel = channel;
    this.path = path;
    this.sampler = sampler;
    live = new PacedQueue(Lane.LIVE, 8, queuedBodies);
    catchUp = new PacedQueue(Lane.AWAITED, 8, queuedBodies);
    shortAwaited = new PacedQueue(Lane.AWAITED, 4, queuedBodies);
    longAwaited = new PacedQueue(Lane.AWAITED, 1, queuedBodies);
    forwarded = new PacedQueue(Lane.AWAITED, 1, queuedBodies);
    bulk = new PacedQueue(Lane.BULK, 1, queuedBodies);
    urgent = new Pump(List.of(live, catchUp, shortAwaited, longAwaited, forwarded));
    patient = new Pump(List.of(bulk));
  }

  /** False if the message was dropped because too much is queued. */
  boolean add(Envelope message) {
    long nowNanos = System.nanoTime();
    PacedQueue queue = queueFor(message);
    boolean full =
        queue.lane == Lane.LIVE
            ? queue.bytes() > MAX_QUEUED_LIVE_BYTES
                || (queue.ageNanos(nowNanos) > MAX_LIVE_WAIT_NANOS
                    && message.body().length > PROOF_BYTES)
            : queue.bytes() > MAX_QUEUED_BYTES;
    if (!full) {
      (queue.lane == Lane.BULK ? patient : urgent).add(queue, message, nowNanos);
    }
    return !full;
  }

  private PacedQueue queueFor(Envelope message) {
    return switch (message.lane()) {
      case LIVE -> live;
      case BULK -> bulk;
      case REQUEST, PERIODIC, AWAITED ->
          switch (message.service()) {
            case FEED -> catchUp;
            case APP, APP_REPLY -> forwarded;
            default -> isLong(message) ? longAwaited : shortAwaited;
          };
    };
  }

  /** What is passed through to PostgreSQL comes in short pieces, however long it is. */
  private static boolean isLong(Envelope message) {
    boolean isPiece =
        message.service() == Service.POSTGRES || message.service() == Service.POSTGRES_REPLY;
    return message.body().length > SHORT_BYTES || (isPiece && message.lane() == Lane.AWAITED);
  }

  boolean holdsLive() {
    return live.bytes() > 0;
  }

  /** Returns how many messages were dropped. */
  int stop() {
    return urgent.clear() + patient.clear();
  }

  /** Sends from some queues, one slice after another, for as long as any has something. */
  private final class Pump {
    private final List<PacedQueue> queues;
    private long lastServed;
    private boolean running;

    Pump(List<PacedQueue> queues) {
      this.queues = queues;
    }

    void add(PacedQueue queue, Envelope message, long nowNanos) {
      // A queue earns nothing by being idle.
      queue.served = Math.max(queue.served, lastServed);
      queue.add(message, nowNanos);
      if (!running) {
        running = true;
        after(0, this::reserveSlice);
      }
    }

    int clear() {
      return queues.stream().mapToInt(PacedQueue::clear).sum();
    }

    private @Nullable PacedQueue next() {
      return queues.stream()
          .filter(PacedQueue::isReady)
          .min(Comparator.comparingLong(queue -> queue.served))
          .orElse(null);
    }

    private void reserveSlice() {
      PacedQueue queue = next();
      if (queue == null) {
        running = false;
        return;
      }
      lastServed = queue.served;
      sampler.maybeSample();
      int bytes = (int) Math.min(queue.bytes(), path.sliceBytes());
      long nowNanos = System.nanoTime();
      long sliceNanos = bytes * Scheduler.SECONDS / MAX_BYTES_PER_SECOND;
      long ownWaitNanos = Math.max(nextSliceNanos - nowNanos, -sliceNanos);
      nextSliceNanos = nowNanos + ownWaitNanos + sliceNanos;
      long waitNanos = Math.max(ownWaitNanos, path.reserve(nowNanos, bytes, queue.lane));
      after(waitNanos, () -> sendSlice(queue, bytes));
    }

    private void sendSlice(PacedQueue queue, int bytes) {
      if (queue.bytes() == 0 || !channel.isActive()) {
        return;
      }
      if (queue.stream == null) {
        queue.stream = QuicSender.openStream(channel);
      }
      QuicStreamChannel stream = queue.stream;
      if (stream == null) {
        after(NO_STREAM_RETRY_NANOS, this::reserveSlice);
        return;
      }
      ByteBuf slice = channel.alloc().directBuffer(bytes + Envelope.HEADER_BYTES);
      boolean endsStream = queue.fill(slice, bytes);
      // The write completes once QUIC's window has taken it, so at most one slice waits there.
      stream
          .writeAndFlush(new DefaultQuicStreamFrame(slice, endsStream))
          .addListener(_ -> reserveSlice());
    }
  }

  /** Even with no delay, the loop reads its sockets first. */
  private void after(long delayNanos, Runnable task) {
    var _ = channel.eventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }
}
