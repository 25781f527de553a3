package tidemark.e2e.postgres;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Enumerated;
import org.bouncycastle.asn1.ASN1InputStream;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.ASN1Sequence;
import org.bouncycastle.asn1.ASN1TaggedObject;
import org.bouncycastle.asn1.BERTags;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERTaggedObject;

/**
 * Stands in for a cloud's service that issues short-lived passwords. PostgreSQL asks it by LDAP's
 * simple bind (RFC 4511, 4.2).
 */
final class Directory implements AutoCloseable {
  private static final int BIND_RESPONSE = 1;
  private static final int INVALID_CREDENTIALS = 49;

  final Set<String> validTokens = ConcurrentHashMap.newKeySet();
  final AtomicInteger refusals = new AtomicInteger();
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

  Directory() throws IOException {
    Thread.ofPlatform().daemon().start(this::serve);
  }

  /** The method and options for a line of {@code pg_hba.conf}. */
  String method() {
    return "ldap ldapserver=127.0.0.1 ldapprefix=\"cn=\" ldapport=" + listener.getLocalPort();
  }

  private void serve() {
    while (!listener.isClosed()) {
      try (Socket caller = listener.accept()) {
        var message = (ASN1Sequence) new ASN1InputStream(caller.getInputStream()).readObject();
        if (message != null) {
          caller.getOutputStream().write(answer(message).getEncoded());
        }
      } catch (IOException _) {
        // The caller has gone, or this has been closed.
      }
    }
  }

  private DERSequence answer(ASN1Sequence message) {
    var request = (ASN1TaggedObject) message.getObjectAt(1);
    var bind = (ASN1Sequence) request.getBaseUniversal(false, BERTags.SEQUENCE);
    byte[] token =
        ASN1OctetString.getInstance((ASN1TaggedObject) bind.getObjectAt(2), false).getOctets();
    boolean isValid = validTokens.contains(new String(token, StandardCharsets.UTF_8));
    refusals.addAndGet(isValid ? 0 : 1);
    DEROctetString empty = new DEROctetString(new byte[0]);
    DERSequence result =
        sequence(new ASN1Enumerated(isValid ? 0 : INVALID_CREDENTIALS), empty, empty);
    return sequence(
        message.getObjectAt(0),
        new DERTaggedObject(false, BERTags.APPLICATION, BIND_RESPONSE, result));
  }

  private static DERSequence sequence(ASN1Encodable... parts) {
    return new DERSequence(parts);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
