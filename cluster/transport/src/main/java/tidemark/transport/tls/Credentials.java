package tidemark.transport.tls;

import io.netty.channel.Channel;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertPath;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.net.Peer;

/** How a node proves who it is, and checks who its peers are. Safe for any thread. */
public final class Credentials {
  private static final String PROTOCOL = "tidemark";

  /** Begins nothing that TLS has the same key sign. */
  private static final byte[] CLAIM = "tidemark claim".getBytes(StandardCharsets.US_ASCII);

  private record Identity(
      PrivateKey key,
      X509Certificate[] chain,
      X509TrustManager trust,
      SslContext tcpServer,
      SslContext tcpClient) {}

  private final ProvenChannels proven = new ProvenChannels();
  private volatile CertificateRoles roster;
  private volatile @Nullable Identity identity;

  // Made when first needed, since a node uses at most one of them.
  private @Nullable QuicSslContext quicServer;
  private @Nullable QuicSslContext quicClient;

  private Credentials(Predicate<String> replicas) {
    roster = new CertificateRoles(replicas);
  }

  /** Anyone may connect. TCP is plain, and QUIC, which must encrypt, checks no certificate. */
  public static Credentials insecure() {
    return new Credentials(_ -> false);
  }

  /** Mutual TLS in a cluster with these replicas. Fails as {@link #replace} does. */
  public static Credentials of(String self, Set<String> replicas, String authority, Pem own)
      throws IOException {
    Credentials credentials = new Credentials(Set.copyOf(replicas)::contains);
    credentials.replace(self, authority, own);
    return credentials;
  }

  /** Shows a certificate without asking whether peers will accept it. */
  static Credentials unchecked(Pem own, X509TrustManager trust) throws IOException {
    Credentials credentials = insecure();
    credentials.use(own, trust);
    return credentials;
  }

