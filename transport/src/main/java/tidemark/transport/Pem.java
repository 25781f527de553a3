package tidemark.transport;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** A certificate and its unencrypted PKCS #8 key, as the text of two PEM files. */
public record Pem(String certificate, String privateKey) {
  static X509Certificate[] parseCertificates(String text) throws IOException {
    try {
      X509Certificate[] certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)))
              .toArray(new X509Certificate[0]);
      if (certificates.length == 0) {
        throw new CertificateException("it is empty");
      }
      return certificates;
    } catch (CertificateException e) {
      throw new IOException("not a PEM certificate: " + e.getMessage(), e);
    }
  }

  X509Certificate[] chain() throws IOException {
    return parseCertificates(certificate);
  }

  PrivateKey key() throws IOException {
    if (new PEMParser(new StringReader(privateKey)).readObject() instanceof PrivateKeyInfo info) {
      return new JcaPEMKeyConverter().getPrivateKey(info);
    }
    throw new IOException("not an unencrypted PKCS #8 key (BEGIN PRIVATE KEY)");
  }

  /** Leaves the key out, in case this is logged. */
  @Override
  public String toString() {
    return certificate;
  }
}
