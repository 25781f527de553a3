package tidemark.postgres.connect;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Properties;
import org.postgresql.ssl.BaseX509KeyManager;
import org.postgresql.ssl.DefaultJavaSSLFactory;
import org.postgresql.ssl.WrappedFactory;
import tidemark.transport.tls.Pem;

/**
 * Has the driver follow {@link Tls}, with a key of home's in any PEM form. The driver itself reads
 * only RSA keys in PKCS #8.
 */
public final class PemSockets extends WrappedFactory {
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
      if (properties.containsKey("sslkey")) {
        Path key = keyFile(properties);
        BaseX509KeyManager.validateKeyFilePermissions(key);
        Path certificate = Tls.file(properties.getProperty("sslcert"), "postgresql.crt");
        Pem own = new Pem(Tls.read(certificate), Tls.read(key));
        builder.keyManager(own.key(), own.chain());
      }
    } catch (IOException | SQLException e) {
      throw new UnusableFile("sslcert and sslkey", e);
    }
    try {
      builder.trustManager(new Tls(properties).issuers());
    } catch (IOException e) {
      throw new UnusableFile("sslrootcert", e);
    }
    factory = ((JdkSslContext) builder.build()).context().getSocketFactory();
  }

  /** The driver's properties, with this as its factory unless the key is in DER or PKCS #12. */
  static Properties in(Properties given) {
    Tls tls = new Tls(given);
    Properties properties = new Properties();
    properties.putAll(given);
    properties.setProperty("sslmode", tls.modeInEffect());
    properties.setProperty("sslhostnameverifier", ServerName.class.getName());
    if (!hasDriversKey(given)) {
      properties.setProperty("sslfactory", PemSockets.class.getName());
    } else if (tls.trustsSystem()) {
      properties.setProperty("sslfactory", DefaultJavaSSLFactory.class.getName());
    }
    return properties;
  }

  private static boolean hasDriversKey(Properties properties) {
    if (!properties.containsKey("sslkey")) {
      return Files.exists(keyFile(properties));
    }
    try {
      return !Tls.read(keyFile(properties)).contains("-----BEGIN");
    } catch (IOException _) {
      // The driver reports that only if the server asks for a certificate.
      return true;
    }
  }

  private static Path keyFile(Properties properties) {
    return Tls.file(properties.getProperty("sslkey"), "postgresql.pk8");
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
}
