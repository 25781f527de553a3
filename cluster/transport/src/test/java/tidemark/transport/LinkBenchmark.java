package tidemark.transport;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import tidemark.core.Scheduler;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.transport.emulator.EmulatedLink;
import tidemark.transport.emulator.LinkConditions;

/**
 * Measures the lanes between a replica and a far cache, over an emulated link of 250 ms. All run in
 * one process, so they share a clock. Lag is the time beyond the link's own delay.
 *
 * <p>The log is a frame of 100 to 4,000 bytes every 1.5 ms, and one of 200 KB every 5 s. Its lag is
 * in order: a frame waits for all before it, and one that never comes counts as a round trip late,
 * which is the least that a repair takes. Requests are 500 a second, of 200 bytes, answered by
 * 1,000.
 */
final class LinkBenchmark {
  private static final long ROUND_TRIP_MILLIS = 250;
  private static final long ROUND_TRIP_NANOS = ROUND_TRIP_MILLIS * Scheduler.MILLIS;
  private static final long FRAME_NANOS = 1_500_000;
  private static final int FRAMES_PER_LARGE_ONE = 3333;
  private static final long REQUEST_NANOS = 2 * Scheduler.MILLIS;
  private static final int BULK_MESSAGE_BYTES = 256 << 10;
  private static final int BULK_MESSAGES_IN_FLIGHT = 384;
  private static final Duration WARM_UP = Duration.ofSeconds(10);
  private static final Duration STRAGGLER_WAIT = Duration.ofSeconds(7);

