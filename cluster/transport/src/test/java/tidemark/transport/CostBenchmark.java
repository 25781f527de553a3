package tidemark.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import tidemark.core.Scheduler;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.transport.emulator.EmulatedLink;
import tidemark.transport.emulator.LinkConditions;
import tidemark.transport.emulator.LinkEmulator;
import tidemark.transport.loop.BootClock;

/**
 * Measures the clock, a message inside a site, the emulator's accuracy, recovery, and 750 caches.
 */
final class CostBenchmark {
  private static final Duration WARM_UP = Duration.ofSeconds(3);
  private static final Duration TIMED = Duration.ofSeconds(5);

  private CostBenchmark() {}

  public static void main(String[] args) throws Exception {

    clock();
    for (int inFlight : new int[] {1, 64}) {
      inSite(inFlight);
    }
    emulator(100_000);
    recovery();
    manyCaches(5, 150);
  }

  private static void clock() {
    int calls = 20_000_000;
    long nanos = 0;
    for (int round = 0; round < 3; round++) {
      nanos = -BootClock.nowNanos();
      for (int i = 0; i < calls; i++) {
        var _ = BootClock.nowNanos();
      }
      nanos += BootClock.nowNanos();
    }
    System.out.printf("clock: %d ns a reading%n", nanos / calls);
  }

  private static void inSite(int inFlight) throws Exception {
    try (TestCluster cluster = new TestCluster()) {
      TestNode a = cluster.start("a", "eu");
      TestNode b = cluster.start("b", "eu");
      LongAdder echoed = new LongAdder();
      a.listen(
          Service.HOME, (from, body) -> a.network.send(from, Service.HOME, Lane.REQUEST, body));
      b.listen(
          Service.HOME,
          (from, body) -> {
            echoed.increment();
            b.network.send(from, Service.HOME, Lane.REQUEST, body);
          });
      for (int i = 0; i < inFlight; i++) {
        a.send(b.peer, Lane.REQUEST, new byte[200]);
      }
      Supplier<Long> cpuNanos = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
      Thread.sleep(WARM_UP);
      echoed.reset();
      long nanos = -b.scheduler.call(cpuNanos);
      Thread.sleep(TIMED);
      nanos += b.scheduler.call(cpuNanos);
      System.out.printf(
          "in a site, %d in flight: %d round trips/s, %.2f us of CPU to take one and answer it%n",
          inFlight, echoed.sum() / TIMED.toSeconds(), nanos / 1e3 / echoed.sum());
    }
  }

  private static void emulator(int packetsPerSecond) throws Exception {
    try (LinkEmulator emulator = new LinkEmulator();
        DatagramSocket home = new DatagramSocket(TestNode.freeAddress());
        DatagramSocket far = new DatagramSocket(TestNode.freeAddress())) {
      InetSocketAddress entrance = TestNode.freeAddress();
      emulator
          .addLink("far", LinkConditions.of(250, 0))
          .forward(entrance, (InetSocketAddress) home.getLocalSocketAddress());
      home.setReceiveBufferSize(8 << 20);
      home.setSoTimeout(2000);
      long timedFromNanos = System.nanoTime() + WARM_UP.toNanos();
      long endNanos = timedFromNanos + TIMED.toNanos();
      Thread sender = Thread.ofPlatform().start(() -> flood(far, entrance, packetsPerSecond));
      Histogram late = new Histogram(3);
      DatagramPacket packet = new DatagramPacket(new byte[1500], 1500);
      for (long sentNanos = 0; sentNanos < endNanos; ) {
        home.receive(packet);
        sentNanos = ByteBuffer.wrap(packet.getData()).getLong();
        if (sentNanos > timedFromNanos) {
          late.recordValue(System.nanoTime() - sentNanos - 125 * Scheduler.MILLIS);
        }
      }
      sender.interrupt();
      sender.join();
      System.out.printf(
          "emulator: %d packets/s arrived, late by p50 %.2f ms, p99 %.2f ms%n",
          late.getTotalCount() / TIMED.toSeconds(),
          late.getValueAtPercentile(50) / 1e6,
          late.getValueAtPercentile(99) / 1e6);
    }
  }

