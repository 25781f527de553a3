package tidemark.transport.tls;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.net.Network.Lane;
import tidemark.transport.TestCluster;
import tidemark.transport.TestNode;

/** The cache's site decides the protocol: TCP from home, QUIC from far. */
class CredentialsTest {
  private static final CertificateAuthority OURS = CertificateAuthority.create("ours");
  private static final CertificateAuthority THEIRS = CertificateAuthority.create("ours");

  private static final Path OPENSSL = Path.of("/usr/bin/openssl");

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path folder;

  private static Credentials load(String self, Pem pem) throws IOException {
    return Credentials.of(self, Set.of("db-1"), OURS.own().certificate(), pem);
  }

  private static Credentials member(String name) throws IOException {
    return load(
        name, OURS.issueNode(name, name.equals("db-1") ? NodeRole.REPLICA : NodeRole.CACHE));
  }

  /** As release 0.1.0 issued them. */
  private static Pem withoutRole(String name) {
    return OURS.issue(
        new X500Name("CN=" + name),
        List.of("127.0.0.1"),
        KeyPurposeId.id_kp_serverAuth,
        KeyPurposeId.id_kp_clientAuth);
  }

  /** Nodes that are willing to talk to members, but have no right to this name. */
  private static List<Credentials> strangers(String name)
      throws IOException, GeneralSecurityException {
    MemberTrust trust = new MemberTrust(OURS.own().chain());
    return List.of(
        Credentials.insecure(),
        Credentials.unchecked(THEIRS.issueNode(name, NodeRole.REPLICA), trust),
        Credentials.unchecked(OURS.issueServer(List.of("127.0.0.1", "localhost")), trust),
        Credentials.unchecked(OURS.issueNode("another", NodeRole.REPLICA), trust),
        Credentials.unchecked(withoutRole("another"), trust),
        Credentials.unchecked(OURS.issueNode("db-1", NodeRole.CACHE), trust));
  }

  @ParameterizedTest
  @ValueSource(strings = {"home", "far"})
  void membersTalk(String site) throws Exception {
    TestNode db = cluster.start("db-1", "home", member("db-1"));
    TestNode cache = cluster.start("cache", site, member("cache"));
    assertTalk(cache, db);
  }

  @ParameterizedTest
  @ValueSource(strings = {"home", "far"})
  void certificatesWithoutARoleStillServeTheirOwnNodes(String site) throws Exception {
    TestNode db = cluster.start("db-1", "home", load("db-1", withoutRole("db-1")));
    assertTalk(cluster.start("cache", site, load("cache", withoutRole("cache"))), db);
  }

  @ParameterizedTest
  @ValueSource(strings = {"home", "far"})
  void runningNodesMoveToAnotherAuthority(String site) throws Exception {
    Credentials ofDb = member("db-1");
    Credentials ofCache = member("cache");
    TestNode db = cluster.start("db-1", "home", ofDb);
    TestNode cache = cluster.start("cache", site, ofCache);
    String next = THEIRS.own().certificate();
    ofDb.replace("db-1", next, THEIRS.issueNode("db-1", NodeRole.REPLICA));
    cache.send(db.peer, Lane.REQUEST, new byte[] {1});
    assertEquals(db.peer, TestNode.next(cache.unreachable));
    ofCache.replace("cache", next, THEIRS.issueNode("cache", NodeRole.CACHE));
    assertTalk(cache, db);
  }

