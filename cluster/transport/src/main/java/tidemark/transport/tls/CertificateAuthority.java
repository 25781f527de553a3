package tidemark.transport.tls;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's own authority. Its keys are ECDSA P-256, and its certificates last ten years. */
public final class CertificateAuthority {
  private static final Duration LIFETIME = Duration.ofDays(3653);

  /** For machines whose clocks are behind. */
  private static final Duration BACKDATING = Duration.ofDays(1);

  private static final int SERIAL_BITS = 127;

  private final Pem own;
  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(Pem own) throws IOException {
    this.own = own;
    this.certificate = own.chain()[0];
    this.key = own.key();
  }

  public static CertificateAuthority create(String clusterName) {
    try {
      return selfSigned(commonName(clusterName + " authority"), newKeys());
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new IllegalStateException("cannot make a certificate authority", e);
    }
  }

  /**
   * The same authority for ten more years. Either certificate vouches for what the other issued.
   */
  public CertificateAuthority renewed() throws IOException {
    try {
      return selfSigned(ownName(), new KeyPair(certificate.getPublicKey(), key));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot renew the certificate authority", e);
    }
  }

  private static CertificateAuthority selfSigned(X500Name name, KeyPair keys)
      throws GeneralSecurityException, OperatorCreationException, IOException {
    X509v3CertificateBuilder builder =
        builder(name, name, keys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new CertificateAuthority(sign(builder, keys.getPrivate(), keys));
  }

  private X500Name ownName() {
    return X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
  }

  public static CertificateAuthority load(Path certificateFile, Path keyFile) throws IOException {
    return new CertificateAuthority(
        new Pem(Files.readString(certificateFile), Files.readString(keyFile)));
  }

  /** The authority's certificate, which every node needs, and its key, which no node needs. */
  public Pem own() {
    return own;
  }

  /** Whoever holds this is the node of that name and role, at any address. */
  public Pem issueNode(String name, NodeRole role) {
    X500Name subject =
        new X500NameBuilder().addRDN(BCStyle.OU, role.toString()).addRDN(BCStyle.CN, name).build();
    return issue(subject, List.of(), KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth);
  }

  /** Whether a node's certificate states this role. */
  public static boolean isFor(NodeRole role, String certificate) throws IOException {
    return role.toString()
        .equals(CertificateRoles.field(Pem.parseCertificates(certificate)[0], BCStyle.OU));
  }

  /** For the SQL and HTTP ports under these host names or addresses. Nodes do not accept it. */
  public Pem issueServer(List<String> hosts) {
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException("a server certificate needs a host name or an address");
    }
    return issue(commonName("Tidemark server"), hosts, KeyPurposeId.id_kp_serverAuth);
  }

  Pem issue(X500Name name, List<String> hosts, KeyPurposeId... purposes) {
    try {
      KeyPair keys = newKeys();
      X509v3CertificateBuilder builder =
          builder(ownName(), name, keys)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()));
      if (!hosts.isEmpty()) {
        GeneralName[] names =
            hosts.stream().map(CertificateAuthority::hostName).toArray(GeneralName[]::new);
        builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      }
      return sign(builder, key, keys);
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new IllegalStateException("cannot issue a certificate for " + name, e);
    }
  }

  private static GeneralName hostName(String host) {
    boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X500Name commonName(String name) {
    return new X500NameBuilder().addRDN(BCStyle.CN, name).build();
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder builder(X500Name issuer, X500Name subject, KeyPair keys)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_BITS, new SecureRandom()).add(BigInteger.ONE),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(LIFETIME)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static Pem sign(X509v3CertificateBuilder builder, PrivateKey issuerKey, KeyPair keys)
      throws OperatorCreationException, IOException {
    byte[] signed =
        builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)).getEncoded();
    return new Pem(
        armour("CERTIFICATE", signed), armour("PRIVATE KEY", keys.getPrivate().getEncoded()));
  }

  private static String armour(String type, byte[] content) {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN " + type + "-----\n" + base64 + "\n-----END " + type + "-----\n";
  }
}
