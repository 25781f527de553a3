package tidemark.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.Scheduler;
import tidemark.transport.CertificateAuthority;
import tidemark.transport.Pem;

class ReplicaTlsTest {
  @TempDir Path root;
  private final CertificateAuthority ours = CertificateAuthority.create("ours");

  /** It trusts our authority, whoever signed its own certificate. */
  private void start(DiskCluster cluster, String name, CertificateAuthority signer)
      throws IOException {
    Pem own = signer.issueNode(name, "127.0.0.1");
    cluster.tls =
        new StoreSettings.Tls(
            Files.writeString(root.resolve("authority.crt"), ours.own().certificate()),
            Files.writeString(root.resolve(name + ".crt"), own.certificate()),
            Files.writeString(root.resolve(name + ".key"), own.privateKey()));
    cluster.start(name);
  }

  @Test
  void aReplicaThatAnotherAuthoritySignedNeitherVotesNorGetsTheLog() throws IOException {
    try (DiskCluster cluster = new DiskCluster(root, 3)) {
      start(cluster, "db-1", ours);
      start(cluster, "db-3", CertificateAuthority.create("theirs"));
      LockSupport.parkNanos(2 * Scheduler.SECONDS);
      assertNull(cluster.running.get("db-1").database().leader());
      assertNull(cluster.running.get("db-3").database().leader());
      start(cluster, "db-2", ours);
      long label = cluster.run("CREATE TABLE t (id int PRIMARY KEY)");
      assertEquals("0", cluster.select("db-2", label, "SELECT count(*) FROM t"));
      assertNull(cluster.running.get("db-3").database().leader());
    }
  }
}