  /**
   * Takes effect at the next handshake. Open connections stay, unless their authority is dropped.
   * Fails, and changes nothing, if peers would refuse the certificate.
   */
  public void replace(String self, String authority, Pem own) throws IOException {
    try {
      MemberTrust trust = new MemberTrust(Pem.parseCertificates(authority));
      trust.checkClientTrusted(own.chain(), own.key().getAlgorithm());
      roster.requireNode(own.chain()[0], self);
      Identity earlier = identity;
      use(own, trust);
      if (earlier != null && !keysOf(trust).containsAll(keysOf(earlier.trust()))) {
        proven.closeUnlessTrustedBy(trust);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static List<PublicKey> keysOf(X509TrustManager trust) {
    return Stream.of(trust.getAcceptedIssuers()).map(X509Certificate::getPublicKey).toList();
  }

  private void use(Pem own, X509TrustManager trust) throws IOException {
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
    synchronized (this) {
      identity = new Identity(key, chain, trust, server, client);
      quicServer = null;
      quicClient = null;
    }
  }

  public boolean isSecure() {
    return identity != null;
  }

  /** For Raft's port. It follows {@link #replace}. */
  public KeyManager keyManager() {
    return new CurrentKey(() -> current().key(), () -> current().chain());
  }

  /** The name of the replica whose certificate this is. Fails for any other certificate. */
  public String replicaOf(X509Certificate[] chain) throws CertificateException {
    requireMember(chain);
    return roster.requireReplica(chain[0]);
  }

  /** A signature, with the certificate that checks it. Empty if there are no certificates. */
  public byte[] sign(byte[] claim) {
    Identity own = identity;
    if (own == null) {
      return new byte[0];
    }
    try {
      Signature signature = Pem.signatureFor(own.key());
      signature.initSign(own.key());
      signature.update(CLAIM);
      signature.update(claim);
      CertPath chain =
          CertificateFactory.getInstance("X.509").generateCertPath(List.of(own.chain()));
      return new ByteWriter().bytes(chain.getEncoded()).bytes(signature.sign()).toBytes();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign with the node's key", e);
    }
  }

  /**
   * Whether one of the replicas gave this for the claim. Without certificates, anyone may be one.
   */
  public boolean isSignedByReplica(byte[] claim, byte[] signed) {
    return isSigned(claim, signed, /* mustBeReplica= */ true);
  }

  /** The same for any node of the cluster. */
  public boolean isSignedByMember(byte[] claim, byte[] signed) {
    return isSigned(claim, signed, /* mustBeReplica= */ false);
  }

  private boolean isSigned(byte[] claim, byte[] signed, boolean mustBeReplica) {
    if (!isSecure()) {
      return true;
    }
    try {
      ByteReader in = new ByteReader(signed);
      X509Certificate[] chain =
          CertificateFactory.getInstance("X.509")
              .generateCertPath(new ByteArrayInputStream(in.bytes()))
              .getCertificates()
              .toArray(X509Certificate[]::new);
      requireMember(chain);
      if (mustBeReplica) {
        roster.requireReplica(chain[0]);
      }
      Signature signature = Pem.signatureFor(chain[0].getPublicKey());
      signature.initVerify(chain[0].getPublicKey());
      signature.update(CLAIM);
      signature.update(claim);
      return signature.verify(in.bytes());
    } catch (GeneralSecurityException | RuntimeException forged) {
      return false;
    }
  }

  /** Throws 28000 unless the other end of a finished handshake is this node. */
  public void requirePeer(Channel channel, @Nullable SSLEngine tls, Peer peer) {
    if (!isSecure()) {
      return;
    }
    try {
      Certificate[] shown = Objects.requireNonNull(tls).getSession().getPeerCertificates();
      X509Certificate[] chain = Arrays.copyOf(shown, shown.length, X509Certificate[].class);
      roster.requirePeer(chain[0], peer);
      proven.add(channel, chain);
      // Its authority may have been dropped since the handshake began.
      requireMember(chain);

    } catch (CertificateException | SSLPeerUnverifiedException e) {
      throw new SqlException("28000", String.valueOf(e.getMessage()).replaceAll("\\p{Cntrl}", "?"));
    }
  }

  private void requireMember(X509Certificate[] chain) throws CertificateException {
    current().trust().checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
  }

  /** From now on these are the replicas. Any thread must be able to ask. */
  public void followHomeNodes(Predicate<String> names) {
    roster = new CertificateRoles(names);
  }

  /** Without certificates, anyone may be one. */
  public boolean mayBeHomeNode(String name) {
    return !isSecure() || roster.replicas().test(name);
  }

  private Identity current() {
    return Objects.requireNonNull(identity);
  }

  public @Nullable SslContext tcpServer() {
    return isSecure() ? current().tcpServer() : null;
  }

  public @Nullable SslContext tcpClient() {
    return isSecure() ? current().tcpClient() : null;
  }

  public synchronized QuicSslContext quicServer() {
    if (quicServer == null) {
      QuicSslContextBuilder builder =
          isSecure()
              ? QuicSslContextBuilder.forServer(current().key(), null, current().chain())
                  .trustManager(current().trust())
                  .clientAuth(ClientAuth.REQUIRE)
              : anonymousQuicServer();
      quicServer = builder.applicationProtocols(PROTOCOL).build();
    }
    return quicServer;
  }

  private static QuicSslContextBuilder anonymousQuicServer() {
    Pem throwaway =
        CertificateAuthority.create("throwaway").issueNode("throwaway", NodeRole.REPLICA);
    try {
      return QuicSslContextBuilder.forServer(throwaway.key(), null, throwaway.chain());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public synchronized QuicSslContext quicClient() {
    if (quicClient == null) {
      QuicSslContextBuilder builder = QuicSslContextBuilder.forClient();
      if (isSecure()) {
        builder
            .keyManager(current().key(), null, current().chain())
            .trustManager(current().trust());
      } else {
        builder.trustManager(InsecureTrustManagerFactory.INSTANCE);
      }
      quicClient =
          builder.endpointIdentificationAlgorithm(null).applicationProtocols(PROTOCOL).build();
    }
    return quicClient;
  }
}
