package tidemark.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.X509KeyManager;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.transport.tls.CertificateAuthority;
import tidemark.transport.tls.NodeRole;
import tidemark.transport.tls.Pem;

class CertificatesTest {
  private final CertificateAuthority authority = CertificateAuthority.create("ours");
  private final Pem first = authority.issueNode("db-1", NodeRole.REPLICA);
  private final Pem second = authority.issueNode("db-1", NodeRole.REPLICA);
  @TempDir private Path dir;
  private Secrets secrets;

  @BeforeEach
  void writeFiles() throws IOException {
    secrets = new Secrets(dir);
    Pem server = authority.issueServer(List.of("localhost"));
    Files.writeString(secrets.authority(), authority.own().certificate());
    Files.writeString(secrets.nodeCertificate(), first.certificate());
    Files.writeString(secrets.nodeKey(), first.privateKey());
    Files.writeString(secrets.serverCertificate(), server.certificate());
    Files.writeString(secrets.serverKey(), server.privateKey());
    Files.writeString(secrets.users(), "");
  }

  @Test
  void aNewCertificateWaitsForItsKey() throws IOException {
    Certificates certificates = load();
    PrometheusMetrics metrics = new PrometheusMetrics();
    certificates.publish(metrics);
    Files.writeString(secrets.nodeCertificate(), second.certificate());
    certificates.poll();
    assertEquals(first.chain()[0], shown(certificates));
    assertEquals(1, metrics.value("tidemark_certificates_unusable"));

    Files.writeString(secrets.nodeKey(), "\uFEFF" + second.privateKey().replace("\n", "\r\n"));
    certificates.poll();
    assertEquals(second.chain()[0], shown(certificates));
    assertEquals(0, metrics.value("tidemark_certificates_unusable"));
    assertEquals(
        (double) second.chain()[0].getNotAfter().toInstant().getEpochSecond(),
        metrics.value("tidemark_certificate_expiry_timestamp_seconds", "file", "node.crt"));
    certificates.security().close();
  }

  @ParameterizedTest
  @ValueSource(ints = {-365, 20 * 365})
  void aServerCertificateThatIsOutOfDateReplacesNone(int daysFromNow) throws IOException {
    InstantSource clock =
        InstantSource.offset(InstantSource.system(), Duration.ofDays(daysFromNow));
    AtomicReference<InstantSource> time = new AtomicReference<>(InstantSource.system());
    Certificates certificates =
        new Certificates(secrets, "db-1", Set.of("db-1"), () -> time.get().instant());
    PrometheusMetrics metrics = new PrometheusMetrics();
    certificates.publish(metrics);
    Pem server = authority.issueServer(List.of("localhost"));
    Files.writeString(secrets.serverCertificate(), server.certificate());
    Files.writeString(secrets.serverKey(), server.privateKey());
    time.set(clock);
    certificates.poll();
    assertEquals(1, metrics.value("tidemark_certificates_unusable"));
    assertEquals(daysFromNow > 0 ? 3 : 0, metrics.value("tidemark_certificates_expired"));

    time.set(InstantSource.system());
    certificates.poll();
    assertEquals(0, metrics.value("tidemark_certificates_unusable"));
    certificates.security().close();
  }

  @Test
  void filesThatCannotWorkAreRefusedByName() throws IOException {
    for (String name : List.of("server", "node")) {
      Files.writeString(dir.resolve(name + ".key"), second.privateKey());
      String refusal = assertThrows(IOException.class, this::load).getMessage();
      assertTrue(refusal.contains(name + ".crt"), refusal);
    }
  }

  private Certificates load() throws IOException {
    return new Certificates(secrets, "db-1", Set.of("db-1"), InstantSource.system());
  }

  private static X509Certificate shown(Certificates certificates) {
    return ((X509KeyManager) certificates.credentials().keyManager()).getCertificateChain("")[0];
  }
}
