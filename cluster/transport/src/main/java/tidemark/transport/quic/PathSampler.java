package tidemark.transport.quic;

import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicConnectionPathStats;
import tidemark.core.Scheduler;

/** Reads QUIC's round trip and loss for one connection, and tells the {@link SitePath}. */
final class PathSampler {
  private static final long PERIOD_NANOS = 10 * Scheduler.MILLIS;

  /** QUIC's round trip is an average over about this many acknowledgements. */
  private static final int MIN_PACKETS = 8;

  /** The least round trip is forgotten after one or two of these, because routes change. */
  private static final long BASE_PERIOD_NANOS = 30 * Scheduler.SECONDS;

  private final QuicChannel channel;
  private final SitePath path;
  private long nextNanos = System.nanoTime();
  private long baseSinceNanos = nextNanos;
  private long baseNanos = Long.MAX_VALUE;
  private long previousBaseNanos = Long.MAX_VALUE;
  private long sentBytes;
  private long sent;
  private long received;
  private long lost;

  PathSampler(QuicChannel channel, SitePath path) {
    this.channel = channel;
    this.path = path;
  }

  void maybeSample() {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextNanos < 0) {
      return;
    }
    nextNanos = nowNanos + PERIOD_NANOS;
    QuicConnectionPathStats stats = channel.collectPathStats(0).getNow();
    if (stats == null || stats.sent() - sent < MIN_PACKETS || stats.recv() == received) {
      return;
    }
    if (nowNanos - baseSinceNanos > BASE_PERIOD_NANOS) {
      baseSinceNanos = nowNanos;
      previousBaseNanos = baseNanos;
      baseNanos = Long.MAX_VALUE;
    }
    baseNanos = Math.min(baseNanos, stats.rtt());
    long queueNanos = stats.rtt() - Math.min(baseNanos, previousBaseNanos);
    path.observe(
        nowNanos,
        new PathMeter.Sample(
            stats.rtt(),
            queueNanos,
            stats.sentBytes() - sentBytes,
            stats.sent() - sent,
            stats.lost() - lost));
    sentBytes = stats.sentBytes();
    sent = stats.sent();
    received = stats.recv();
    lost = stats.lost();
  }
}