  @ParameterizedTest
  @CsvSource({"home, db-1", "far, db-1", "home, cache", "far, cache"})
  void aNodeThatDropsAnAuthorityEndsItsOpenConnections(String site, String dropper)
      throws Exception {
    Map<String, Credentials> all = Map.of("db-1", member("db-1"), "cache", member("cache"));
    TestNode db = cluster.start("db-1", "home", Objects.requireNonNull(all.get("db-1")));
    TestNode cache = cluster.start("cache", site, Objects.requireNonNull(all.get("cache")));
    assertTalk(cache, db);
    cache.unreachable.clear();

    Objects.requireNonNull(all.get(dropper))
        .replace(dropper, THEIRS.own().certificate(), THEIRS.issueNode(dropper, NodeRole.REPLICA));

    TestNode.await(
        () -> {
          cache.send(db.peer, Lane.REQUEST, new byte[] {1});
          return cache.unreachable.contains(db.peer);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"home", "far"})
  void aSitesCertificateServesItsCachesAndNoOtherNode(String site) throws Exception {
    Pem shared = OURS.issueNode(site, NodeRole.SITE);
    TestNode db = cluster.start("db-1", "home", member("db-1"));
    Credentials pretender = Credentials.unchecked(shared, new MemberTrust(OURS.own().chain()));
    for (String name : List.of(site, site + "-1", site + ".west.a", "other.a")) {
      assertRefused(cluster.start(name, site, pretender), db);
    }
    assertRefused(cluster.start(site + ".b", "other", pretender), db);
    assertThrows(IOException.class, () -> load("db-1", OURS.issueNode("db-1", NodeRole.SITE)));
    assertTalk(cluster.start(site + ".a", site, load(site + ".a", shared)), db);
  }

  @Test
  void onlyAListedReplicaPassesAsOne() throws Exception {
    Credentials db = member("db-1");
    assertEquals("db-1", db.replicaOf(withoutRole("db-1").chain()));
    for (Pem other :
        List.of(
            withoutRole("eu-1"),
            OURS.issueNode("db-1", NodeRole.CACHE),
            OURS.issueNode("db-9", NodeRole.REPLICA),
            THEIRS.issueNode("db-1", NodeRole.REPLICA))) {
      assertThrows(CertificateException.class, () -> db.replicaOf(other.chain()));
    }
  }

  /** They come through an intermediate, with keys in the older form, as cert-manager's may. */
  @ParameterizedTest
  @CsvSource({"home, rsa:2048", "far, rsa:2048", "far, ec -pkeyopt ec_paramgen_curve:P-256"})
  void certificatesFromOpenSslServe(String site, String key) throws Exception {
    assumeTrue(Files.isExecutable(OPENSSL), "needs openssl");
    String request =
        "req -x509 -nodes -newkey " + key + " -keyout %1$s.key -out %1$s.crt -subj /CN=%1$s";
    openSsl(request.formatted("root"));
    openSsl(request.formatted("middle") + " -CA root.crt -CAkey root.key");
    TestNode db = cluster.start("db-1", "home", issuedByOpenSsl(request, "db-1", NodeRole.REPLICA));
    assertTalk(cluster.start("cache", site, issuedByOpenSsl(request, "cache", NodeRole.CACHE)), db);
  }

  private Credentials issuedByOpenSsl(String request, String name, NodeRole role) throws Exception {
    openSsl(
        request.formatted(name)
            + "/OU="
            + role
            + " -CA middle.crt -CAkey middle.key -addext basicConstraints=CA:false"
            + " -addext keyUsage=digitalSignature -addext extendedKeyUsage=clientAuth,serverAuth");
    Pem own =
        new Pem(
            Files.readString(folder.resolve(name + ".crt"))
                + Files.readString(folder.resolve("middle.crt")),
            openSsl("pkey -traditional -in " + name + ".key"));
    return Credentials.of(name, Set.of("db-1"), Files.readString(folder.resolve("root.crt")), own);
  }

  private String openSsl(String arguments) throws Exception {
    Process process =
        new ProcessBuilder((OPENSSL + " " + arguments).split(" ", -1))
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
    return output;
  }

  private static void assertTalk(TestNode cache, TestNode db) throws Exception {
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
    TestNode db = cluster.start("db-1", "home", member("db-1"));
    for (Credentials credentials : strangers("stranger")) {
      assertRefused(cluster.start("stranger", site, credentials), db);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"home", "far"})
  void aMemberTellsAStrangerNothing(String site) throws Exception {
    for (Credentials credentials : strangers("db-1")) {
      TestNode cache = cluster.start("cache", site, member("cache"));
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
  void certificatesThatCannotWorkAreRefused() {
    Pem good = OURS.issueNode("db-1", NodeRole.REPLICA);
    for (Pem bad :
        List.of(
            THEIRS.issueNode("db-1", NodeRole.REPLICA),
            OURS.issueNode("db-1", NodeRole.CACHE),
            OURS.issueNode("db-2", NodeRole.REPLICA),
            OURS.issueServer(List.of("localhost")),
            new Pem("", good.privateKey()),
            new Pem(good.certificate().replace('A', '!'), good.privateKey()),
            new Pem(good.certificate(), withoutRole("db-1").privateKey()),
            new Pem(good.certificate(), "not a key"))) {
      assertThrows(IOException.class, () -> load("db-1", bad));
    }
  }

  @Test
  void aStoredAuthorityIssuesMoreCertificates() throws Exception {
    CertificateAuthority stored =
        CertificateAuthority.load(
            Files.writeString(folder.resolve("stored.pem"), OURS.own().certificate()),
            Files.writeString(folder.resolve("stored.key"), OURS.own().privateKey()));
    assertNotNull(load("later", stored.issueNode("later", NodeRole.CACHE)).tcpServer());
    CertificateAuthority renewed = stored.renewed();
    assertNotNull(load("later", renewed.issueNode("later", NodeRole.CACHE)).tcpServer());
    assertTrue(
        Credentials.of("old", Set.of(), renewed.own().certificate(), withoutRole("old"))
            .isSecure());
  }
}
