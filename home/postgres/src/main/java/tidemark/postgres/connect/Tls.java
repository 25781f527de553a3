package tidemark.postgres.connect;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.Map;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import tidemark.transport.tls.Pem;

/**
 * TLS to PostgreSQL as libpq's parameters ask for it, for the pool and for home's own connections.
 * Files are read each time, so that a renewed certificate needs no restart.
 */
public final class Tls {
  private final String mode;

  /** A file, or {@code system} for the authorities that Java trusts. */
  private final @Nullable String root;

  public Tls(Map<?, ?> parameters) {
    root = (String) parameters.get("sslrootcert");
    String given = (String) parameters.get("sslmode");
    mode = trustsSystem() ? "verify-full" : given != null ? given : "prefer";
  }

  public boolean isTriedFirst() {
    return !mode.equals("disable") && !mode.equals("allow");
  }

  /** Whether a login that {@code pg_hba.conf} refuses is tried again, with TLS or without. */
  public boolean isOptional() {
    return mode.equals("allow") || mode.equals("prefer");
  }

  boolean trustsSystem() {
    return "system".equals(root);
  }

  /** A root file makes {@code require} check the server. Where TLS is optional that is futile. */
  String modeInEffect() {
    return mode.equals("require") && Files.exists(rootFile()) ? "verify-ca" : mode;
  }

  /**
   * For a client's login. Home's own certificate is never shown: a client who has only a password
   * would pass with it where PostgreSQL demands both.
   */
  public SslContext contextFor(PostgresUrl.Host host) throws IOException {
    X509TrustManager issuers = issuers();
    return SslContextBuilder.forClient()
        .endpointIdentificationAlgorithm(null)
        .trustManager(mode.equals("verify-full") ? ServerName.demand(host, issuers) : issuers)
        .build();
  }

  /** Checks who has signed the server's certificate, and not whom it names. */
  X509TrustManager issuers() throws IOException {
    if (!modeInEffect().startsWith("verify")) {
      return (X509TrustManager) InsecureTrustManagerFactory.INSTANCE.getTrustManagers()[0];
    }
    try {
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(trustsSystem() ? null : roots());
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private KeyStore roots() throws IOException, GeneralSecurityException {
    KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
    roots.load(null, null);
    for (X509Certificate certificate : Pem.parseCertificates(read(rootFile()))) {
      roots.setCertificateEntry(Integer.toString(roots.size()), certificate);
    }
    return roots;
  }

  private Path rootFile() {
    return file(root, "root.crt");
  }

  static Path file(@Nullable String given, String defaultName) {
    return given != null
        ? Path.of(given)
        : Path.of(System.getProperty("user.home"), ".postgresql", defaultName);
  }

  static String read(Path file) throws IOException {
    return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
  }
}
