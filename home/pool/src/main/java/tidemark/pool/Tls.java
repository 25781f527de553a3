package tidemark.pool;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import tidemark.postgres.connect.PostgresUrl;

/**
 * TLS to PostgreSQL, as libpq's parameters ask for it. Home's own certificate is never shown: a
 * client who has only a password would pass with it where PostgreSQL demands both.
 */
final class Tls {
  private final String mode;
  private final PostgresUrl url;

  Tls(PostgresUrl url) {
    this.url = url;
    mode = "system".equals(url.sslRootCert()) ? "verify-full" : url.sslMode();
  }

  boolean isWanted() {
    return !mode.equals("disable");
  }

  boolean isRequired() {
    return mode.equals("require") || mode.startsWith("verify");
  }

  /** Reads the files each time, so that a renewed certificate needs no restart. */
  SslContext load() throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .endpointIdentificationAlgorithm(mode.equals("verify-full") ? "HTTPS" : null);
    File root = rootFile();
    if (!"system".equals(url.sslRootCert())) {
      if (mode.startsWith("verify") || (mode.equals("require") && root.exists())) {
        builder.trustManager(root);
      } else {
        builder.trustManager(InsecureTrustManagerFactory.INSTANCE);
      }
    }
    return builder.build();
  }

  private File rootFile() {
    String given = url.sslRootCert();
    return given != null
        ? new File(given)
        : Path.of(System.getProperty("user.home"), ".postgresql", "root.crt").toFile();
  }
}
