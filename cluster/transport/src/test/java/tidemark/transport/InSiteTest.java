package tidemark.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.transport.TestCluster.randomBytes;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tidemark.core.ByteReader;
import tidemark.core.Release;
import tidemark.core.SqlException;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.wire.Envelope;
import tidemark.transport.wire.Hello;
import tidemark.transport.wire.Listing;

class InSiteTest {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void messagesOfEverySizeArriveInOrderAndRepliesComeBack() throws Exception {
    TestNode a = cluster.start("a", "eu");
    TestNode b = cluster.start("b", "eu");
    int[] sizes = {0, 1, 100, 65_536, 3, 5_000_000, 7};
    for (int size : sizes) {
      a.send(b.peer, Lane.REQUEST, randomBytes(size, size));
    }
    for (int size : sizes) {
      TestNode.Received received = b.receive();
      assertEquals(a.peer, received.from());
      assertArrayEquals(randomBytes(size, size), received.message());
    }
    b.send(new Peer("a", "eu", "not an address"), Lane.LIVE, new byte[] {9});
    assertArrayEquals(new byte[] {9}, a.receive().message());
    assertEquals(
        sizes.length,
        a.counter("tidemark_network_messages_total direction sent lane request peer_site eu"));
  }

  @Test
  void aServiceWithItsOwnThreadNeedsNeitherNodesThread() throws Exception {
    TestNode a = cluster.start("a", "eu");
    TestNode b = cluster.start("b", "eu");
    BlockingQueue<byte[]> echoes = new LinkedBlockingQueue<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    try (EventLoopScheduler asking = new EventLoopScheduler("asking");
        EventLoopScheduler answering = new EventLoopScheduler("answering")) {
      Network asker = a.network.on(asking);
      Network answerer = b.network.on(answering);
      asker.listen(Service.POSTGRES_REPLY, (_, message) -> echoes.add(message));
      answerer.listen(
          Service.POSTGRES,
          (from, message) -> answerer.send(from, Service.POSTGRES_REPLY, Lane.REQUEST, message));
      for (int round = 0; round < 2; round++) {
        List<byte[]> sent = List.of(new byte[] {1}, randomBytes(3_000_000, round), new byte[] {2});
        asking.execute(
            () -> sent.forEach(each -> asker.send(b.peer, Service.POSTGRES, Lane.REQUEST, each)));
        for (byte[] each : sent) {
          assertArrayEquals(each, TestNode.next(echoes));
        }
        if (round == 0) {
          a.send(b.peer, Lane.REQUEST, new byte[] {3});
          assertArrayEquals(new byte[] {3}, b.receive().message());
          a.scheduler.execute(release::join);
          b.scheduler.execute(release::join);
        }
      }
    } finally {
      release.complete(null);
    }
  }

  @Test
  void aStoppedPeerIsReportedAndReachedAgainOnceItIsBack() throws Exception {
    TestNode a = cluster.start("a", "eu");
    TestNode b = cluster.start("b", "eu");
    a.send(b.peer, Lane.REQUEST, new byte[] {1});
    b.receive();
    b.close();
    assertEquals(b.peer, TestNode.next(a.unreachable));

    a.send(b.peer, Lane.REQUEST, new byte[] {2});
    assertEquals(b.peer, TestNode.next(a.unreachable));

    TestNode restarted = cluster.restart(b);
    a.send(b.peer, Lane.REQUEST, new byte[] {3});
    assertArrayEquals(new byte[] {3}, restarted.receive().message());
  }

  @Test
  void anotherNodeAtThePeersAddressTakesNothing() throws Exception {
    TestNode a = cluster.start("a", "eu");
    TestNode b = cluster.start("b", "eu");
    Peer moved = new Peer("c", "eu", b.peer.address());
    a.send(moved, Lane.REQUEST, new byte[] {1});
    assertEquals(moved, TestNode.next(a.unreachable));
    assertTrue(b.received.isEmpty());
  }

