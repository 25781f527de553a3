package tidemark.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.transport.TestCluster.randomBytes;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.testkit.LiveObjects;
import tidemark.transport.emulator.EmulatedLink;
import tidemark.transport.emulator.LinkConditions;

class BetweenSitesTest {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private TestNode db;
  private TestNode cache;
  private EmulatedLink link;
  private Peer replica;

  private void connect(LinkConditions conditions) throws Exception {
    db = cluster.start("db-1", "home");
    cache = cluster.start("far-1", "far");
    link = cluster.link(conditions);
    replica = db.behind(link);
    cache.run(() -> cache.network.keepConnected(List.of(replica)));
    reach(db);
  }

  /** Sends until a message gets through, as the network's users do. */
  private void reach(TestNode home) throws InterruptedException {
    TestNode.await(
        () -> {
          cache.run(() -> cache.network.send(home.peer, Service.SITE, Lane.REQUEST, new byte[0]));
          return home.counter("tidemark_network_dropped_total reason malformed") > 0;
        });
  }

  @Test
  void aHomeNodeThatListensEverywhereIsReachedAtItsSecondAddress() throws Exception {
    db = cluster.startOnEveryAddress("db-1", "home");
    cache = cluster.start("far-1", "far");
    reach(db);
    db.send(cache.peer, Lane.REQUEST, new byte[] {7});
    assertArrayEquals(new byte[] {7}, cache.receive().message());
  }

  @Test
  void tcpCarriesEveryLaneForAsLongAsUdpDoesNotPass() throws Exception {
    connect(LinkConditions.of(10, 0));
    try (TcpForwarder forwarder = new TcpForwarder(replica, db.address)) {
      link.cut();
      db.listen(
          Service.SITE, (from, message) -> db.received.add(new TestNode.Received(from, message)));
      TestNode.await(
          () -> {
            cache.run(() -> cache.network.send(replica, Service.SITE, Lane.REQUEST, new byte[0]));
            return !db.received.isEmpty();
          });
      db.listen(Service.SITE, (_, _) -> {});
      db.received.clear();
      for (Lane lane : Lane.values()) {
        exchange(lane, randomBytes(300_000, 1));
      }

      link.heal();
      for (int i = 0; forwarder.isInUse(); i++) {
        assertTrue(i < 3000, "TCP is still in use");
        exchange(Lane.REQUEST, randomBytes(100, i));
        Thread.sleep(10);
      }
      exchange(Lane.BULK, randomBytes(300_000, 2));
    }
  }

  @Test
  void tcpTakesOverFromAPathThatNarrows() throws Exception {
    connect(LinkConditions.of(10, 0));
    try (TcpForwarder forwarder = new TcpForwarder(replica, db.address)) {
      link.narrow(1_100);
      TestNode.await(forwarder::isInUse);
      TestNode.await(
          () -> {
            cache.send(replica, Lane.REQUEST, randomBytes(5_000, 1));
            return !db.received.isEmpty();
          });
    }
  }

  private void exchange(Lane lane, byte[] message) throws InterruptedException {
    cache.send(replica, lane, message);
    assertArrayEquals(message, db.receive().message());
    db.send(cache.peer, lane, message);
    assertArrayEquals(message, cache.receive().message());
  }

  @Test
  void everyLaneCarriesEverySizeBothWays() throws Exception {
    connect(LinkConditions.of(10, 0));
    for (Lane lane : Lane.values()) {
      for (int size :
          new int[] {0, 1, 1125, 1130, 1280, 4000, 65_000, 70_000, 300_000, 3_000_000}) {
        byte[] message = randomBytes(size, size);
        cache.send(replica, lane, message);
        TestNode.Received request = db.receive();
        assertEquals(cache.peer, request.from());
        assertArrayEquals(message, request.message());
        db.send(cache.peer, lane, message);
        TestNode.Received reply = cache.receive();
        assertEquals(replica, reply.from());
        assertArrayEquals(message, reply.message());
      }
    }
  }

