package tidemark.transport;

import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** How a node proves that it belongs to the cluster, and checks that its peers do. */
public final class Credentials {
  private static final String PROTOCOL = "tidemark";

  private record Identity(
      PrivateKey key,
      X509Certificate[] chain,
      X509TrustManager trust,
      SslContext tcpServer,
      SslContext tcpClient) {}

  private final @Nullable Identity identity;

  private Credentials(@Nullable Identity identity) {
    this.identity = identity;
  }

  /** Anyone may connect. TCP is plain, and QUIC, which must encrypt, checks no certificate. */
  public static Credentials insecure() {
    return new Credentials(null);
  }

  /** Mutual TLS, from PEM files. Fails if the node's own certificate would be refused. */
  public static Credentials load(Path authorityFile, Path certificateFile, Path keyFile)
      throws IOException {
    String authority = Files.readString(authorityFile);
    Pem own = new Pem(Files.readString(certificateFile), Files.readString(keyFile));
    try {
      MemberTrust trust = new MemberTrust(Pem.parseCertificates(authority));
      trust.checkClientTrusted(own.chain(), own.key().getAlgorithm());
      return of(own, trust);
    } catch (GeneralSecurityException | IOException e) {
      throw new IOException(
          "cannot use %s and %s as a node's certificate and key under the authority %s: %s"
              .formatted(certificateFile, keyFile, authorityFile, e.getMessage()),
          e);
    }
  }

  static Credentials of(Pem own, X509TrustManager trust) throws IOException {
    PrivateKey key = own.key();
    X509Certificate[] chain = own.chain();
    SslContext server =
        SslContextBuilder.forServer(key, chain)
            .protocols("TLSv1.3")
            .trustManager(trust)
            .clientAuth(ClientAuth.REQUIRE)
            .build();
    SslContext client =
        SslContextBuilder.forClient()
            .protocols("TLSv1.3")
            .keyManager(key, chain)
            .trustManager(trust)
            .endpointIdentificationAlgorithm(null)
            .build();
    return new Credentials(new Identity(key, chain, trust, server, client));
  }

  @Nullable SslContext tcpServer() {
    return identity == null ? null : identity.tcpServer();
  }

  @Nullable SslContext tcpClient() {
    return identity == null ? null : identity.tcpClient();
  }

  QuicSslContext quicServer() throws IOException {
    QuicSslContextBuilder builder;
    if (identity == null) {
      Pem throwaway = CertificateAuthority.create("throwaway").issueNode("throwaway");
      builder = QuicSslContextBuilder.forServer(throwaway.key(), null, throwaway.chain());
    } else {
      builder =
          QuicSslContextBuilder.forServer(identity.key(), null, identity.chain())
              .trustManager(identity.trust())
              .clientAuth(ClientAuth.REQUIRE);
    }
    return builder.applicationProtocols(PROTOCOL).build();
  }

  QuicSslContext quicClient() {
    QuicSslContextBuilder builder = QuicSslContextBuilder.forClient();
    if (identity == null) {
      builder.trustManager(InsecureTrustManagerFactory.INSTANCE);
    } else {
      builder.keyManager(identity.key(), null, identity.chain()).trustManager(identity.trust());
    }
    return builder.endpointIdentificationAlgorithm(null).applicationProtocols(PROTOCOL).build();
  }
}
