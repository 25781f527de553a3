package tidemark.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.transport.emulator.EmulatedLink;
import tidemark.transport.emulator.LinkConditions;
import tidemark.transport.tls.CertificateAuthority;
import tidemark.transport.tls.Credentials;
import tidemark.transport.tls.NodeRole;
import tidemark.transport.tls.Pem;

class TransitTest {
  private static final CertificateAuthority OURS = CertificateAuthority.create("ours");
  private static final String CARRIED = "tidemark_transit_bytes_total ";

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private TestNode db;
  private TestNode carrier;
  private InetSocketAddress entrance;
  private EmulatedLink link;
  private Peer home;

  @BeforeEach
  void startHomeAndAnotherSite() throws IOException {
    db = start(OURS, "db-1", "home");
    carrier = start(OURS, "ap-1", "ap");
    carrier.run(() -> carrier.network.keepConnected(List.of(db.peer)));
    entrance = TestNode.freeAddress();
    carrier.network.offerTransit(entrance);
    link = cluster.link(LinkConditions.of(10, 0));
    home = db.behind(link);
  }

  @Test
  void anotherSiteCarriesEveryLaneUntilTheOwnLinkIsBack() throws Exception {
    TestNode cache = dial(OURS, "eu-1", home);
    TestNode.await(
        () -> {
          cache.run(() -> cache.network.send(home, Service.SITE, Lane.REQUEST, new byte[0]));
          return db.counter("tidemark_network_dropped_total reason malformed") > 0;
        });
    sendJunk();

    link.cut();
    TestNode.await(() -> cache.network.transitSites().equals(List.of("ap")));
    for (Lane lane : Lane.values()) {
      exchange(cache, lane, 100_000);
    }
    assertTrue(carrier.counter(CARRIED) > 800_000);
    assertEquals(List.of(), cache.network.silentTransits());

    link.heal();
    for (int i = 0; !cache.network.transitSites().isEmpty(); i++) {
      assertTrue(i < 3000, "the transit is still in use");
      exchange(cache, Lane.BULK, i);
      Thread.sleep(10);
    }
    exchange(cache, Lane.BULK, 5000);
    long carried = carrier.counter(CARRIED);
    exchange(cache, Lane.BULK, 300_000);
    assertTrue(carrier.counter(CARRIED) < carried + 100_000);
  }

  @Test
  void nothingIsCarriedForAStrangerOrToANodeThatIsNotHomes() throws Exception {
    link.cut();
    TestNode stranger = dial(CertificateAuthority.create("theirs"), "eu-1", home);
    TestNode member = dial(OURS, "eu-2", start(OURS, "db-9", "home").behind(link));
    sendJunk();

    TestNode.await(
        () ->
            stranger.network.silentTransits().size() + member.network.silentTransits().size() == 2);
    assertEquals(0, carrier.counter(CARRIED));
  }

  @Test
  void aCarrierThatLeadsElsewhereCannotPassForHome() throws Exception {
    TestNode impostor = start(OURS, "db-9", "home");
    carrier.run(
        () ->
            carrier.network.keepConnected(
                List.of(new Peer("db-1", "home", impostor.peer.address()))));
    link.cut();
    TestNode cache = dial(OURS, "eu-1", home);

    TestNode.await(
        () -> {
          cache.send(home, Lane.REQUEST, new byte[] {1});
          return carrier.counter(CARRIED) > 20_000;
        });
    assertTrue(impostor.received.isEmpty());
    assertEquals(List.of(), cache.network.transitSites());
  }

  private void sendJunk() throws IOException {
    try (DatagramSocket socket = new DatagramSocket()) {
      for (String junk :
          List.of("", "anything", "\0transitk", "\0transit?", "\0transitk\4db-1\0\0")) {
        byte[] bytes = junk.getBytes(StandardCharsets.US_ASCII);
        socket.send(new DatagramPacket(bytes, bytes.length, entrance));
      }
    }
  }

  private void exchange(TestNode cache, Lane lane, int bytes) throws InterruptedException {
    byte[] message = TestCluster.randomBytes(bytes, bytes);
    cache.send(home, lane, message);
    TestNode.Received request = db.receive();
    assertEquals(cache.peer, request.from());
    assertArrayEquals(message, request.message());
    db.send(cache.peer, lane, message);
    assertArrayEquals(message, cache.receive().message());
  }

  private TestNode dial(CertificateAuthority authority, String name, Peer target)
      throws IOException {
    TestNode cache = start(authority, name, "eu");
    cache.network.useTransits(List.of("127.0.0.1:" + entrance.getPort()));
    cache.run(() -> cache.network.keepConnected(List.of(target)));
    return cache;
  }

  private TestNode start(CertificateAuthority authority, String name, String site)
      throws IOException {
    Pem own = authority.issueNode(name, site.equals("home") ? NodeRole.REPLICA : NodeRole.CACHE);
    return cluster.start(
        name, site, Credentials.of(name, Set.of("db-1"), authority.own().certificate(), own));
  }
}
