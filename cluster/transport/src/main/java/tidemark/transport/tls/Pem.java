package tidemark.transport.tls;

import java.io.IOException;
import java.io.StringReader;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** A certificate and its unencrypted key, as the text of two PEM files. */
public record Pem(String certificate, String privateKey) {
  public static X509Certificate[] parseCertificates(String text) throws IOException {
    List<X509Certificate> certificates = new ArrayList<>();
    try {
      for (Object block : blocks(text)) {
        if (block instanceof X509CertificateHolder holder) {
          certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
        }
      }
    } catch (CertificateException e) {
      throw new IOException("not a PEM certificate: " + e.getMessage(), e);
    }
    if (certificates.isEmpty()) {
      throw new IOException("not a PEM certificate (BEGIN CERTIFICATE)");
    }
    return certificates.toArray(new X509Certificate[0]);
  }

  public X509Certificate[] chain() throws IOException {
    return parseCertificates(certificate);
  }

  /** Fails unless it is the certificate's, which TLS would find out only at each handshake. */
  public PrivateKey key() throws IOException {
    for (Object block : blocks(privateKey)) {
      Object content = block instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : block;
      if (content instanceof PrivateKeyInfo info) {
        PrivateKey key = new JcaPEMKeyConverter().getPrivateKey(info);
        requireMatch(key, chain()[0]);
        return key;
      }
    }
    throw new IOException(
        "not an unencrypted PEM key (BEGIN PRIVATE KEY, RSA PRIVATE KEY or EC PRIVATE KEY)");
  }

  private static void requireMatch(PrivateKey key, X509Certificate certificate) throws IOException {
    try {
      Signature signature = signatureFor(key);
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      if (!signature.verify(signed)) {
        throw new IOException("the key is not the certificate's");
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("the key does not fit the certificate: " + e.getMessage(), e);
    }
  }

  static Signature signatureFor(Key key) throws GeneralSecurityException {
    return Signature.getInstance(
        switch (key.getAlgorithm()) {
          case "EC" -> "SHA256withECDSA";
          case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
          default -> key.getAlgorithm();
        });
  }

  private static List<Object> blocks(String text) throws IOException {
    List<Object> blocks = new ArrayList<>();
    try (PEMParser parser = new PEMParser(new StringReader(text.replace("\uFEFF", "")))) {
      for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
        blocks.add(block);
      }
    } catch (IllegalArgumentException | IllegalStateException damaged) {
      throw new IOException("damaged PEM text: " + damaged.getMessage(), damaged);
    }
    return blocks;
  }

  /** Leaves the key out, in case this is logged. */
  @Override
  public String toString() {
    return certificate;
  }
}