  @Test
  void reliableLanesDeliverEachMessageOnceUnderHeavyLoss() throws Exception {
    connect(LinkConditions.of(20, 8));
    int count = 600;
    for (int i = 0; i < count; i++) {
      db.send(cache.peer, i % 3 == 0 ? Lane.BULK : Lane.REQUEST, randomBytes(i * 13, i));
    }
    Set<Integer> seen = new HashSet<>();
    while (seen.size() < count) {
      byte[] message = cache.receive().message();
      int index = message.length / 13;
      assertArrayEquals(randomBytes(index * 13, index), message);
      assertTrue(seen.add(index), "delivered twice");
    }
  }

  @Test
  void aStreamThatHasBeenReadIsLetGo() throws Exception {
    String reader = "tidemark.transport.quic.QuicSession$StreamReader";
    long pid = ProcessHandle.current().pid();
    connect(LinkConditions.of(2, 0));
    long before = LiveObjects.count(pid, reader);
    assertTrue(before > 0, "the shared stream stays open");
    int count = 300;
    for (int i = 0; i < count; i++) {
      db.send(cache.peer, Lane.AWAITED, randomBytes(i * 13, i));
      cache.send(replica, Lane.AWAITED, randomBytes(i * 13, i));
    }
    for (int i = 0; i < count; i++) {
      var _ = cache.receive();
      var _ = db.receive();
    }
    long kept = LiveObjects.count(pid, reader) - before;
    assertTrue(kept < count / 10, kept + " streams are kept");
  }

  /** The library goes over every stream that waits, for each packet that it receives. */
  @Test
  void requestsThatFindTheWindowFullDoNotGetAStreamEach() throws Exception {
    String stream = "io.netty.handler.codec.quic.QuicheQuicStreamChannel";
    long pid = ProcessHandle.current().pid();
    connect(LinkConditions.of(2, 0));
    long before = LiveObjects.count(pid, stream);
    link.cut();
    sendLargeRequests(700);
    TestNode.await(() -> db.counter("tidemark_network_dropped_total reason queue_full") > 0);
    long waiting = LiveObjects.count(pid, stream) - before;
    assertTrue(waiting < 10, waiting + " streams wait");
  }

  @Test
  void eachRequestThatFindsTheWindowFullArrivesOnce() throws Exception {
    connect(LinkConditions.of(2, 0));
    int count = 400;
    sendLargeRequests(count);
    Set<Integer> seen = new HashSet<>();
    while (seen.size() < count) {
      byte[] message = cache.receive().message();
      assertArrayEquals(randomBytes(message.length, message.length), message);
      assertTrue(seen.add(message.length), "delivered twice");
    }
  }

  /** In one turn, and each of another length. About 330 fill the window. */
  private void sendLargeRequests(int count) {
    List<byte[]> requests =
        IntStream.range(66_000, 66_000 + count).mapToObj(n -> randomBytes(n, n)).toList();
    db.run(
        () ->
            requests.forEach(
                each -> db.network.send(cache.peer, Service.HOME, Lane.REQUEST, each)));
  }

  @Test
  void aCutIsReportedAtBothEndsAndTheConnectionReturnsWhenItHeals() throws Exception {
    connect(LinkConditions.of(20, 0));
    link.cut();
    assertEquals(replica, TestNode.next(cache.unreachable));
    assertEquals(cache.peer, TestNode.next(db.unreachable));
    link.heal();
    TestNode.await(
        () -> {
          db.send(cache.peer, Lane.REQUEST, new byte[] {7});
          return !cache.received.isEmpty();
        });
  }

  @Test
  void aReplicaThatRestartedWithoutSayingGoodbyeIsFoundAgain() throws Exception {
    connect(LinkConditions.of(20, 0));
    link.cut();
    db.close();
    TestNode restarted = cluster.restart(db);
    link.heal();
    reach(restarted);
    restarted.send(cache.peer, Lane.REQUEST, new byte[] {7});
    assertArrayEquals(new byte[] {7}, cache.receive().message());
  }

  @Test
  void aReplicaNeverDialsAnotherSite() throws Exception {
    db = cluster.start("db-1", "home");
    cache = cluster.start("far-1", "far");
    db.send(cache.peer, Lane.REQUEST, new byte[] {1});
    assertEquals(cache.peer, TestNode.next(db.unreachable));
    assertEquals(1, db.counter("tidemark_network_dropped_total reason unreachable"));
  }
}
