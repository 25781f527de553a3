package tidemark.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Metrics;
import tidemark.frontend.security.Security;
import tidemark.transport.tls.Credentials;
import tidemark.transport.tls.Pem;

/**
 * Keeps every port on the certificates that are in the node's folder, and warns before they expire.
 * Files that cannot work, such as a new certificate whose key has not been copied yet, leave the
 * last good ones in use.
 */
final class Certificates {
  private static final Logger LOG = LoggerFactory.getLogger(Certificates.class);
  private static final Duration NOTICE = Duration.ofDays(30);
  private static final Duration BETWEEN_WARNINGS = Duration.ofDays(1);
  private static final long POLL_SECONDS = 1;

  private record NodeFiles(String authority, Pem own) {}

  private interface Step {
    void run() throws IOException;
  }

  private final Secrets secrets;
  private final String self;
  private final InstantSource clock;
  private final Credentials credentials;
  private final Security security;
  private final Map<Path, Instant> expiries = new ConcurrentHashMap<>();
  private final Map<Path, String> problems = new ConcurrentHashMap<>();
  private NodeFiles node;
  private Pem server;
  private Instant nextWarning = Instant.MIN;

  Certificates(Secrets secrets, String self, Set<String> replicas, InstantSource clock)
      throws IOException {
    this.secrets = secrets;
    this.self = self;
    this.clock = clock;
    node = readNode();
    server = readServer();
    try {
      credentials = Credentials.of(self, replicas, node.authority, node.own);
    } catch (IOException e) {
      throw new IOException(unusable(secrets.nodeCertificate(), e), e);
    }
    try {
      var _ = server.key();
    } catch (IOException e) {
      throw new IOException(unusable(secrets.serverCertificate(), e), e);
    }
    security = new Security(server.key(), server.chain(), secrets.users());
    noteExpiries();
  }

  Credentials credentials() {
    return credentials;
  }

  Security security() {
    return security;
  }

  /** Looks at the files every second, for as long as the process runs. */
  void watch() {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("certificates").daemon().factory())
            .scheduleWithFixedDelay(this::poll, 0, POLL_SECONDS, TimeUnit.SECONDS);
  }

  void publish(Metrics metrics) {
    for (Path file :
        List.of(secrets.authority(), secrets.nodeCertificate(), secrets.serverCertificate())) {
      metrics.gauge(
          "tidemark_certificate_expiry_timestamp_seconds",
          "When the certificate in use expires",
          () -> expiries.getOrDefault(file, Instant.EPOCH).getEpochSecond(),
          "file",
          file.getFileName().toString());
    }
    metrics.gauge(
        "tidemark_certificates_unusable",
        "Certificates on disk that the node cannot use, and could not start with",
        problems::size);
    metrics.gauge(
        "tidemark_certificates_expired",
        "Certificates in use that have expired",
        () -> expiries.values().stream().filter(clock.instant()::isAfter).count());
  }

  void poll() {
    attempt(secrets.nodeCertificate(), this::reloadNode);
    attempt(secrets.serverCertificate(), this::reloadServer);
    Instant now = clock.instant();
    expiries.forEach(
        (file, expiry) -> {
          if (now.plus(NOTICE).isAfter(expiry) && !now.isBefore(nextWarning)) {
            LOG.warn("{} is valid only until {}: see `tidemark init --renew`", file, expiry);
          }
        });
    if (!now.isBefore(nextWarning)) {
      nextWarning = now.plus(BETWEEN_WARNINGS);
    }
  }

  private void attempt(Path certificate, Step reload) {
    try {
      reload.run();
      problems.remove(certificate);
    } catch (IOException | RuntimeException e) {
      String problem = unusable(certificate, e);
      if (!problem.equals(problems.put(certificate, problem))) {
        LOG.warn("Keeping the certificate in use: {}", problem);
      }
    }
  }

  private void reloadNode() throws IOException {
    NodeFiles latest = readNode();
    if (!latest.equals(node)) {
      credentials.replace(self, latest.authority, latest.own);
      node = latest;
      onReplaced(secrets.nodeCertificate());
    }
  }

  private void reloadServer() throws IOException {
    Pem latest = readServer();
    if (!latest.equals(server)) {
      requireInDate(latest.chain()[0]);
      security.replaceCertificate(latest.key(), latest.chain());
      server = latest;
      onReplaced(secrets.serverCertificate());
    }
  }

  private void requireInDate(X509Certificate certificate) throws IOException {
    Instant from = certificate.getNotBefore().toInstant();
    Instant until = certificate.getNotAfter().toInstant();
    if (clock.instant().isBefore(from) || clock.instant().isAfter(until)) {
      throw new IOException("it is valid only from %s until %s".formatted(from, until));
    }
  }

  private void onReplaced(Path certificate) throws IOException {
    noteExpiries();
    nextWarning = Instant.MIN;
    LOG.info("Now using the new {}, valid until {}", certificate, expiries.get(certificate));
  }

  private void noteExpiries() throws IOException {
    expiries.put(secrets.authority(), firstExpiry(Pem.parseCertificates(node.authority)));
    expiries.put(secrets.nodeCertificate(), firstExpiry(node.own.chain()));
    expiries.put(secrets.serverCertificate(), firstExpiry(server.chain()));
  }

  private static Instant firstExpiry(X509Certificate[] certificates) {
    return Arrays.stream(certificates)
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  private NodeFiles readNode() throws IOException {
    return new NodeFiles(
        read(secrets.authority()),
        new Pem(read(secrets.nodeCertificate()), read(secrets.nodeKey())));
  }

  private Pem readServer() throws IOException {
    return new Pem(read(secrets.serverCertificate()), read(secrets.serverKey()));
  }

  private static String read(Path file) throws IOException {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new IOException("cannot read %s (%s)".formatted(file, e.getClass().getSimpleName()), e);
    }
  }

  private static String unusable(Path certificate, Exception cause) {
    return "cannot use %s and its key: %s".formatted(certificate, cause.getMessage());
  }
}
