package tidemark.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.api.Network.Lane;

/** The cache's site decides the protocol: TCP from home, QUIC from far. */
class CredentialsTest {
  private static final CertificateAuthority OURS = CertificateAuthority.create("ours");
  private static final CertificateAuthority THEIRS = CertificateAuthority.create("ours");

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path folder;

  private Credentials load(Pem pem) throws IOException {
    return Credentials.load(
        Files.writeString(folder.resolve("ca.pem"), OURS.own().certificate()),
        Files.writeString(folder.resolve("node.pem"), pem.certificate()),
        Files.writeString(folder.resolve("node.key"), pem.privateKey()));
  }

  /** Nodes that are willing to talk to members, but are not members. */
  private static List<Credentials> strangers() throws IOException, GeneralSecurityException {
    MemberTrust trust = new MemberTrust(OURS.own().chain());
    return List.of(
        Credentials.insecure(),
        Credentials.of(THEIRS.issueNode("node"), trust),
        Credentials.of(OURS.issueServer(List.of("127.0.0.1", "localhost")), trust));
  }

  @ParameterizedTest
  @ValueSource(strings = {"home", "far"})
  void membersTalk(String site) throws Exception {
    TestNode db = cluster.start("db-1", "home", load(OURS.issueNode("db-1")));
    TestNode cache = cluster.start("cache", site, load(OURS.issueNode("cache")));
    TestNode.await(
        () -> {
          cache.send(db.peer, Lane.REQUEST, new byte[] {1});
          return !db.received.isEmpty();
        });
    db.send(cache.peer, Lane.REQUEST, new byte[] {2});
    assertArrayEquals(new byte[] {2}, cache.receive().message());
  }

  @ParameterizedTest
  @ValueSource(strings = {"home", "far"})
  void aStrangerCannotCallAMember(String site) throws Exception {
    TestNode db = cluster.start("db-1", "home", load(OURS.issueNode("db-1")));
    for (Credentials credentials : strangers()) {
      assertRefused(cluster.start("stranger", site, credentials), db);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"home", "far"})
  void aMemberTellsAStrangerNothing(String site) throws Exception {
    for (Credentials credentials : strangers()) {
      TestNode cache = cluster.start("cache", site, load(OURS.issueNode("cache")));
      assertRefused(cache, cluster.start("db-1", "home", credentials));
    }
  }

  private static void assertRefused(TestNode caller, TestNode called) throws Exception {
    caller.send(called.peer, Lane.REQUEST, new byte[] {1});
    assertEquals(called.peer, TestNode.next(caller.unreachable));
    assertTrue(called.received.isEmpty());
    caller.close();
  }

  @Test
  void filesThatCannotWorkAreRefusedByName() {
    Pem good = OURS.issueNode("node");
    for (Pem bad :
        List.of(
            THEIRS.issueNode("node"),
            OURS.issueServer(List.of("localhost")),
            new Pem("", good.privateKey()),
            new Pem(good.certificate(), "not a key"))) {
      IOException refusal = assertThrows(IOException.class, () -> load(bad));
      assertTrue(refusal.getMessage().contains("node.pem"), refusal.getMessage());
    }
  }

  @Test
  void aStoredAuthorityIssuesMoreCertificates() throws Exception {
    CertificateAuthority stored =
        CertificateAuthority.load(
            Files.writeString(folder.resolve("stored.pem"), OURS.own().certificate()),
            Files.writeString(folder.resolve("stored.key"), OURS.own().privateKey()));
    assertNotNull(load(stored.issueNode("later")).tcpServer());
  }
}
