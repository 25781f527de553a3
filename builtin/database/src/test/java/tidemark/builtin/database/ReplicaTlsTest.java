package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static tidemark.testkit.Polling.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.builtin.database.raft.StoreSettings;
import tidemark.core.Scheduler;
import tidemark.transport.tls.CertificateAuthority;
import tidemark.transport.tls.Credentials;
import tidemark.transport.tls.NodeRole;
import tidemark.transport.tls.Pem;

class ReplicaTlsTest {
  @TempDir Path root;
  private final CertificateAuthority ours = CertificateAuthority.create("ours");

  /** It accepts our replicas, whatever its own certificate is. */
  private void start(DiskCluster cluster, String name, Credentials shown) throws IOException {
    Credentials checks = replica(ours, name);
    cluster.tls = new StoreSettings.Tls(shown.keyManager(), checks::replicaOf);
    cluster.start(name);
  }

  private static Credentials replica(CertificateAuthority signer, String name) throws IOException {
    Pem own = signer.issueNode(name, NodeRole.REPLICA);
    return Credentials.of(name, Set.of("db-1", "db-2", "db-3"), signer.own().certificate(), own);
  }

  private Credentials cache(String name) throws IOException {
    return Credentials.of(
        name, Set.of(), ours.own().certificate(), ours.issueNode(name, NodeRole.CACHE));
  }

  @Test
  void aReplicaNeitherVotesNorGetsTheLogUntilItHasItsOwnCertificate() throws IOException {
    List<Credentials> wrong =
        List.of(
            replica(ours, "db-2"),
            replica(CertificateAuthority.create("theirs"), "db-3"),
            cache("db-3"),
            cache("eu-1"));
    try (DiskCluster cluster = new DiskCluster(root, 3)) {
      for (String name : List.of("db-1", "db-2", "db-3")) {
        start(cluster, name, replica(ours, name));
      }
      long created = cluster.run("CREATE TABLE t (id int PRIMARY KEY)");
      for (String name : List.of("db-1", "db-2", "db-3")) {
        assertEquals("0", cluster.select(name, created, "SELECT count(*) FROM t"));
      }
      // Both leave their passes with db-1, which would therefore go on with either.
      cluster.stop("db-3");
      cluster.stop("db-2");
      eventually(() -> cluster.running.get("db-1").database().leader() == null ? true : null);

      for (Credentials shown : wrong) {
        if (cluster.running.containsKey("db-3")) {
          cluster.stop("db-3");
        }
        start(cluster, "db-3", shown);
        LockSupport.parkNanos(2 * Scheduler.SECONDS);
        assertNull(cluster.running.get("db-1").database().leader());
        assertNull(cluster.running.get("db-3").database().leader());
      }
      start(cluster, "db-2", replica(ours, "db-2"));
      long label = cluster.run("INSERT INTO t VALUES (1)");
      assertEquals("1", cluster.select("db-2", label, "SELECT count(*) FROM t"));
      assertNull(cluster.running.get("db-3").database().leader());

      wrong
          .getLast()
          .replace("db-3", ours.own().certificate(), ours.issueNode("db-3", NodeRole.REPLICA));
      assertEquals("1", cluster.select("db-3", label, "SELECT count(*) FROM t"));
    }
  }
}