  private static void flood(DatagramSocket socket, InetSocketAddress to, int packetsPerSecond) {
    DatagramPacket packet = new DatagramPacket(new byte[1350], 1350, to);
    long dueNanos = System.nanoTime();
    try {
      for (; !Thread.interrupted(); dueNanos += Scheduler.SECONDS / packetsPerSecond) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        ByteBuffer.wrap(packet.getData()).putLong(System.nanoTime());
        socket.send(packet);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void recovery() throws Exception {
    try (TestCluster cluster = new TestCluster()) {
      TestNode db = cluster.start("db-1", "home");
      TestNode cache = cluster.start("far-1", "far");
      EmulatedLink link = cluster.link(LinkConditions.of(250, 1));
      Peer replica = db.behind(link);
      db.listen(
          Service.HOME, (from, body) -> db.network.send(from, Service.HOME, Lane.REQUEST, body));
      awaitFreshAnswer(cache, replica);
      for (int cutMillis : new int[] {4000, 10_000, 10_080, 10_160, 10_240}) {
        Thread.sleep(Duration.ofSeconds(1));
        cache.unreachable.clear();
        long cutNanos = System.nanoTime();
        link.cut();
        TestNode.next(cache.unreachable);
        long noticedMillis = (System.nanoTime() - cutNanos) / Scheduler.MILLIS;
        Thread.sleep(cutMillis - noticedMillis);
        link.heal();
        System.out.printf(
            "a cut of %d ms: noticed after %d ms, a new request answered %d ms after it healed%n",
            cutMillis, noticedMillis, awaitFreshAnswer(cache, replica));
      }
    }
  }

  private static void manyCaches(int sites, int cachesPerSite) throws Exception {
    try (TestCluster cluster = new TestCluster()) {
      TestNode db = cluster.start("db-1", "home");
      Map<TestNode, Peer> replicaOf = new HashMap<>();
      for (int site = 0; site < sites; site++) {
        Peer replica = db.behind(cluster.link(LinkConditions.of(250, 1)));
        for (int i = 0; i < cachesPerSite; i++) {
          replicaOf.put(cluster.start(site + "-" + i, "site-" + site), replica);
        }
      }
      Set<Peer> heard = ConcurrentHashMap.newKeySet();
      db.listen(Service.HOME, (from, _) -> heard.add(from));
      long startNanos = System.nanoTime();
      TestNode.await(
          () -> {
            replicaOf.forEach(
                (cache, replica) -> {
                  if (!heard.contains(cache.peer)) {
                    cache.send(replica, Lane.REQUEST, new byte[0]);
                  }
                });
            return heard.size() == replicaOf.size();
          });
      long connectedMillis = (System.nanoTime() - startNanos) / Scheduler.MILLIS;
      Thread.sleep(WARM_UP.multipliedBy(3));
      long idleNanos = -LinkBenchmark.cpuNanos("quic-db");
      Thread.sleep(TIMED);
      idleNanos += LinkBenchmark.cpuNanos("quic-db");

      byte[] page = new byte[256 << 10];
      int pagesEach = 4;
      LongAdder pages = new LongAdder();
      replicaOf.keySet().forEach(cache -> cache.listen(Service.HOME, (_, _) -> pages.increment()));
      startNanos = System.nanoTime();
      for (int i = 0; i < pagesEach; i++) {
        heard.forEach(cache -> db.send(cache, Lane.BULK, page));
      }
      TestNode.await(() -> pages.sum() == (long) pagesEach * heard.size());
      System.out.printf(
          "%d caches: all connected in %d ms, %.0f%% of a core on the replica while idle, 1 MiB to each in %d ms%n",
          heard.size(),
          connectedMillis,
          100.0 * idleNanos / TIMED.toNanos(),
          (System.nanoTime() - startNanos) / Scheduler.MILLIS);
    }
  }

  private static long awaitFreshAnswer(TestNode cache, Peer replica) throws InterruptedException {
    long startNanos = System.nanoTime();
    byte[] request = ByteBuffer.allocate(Long.BYTES).putLong(startNanos).array();
    TestNode.await(
        () -> {
          cache.send(replica, Lane.REQUEST, request);
          return cache.received.stream().anyMatch(reply -> Arrays.equals(reply.message(), request));
        });
    return (System.nanoTime() - startNanos) / Scheduler.MILLIS;
  }
}
