package tidemark.postgres.connect;

import java.net.InetAddress;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Whether a certificate names a host, by libpq's rules for {@code verify-full}. Java's rules and
 * the driver's differ from those, and from each other.
 */
public final class ServerName implements HostnameVerifier {
  private static final int DNS_NAME = 2;
  private static final int IP_ADDRESS = 7;

  @Override
  public boolean verify(String host, SSLSession session) {
    try {
      return isIn((X509Certificate) session.getPeerCertificates()[0], host);
    } catch (SSLPeerUnverifiedException | CertificateException _) {
      return false;
    }
  }

  /** Fails the handshake itself, so that nothing is sent to another server. */
  static X509TrustManager demand(PostgresUrl.Host host, X509TrustManager issuers) {
    return new X509TrustManager() {
      @Override
      public void checkServerTrusted(X509Certificate[] chain, String authType)
          throws CertificateException {
        issuers.checkServerTrusted(chain, authType);
        if (!isIn(chain[0], host.name())) {
          throw new CertificateException("its certificate does not name " + host.name());
        }
      }

      @Override
      public void checkClientTrusted(X509Certificate[] chain, String authType)
          throws CertificateException {
        issuers.checkClientTrusted(chain, authType);
      }

      @Override
      public X509Certificate[] getAcceptedIssuers() {
        return issuers.getAcceptedIssuers();
      }
    };
  }

  /** The common name counts only if no alternative name is of the host's kind. */
  private static boolean isIn(X509Certificate certificate, String bracketed)
      throws CertificateException {
    String host = bracketed.replaceAll("[\\[\\]]", "");
    InetAddress address = address(host);
    Collection<List<?>> given = certificate.getSubjectAlternativeNames();
    boolean hasOfItsKind = false;
    for (List<?> name : given != null ? given : List.<List<?>>of()) {
      int kind = (Integer) name.get(0);
      hasOfItsKind |= kind == (address != null ? IP_ADDRESS : DNS_NAME);
      if (name.get(1) instanceof String text
          && (kind == DNS_NAME
              ? covers(text, host)
              : kind == IP_ADDRESS && address != null && address.equals(address(text)))) {
        return true;
      }
    }
    return !hasOfItsKind && covers(firstCommonName(certificate), host);
  }

  /** A star at the start stands for one label. */
  static boolean covers(String name, String host) {
    int dot = host.indexOf('.');
    return name.equalsIgnoreCase(host)
        || (dot > 0 && name.length() > 2 && name.equalsIgnoreCase("*" + host.substring(dot)));
  }

  private static String firstCommonName(X509Certificate certificate) throws CertificateException {
    try {
      for (Rdn part : new LdapName(certificate.getSubjectX500Principal().getName()).getRdns()) {
        Attribute common = part.toAttributes().get("CN");
        if (common != null) {
          return common.get() instanceof String text ? text : "";
        }
      }
      return "";
    } catch (NamingException e) {
      throw new CertificateException(e);
    }
  }

  private static @Nullable InetAddress address(String text) {
    try {
      return InetAddress.ofLiteral(text);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}
