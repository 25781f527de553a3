package tidemark.postgres.connect;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Properties;
import org.postgresql.ssl.BaseX509KeyManager;
import org.postgresql.ssl.WrappedFactory;
import tidemark.transport.tls.Pem;

/** TLS with a key of home's in any PEM form. The driver itself reads only RSA keys in PKCS #8. */
public final class PemSockets extends WrappedFactory {
  private static final String TRUSTS_SYSTEM = "trustsSystem";

  private static final class UnusableFile extends IOException {
    private static final long serialVersionUID = 1;

    UnusableFile(String parameter, Exception cause) {
      super(
          "cannot use %s: %s%s"
              .formatted(
                  parameter,
                  cause instanceof NoSuchFileException ? "there is no file " : "",
                  cause.getMessage()),
          cause);
    }
  }

  /** The driver calls it for each connection, so a renewed key needs no restart. */
  public PemSockets(Properties properties) throws IOException {
    SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    try {
      BaseX509KeyManager.validateKeyFilePermissions(Path.of(properties.getProperty("sslkey")));
      Pem own =
          new Pem(read(properties, "sslcert", "postgresql.crt"), read(properties, "sslkey", ""));
      builder.keyManager(own.key(), own.chain());
    } catch (IOException | SQLException e) {
      throw new UnusableFile("sslcert and sslkey", e);
    }
    try {
      if (!properties.getProperty("sslmode", "").startsWith("verify")) {
        builder.trustManager(InsecureTrustManagerFactory.INSTANCE);
      } else if (!properties.containsKey(TRUSTS_SYSTEM)) {
        builder.trustManager(Pem.parseCertificates(read(properties, "sslrootcert", "root.crt")));
      }
    } catch (IOException e) {
      throw new UnusableFile("sslrootcert", e);
    }
    factory = ((JdkSslContext) builder.build()).context().getSocketFactory();
  }

  /** The driver's properties, with this as its factory unless the key is in DER or PKCS #12. */
  static Properties in(Properties given) {
    if (!hasPemKey(given)) {
      return given;
    }
    Properties properties = new Properties();
    properties.putAll(given);
    // The only other factory that a link names is the one with Java's own authorities.
    if (properties.setProperty("sslfactory", PemSockets.class.getName()) != null) {
      properties.setProperty(TRUSTS_SYSTEM, "true");
    }
    return properties;
  }

  private static boolean hasPemKey(Properties properties) {
    try {
      return properties.containsKey("sslkey")
          && read(properties, "sslkey", "").contains("-----BEGIN");
    } catch (IOException _) {
      return false;
    }
  }

  /** The driver says only that it could not make this. */
  static SQLException explained(SQLException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof UnusableFile) {
        return new SQLException(cause.getMessage(), failure.getSQLState(), cause);
      }
    }
    return failure;
  }

  private static String read(Properties properties, String parameter, String defaultName)
      throws IOException {
    String given = properties.getProperty(parameter);
    Path file =
        given != null
            ? Path.of(given)
            : Path.of(System.getProperty("user.home"), ".postgresql", defaultName);
    return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
  }
}