  @Test
  void aNodeOfAnotherReleaseIsRefusedInWords() {
    Envelope hello = new Envelope(Envelope.HELLO, new byte[] {1});
    String reason =
        assertThrows(
                SqlException.class,
                () -> Hello.read(hello, new Peer("a", "eu", "a:1"), new Listing()))
            .getMessage();
    assertTrue(reason.startsWith("it runs an older release of Tidemark"), reason);
  }

  @Test
  void aBadFrameClosesOnlyItsOwnConnection() throws Exception {
    TestNode a = cluster.start("a", "eu");
    TestNode b = cluster.start("b", "eu");
    a.send(b.peer, Lane.REQUEST, new byte[] {1});
    b.receive();
    ByteBuf hello =
        Hello.write(new Peer("x", "eu", "x:1"), b.peer, new Listing())
            .writeFrame(Unpooled.buffer());
    List<ByteBuf> inputs =
        List.of(
            Unpooled.copiedBuffer("GET / HTTP/1.1\r\n\r\n", StandardCharsets.UTF_8),
            hello.copy().setByte(Envelope.HEADER_BYTES, Release.PROTOCOL_VERSION + 1),
            hello.copy().writeInt(Network.MAX_MESSAGE_BYTES + 1).writeByte(0),
            hello.copy().writeInt(0).writeByte(200));
    for (ByteBuf input : inputs) {
      try (Socket socket = new Socket(b.address.getAddress(), b.address.getPort())) {
        socket.setSoTimeout(5000);
        socket.getOutputStream().write(ByteBufUtil.getBytes(input));
        assertEquals(-1, socket.getInputStream().read());
      }
    }
    a.send(b.peer, Lane.REQUEST, new byte[] {2});
    assertArrayEquals(new byte[] {2}, b.receive().message());
    assertTrue(a.unreachable.isEmpty());
  }

  @Test
  void messagesForAPeerThatNeverReadsAreDroppedOnceItsQueueIsFull() throws Exception {
    TestNode a = cluster.start("a", "eu");
    try (ServerSocket deaf = new ServerSocket(0, 1, a.address.getAddress())) {
      Peer peer = new Peer("deaf", "eu", "127.0.0.1:" + deaf.getLocalPort());
      byte[] megabyte = new byte[1 << 20];
      a.run(
          () -> {
            for (int i = 0; i < 100; i++) {
              a.network.send(peer, Service.HOME, Lane.BULK, megabyte);
            }
          });
      assertEquals(36, a.counter("tidemark_network_dropped_total reason queue_full"));
    }
  }

  @Test
  void aCutLosesMessagesBothWaysUntilItEnds() throws Exception {
    TestNode a = cluster.start("a", "eu");
    TestNode b = cluster.start("b", "eu");
    a.run(() -> a.network.cut(ClusterNetwork.Cut.ALL_NODES));
    a.send(b.peer, Lane.REQUEST, new byte[] {1});
    b.send(a.peer, Lane.REQUEST, new byte[] {2});
    TestNode.await(() -> a.counter("tidemark_network_dropped_total reason cut") == 2);

    a.run(() -> a.network.cut(ClusterNetwork.Cut.OTHER_SITES));
    a.send(b.peer, Lane.REQUEST, new byte[] {3});
    assertArrayEquals(new byte[] {3}, b.receive().message());
    assertTrue(a.received.isEmpty());
  }

  @Test
  void aMalformedMessageIsDroppedAndAnyOtherExceptionIsABug() throws Exception {
    TestNode a = cluster.start("a", "eu");
    TestNode b = cluster.start("b", "eu");
    b.listen(Service.SITE, (_, message) -> checkFirstByte(message));
    a.run(
        () -> {
          a.network.send(b.peer, Service.SITE, Lane.REQUEST, new byte[0]);
          a.network.send(b.peer, Service.SITE, Lane.REQUEST, new byte[] {1});
        });
    assertInstanceOf(IllegalStateException.class, TestNode.next(b.bugs));
    assertEquals(1, b.counter("tidemark_network_dropped_total reason malformed"));
  }

  private static void checkFirstByte(byte[] message) {
    if (new ByteReader(message).bool()) {
      throw new IllegalStateException("a planted bug");
    }
  }
}