  private final TestNode db;
  private final TestNode cache;
  private final EmulatedLink link;
  private final Peer replica;
  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] sentNanos;
  private final long[] arrivedNanos;
  private final Histogram requestLag = new Histogram(3);
  private final LongAdder payloadBytes = new LongAdder();
  private final LongAdder bulkBytes = new LongAdder();
  private volatile int frames;
  private volatile boolean timing;

  private LinkBenchmark(TestCluster cluster, LinkConditions conditions, int seconds)
      throws IOException {
    db = cluster.start("db-1", "home");
    cache = cluster.start("far-1", "far");
    link = cluster.link(conditions);
    replica = db.behind(link);
    sentNanos = new long[(int) ((seconds + 60L) * Scheduler.SECONDS / FRAME_NANOS)];
    arrivedNanos = new long[sentNanos.length];
  }

  /** Arguments: seconds, percent lost, mean burst in ms or 0, Mbit/s or 0, queue in ms, bulk?. */
  public static void main(String[] args) throws Exception {
    int seconds = Integer.parseInt(args[0]);
    double megabits = Double.parseDouble(args[3]);
    LinkConditions conditions =
        LinkConditions.of(ROUND_TRIP_MILLIS, Double.parseDouble(args[1]))
            .withBursts(Double.parseDouble(args[2]))
            .withBandwidth(megabits == 0 ? Double.POSITIVE_INFINITY : megabits)
            .withQueue(Double.parseDouble(args[4]));
    try (TestCluster cluster = new TestCluster()) {
      LinkBenchmark benchmark = new LinkBenchmark(cluster, conditions, seconds);
      System.out.println(benchmark.run(seconds, Boolean.parseBoolean(args[5])));
    }
  }

  private String run(int seconds, boolean withBulk) throws InterruptedException {
    cache.send(replica, Lane.REQUEST, new byte[0]);
    db.receive();
    startLog();
    startRequests();
    if (withBulk) {
      startBulk();
    }
    Thread.sleep(WARM_UP);
    int firstFrame = frames;
    long wire = -link.bytesFromHome();
    long quicNanos = -cpuNanos("quic");
    payloadBytes.reset();
    bulkBytes.reset();
    timing = true;
    Thread.sleep(Duration.ofSeconds(seconds));
    timing = false;
    int endFrame = frames;
    wire += link.bytesFromHome();
    quicNanos += cpuNanos("quic");
    long bulk = bulkBytes.sum();
    long payload = payloadBytes.sum() + bulk;
    Thread.sleep(STRAGGLER_WAIT);
    double overhead = (double) wire / payload;
    double cpuPercent = 100.0 * quicNanos / seconds / Scheduler.SECONDS;
    return cache.scheduler.call(
        () ->
            "%s | request lag %s | bytes %.2fx | bulk %.1f MB/s | QUIC CPU %.0f%%"
                .formatted(
                    describeLog(firstFrame, endFrame),
                    percentiles(requestLag),
                    overhead,
                    bulk / 1e6 / seconds,
                    cpuPercent));
  }

  private void startLog() {
    cache.listen(
        Service.FEED,
        (_, frame) -> arrivedNanos[ByteBuffer.wrap(frame).getInt()] = System.nanoTime());
    every(
        db,
        FRAME_NANOS,
        () -> {
          int number = frames;
          frames = number + 1;
          int bytes = frames % FRAMES_PER_LARGE_ONE == 0 ? 200_000 : random.nextInt(100, 4000);
          sentNanos[number] = System.nanoTime();
          payloadBytes.add(bytes);
          byte[] frame = ByteBuffer.allocate(bytes).putInt(number).array();
          db.network.send(cache.peer, Service.FEED, Lane.LIVE, frame);
        });
  }

  private void startRequests() {
    db.listen(
        Service.HOME,
        (from, request) -> {
          byte[] reply = Arrays.copyOf(request, 1000);
          payloadBytes.add(reply.length);
          db.network.send(from, Service.HOME, Lane.REQUEST, reply);
        });
    cache.listen(
        Service.HOME,
        (_, reply) -> {
          if (timing) {
            long tookNanos = System.nanoTime() - ByteBuffer.wrap(reply).getLong();
            requestLag.recordValue(tookNanos - ROUND_TRIP_NANOS);
          }
        });
    every(
        cache,
        REQUEST_NANOS,
        () -> {
          byte[] request = ByteBuffer.allocate(200).putLong(System.nanoTime()).array();
          cache.network.send(replica, Service.HOME, Lane.REQUEST, request);
        });
  }

  /** Each arrival releases the next message directly, so that only the link limits the pace. */
  private void startBulk() {
    byte[] message = new byte[BULK_MESSAGE_BYTES];
    Runnable sendOne = () -> db.network.send(cache.peer, Service.SITE, Lane.BULK, message);
    cache.listen(
        Service.SITE,
        (_, arrived) -> {
          bulkBytes.add(arrived.length);
          db.scheduler.execute(sendOne);
        });
    for (int i = 0; i < BULK_MESSAGES_IN_FLIGHT; i++) {
      db.scheduler.execute(sendOne);
    }
  }

  private static void every(TestNode node, long periodNanos, Runnable task) {
    var _ =
        node.scheduler.eventLoop().scheduleAtFixedRate(task, 0, periodNanos, TimeUnit.NANOSECONDS);
  }

  private String describeLog(int firstFrame, int endFrame) {
    Histogram lag = new Histogram(3);
    int missing = 0;
    long inOrderNanos = Long.MIN_VALUE;
    for (int i = firstFrame; i < endFrame; i++) {
      long dueNanos = sentNanos[i] + ROUND_TRIP_NANOS / 2;
      boolean lost = arrivedNanos[i] == 0;
      missing += lost ? 1 : 0;
      inOrderNanos = Math.max(inOrderNanos, lost ? dueNanos + ROUND_TRIP_NANOS : arrivedNanos[i]);
      lag.recordValue(inOrderNanos - dueNanos);
    }
    return "log lag %s, %d of %d lost".formatted(percentiles(lag), missing, endFrame - firstFrame);
  }

  private static String percentiles(Histogram nanos) {
    return "%.1f / %.1f / %.1f ms"
        .formatted(
            nanos.getValueAtPercentile(50) / 1e6,
            nanos.getValueAtPercentile(99) / 1e6,
            nanos.getValueAtPercentile(99.9) / 1e6);
  }

  static long cpuNanos(String threadPrefix) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long total = 0;
    for (ThreadInfo thread : threads.dumpAllThreads(false, false, 0)) {
      if (thread.getThreadName().startsWith(threadPrefix)) {
        total += threads.getThreadCpuTime(thread.getThreadId());
      }
    }
    return total;
  }
}
