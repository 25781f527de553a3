package tidemark.transport.tls;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.jspecify.annotations.Nullable;
import tidemark.net.Peer;

/**
 * Decides whom a member's certificate may speak for. Its common name is the name of the node or of
 * the site, and its organizational unit is the role. One that states no role has the role that the
 * list of replicas gives to its name.
 */
record CertificateRoles(Predicate<String> replicas) {
  void requirePeer(X509Certificate certificate, Peer peer) throws CertificateException {
    if (Peer.isUnnamed(peer.name())) {
      if (!isOfHomeNode(certificate)) {
        requireReplica(certificate);
      }
      return;
    }
    requireNode(certificate, peer.name());
    if (isOfSite(certificate) && !holder(certificate).equals(peer.site())) {
      throw new CertificateException(
          "the certificate is for site %s, not %s".formatted(holder(certificate), peer.site()));
    }
  }

  void requireNode(X509Certificate certificate, String name) throws CertificateException {
    String holder = holder(certificate);
    // Nodes are told apart by name alone, so each site has names that no other can take.
    if (isOfSite(certificate)
        && !name.substring(0, name.lastIndexOf('.') + 1).equals(holder + ".")) {
      throw new CertificateException(
          "the certificate is for the caches of site %1$s, named %1$s.LABEL, not for %2$s"
              .formatted(holder, name));
    }
    if (!isOfSite(certificate) && !holder.equals(name)) {
      throw new CertificateException("the certificate is for %s, not %s".formatted(holder, name));
    }
    String role = field(certificate, BCStyle.OU);
    if (replicas.test(name) && role != null && !role.equals(NodeRole.REPLICA.toString())) {
      throw new CertificateException(
          "%s is a home node, but its certificate is a %s's: make it with `tidemark init --renew --replicas %s`"
              .formatted(name, role, name));
    }
  }

  /** Gives the replica's name. */
  String requireReplica(X509Certificate certificate) throws CertificateException {
    String holder = holder(certificate);
    if (!replicas.test(holder)) {
      throw new CertificateException(holder + " is not one of the home nodes");
    }
    requireNode(certificate, holder);
    return holder;
  }

  private static boolean isOfHomeNode(X509Certificate certificate) {
    return NodeRole.REPLICA.toString().equals(field(certificate, BCStyle.OU));
  }

  private static boolean isOfSite(X509Certificate certificate) {
    return NodeRole.SITE.toString().equals(field(certificate, BCStyle.OU));
  }

  private static String holder(X509Certificate certificate) throws CertificateException {
    String name = field(certificate, BCStyle.CN);
    if (name == null) {
      throw new CertificateException("the certificate names no node");
    }
    return name;
  }

  static @Nullable String field(X509Certificate certificate, ASN1ObjectIdentifier type) {
    RDN[] values =
        X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded()).getRDNs(type);
    return values.length == 0 ? null : values[0].getFirst().getValue().toString();
  }
}
