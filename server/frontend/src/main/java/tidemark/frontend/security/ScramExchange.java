package tidemark.frontend.security;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.util.TlsServerEndpoint;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.passthrough.wire.PostgresLogin;

/** The server's side of one SCRAM-SHA-256 exchange (RFC 5802). */
public final class ScramExchange {
  public static final String MECHANISM = "SCRAM-SHA-256";

  private static final String BOUND_MECHANISM = MECHANISM + "-PLUS";
  private static final String BOUND_HEADER = "p=tls-server-end-point,,";

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern FIRST =
      Pattern.compile(
          "([ny],,|p=tls-server-end-point,,)(n=[^,]*,r=([\\x21-\\x2B\\x2D-\\x7E]+)(?:,.*)?)");
  private static final Pattern FINAL =
      Pattern.compile("(c=([^,]*),r=([^,]*)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");

  private final Verifier verifier;
  private final @Nullable Login login;

  /** The hash of the node's certificate, if the exchange may be bound to it. */
  private final byte @Nullable [] binding;

  private final String serverNonce;
  private String header = "";
  private String nonce = "";
  private String transcript = "";
  private byte[] clientKey = {};

  ScramExchange(Login login, String serverNonce) {
    this(login.user.verifier(), login, null, serverNonce);
  }

  private ScramExchange(
      Verifier verifier, @Nullable Login login, byte @Nullable [] binding, String serverNonce) {
    this.verifier = verifier;
    this.login = login;
    this.binding = binding;
    this.serverNonce = serverNonce;
  }

  /**
   * For a role of PostgreSQL's.
   *
   * @param certificate the one that the node showed, if the connection has TLS
   */
  public static ScramExchange ofRole(String verifier, @Nullable X509Certificate certificate) {
    String nonce = ScramFunctions.nonce(24, RANDOM);
    return new ScramExchange(Verifier.parse(verifier), null, hashOf(certificate), nonce);
  }

  private static byte @Nullable [] hashOf(@Nullable X509Certificate certificate) {
    try {
      return certificate == null ? null : TlsServerEndpoint.getChannelBindingHash(certificate);
    } catch (GeneralSecurityException _) {
      // RFC 5929 defines none for a signature that names no hash, such as Ed25519's.
      return null;
    }
  }

  public List<String> mechanisms() {
    return binding == null ? List.of(MECHANISM) : List.of(BOUND_MECHANISM, MECHANISM);
  }

  public boolean hasChallenged() {
    return !transcript.isEmpty();
  }

  /** Answers the client's first message. */
  public String challenge(String mechanism, String clientFirst) {
    Matcher parts = match(FIRST, clientFirst);
    boolean isBound = parts.group(1).equals(BOUND_HEADER);
    // A client that says "y" saw no offer of binding, so someone on the path has taken it out.
    if (!mechanisms().contains(mechanism)
        || isBound != mechanism.equals(BOUND_MECHANISM)
        || (binding != null && parts.group(1).startsWith("y"))) {
      throw malformed();
    }
    ByteWriter expected = new ByteWriter().raw(parts.group(1).getBytes(StandardCharsets.US_ASCII));
    header =
        Verifier.base64((isBound && binding != null ? expected.raw(binding) : expected).toBytes());
    nonce = parts.group(3) + serverNonce;
    String challenge =
        "r=%s,s=%s,i=%d".formatted(nonce, Verifier.base64(verifier.salt()), verifier.iterations());
    transcript = parts.group(2) + "," + challenge + ",";
    return challenge;
  }

  /** Answers the client's final message, or gives null if its proof is wrong. */
  public @Nullable String verify(String clientFinal) {
    Matcher parts = match(FINAL, clientFinal);
    if (!parts.group(2).equals(header) || !parts.group(3).equals(nonce)) {
      throw malformed();
    }
    String signed = transcript + parts.group(1);
    byte[] proof = Base64.getDecoder().decode(parts.group(4));
    if (!ScramFunctions.verifyClientProof(
        Verifier.MECHANISM, proof, verifier.storedKey(), signed)) {
      return null;
    }
    // The proof is the key, masked by the client's signature.
    clientKey =
        ScramFunctions.clientProof(
            proof,
            ScramFunctions.clientSignature(Verifier.MECHANISM, verifier.storedKey(), signed));
    byte[] signature =
        ScramFunctions.serverSignature(Verifier.MECHANISM, verifier.serverKey(), signed);
    return "v=" + Verifier.base64(signature);
  }

  /** Who the client is, once {@link #verify} has accepted its proof. Null for PostgreSQL's role. */
  public @Nullable Login login() {
    return login;
  }

  /** What that proof has shown, with which home can log in as the role. */
  public PostgresLogin.Keys keys() {
    return new PostgresLogin.Keys(clientKey, verifier.serverKey());
  }

  private static Matcher match(Pattern pattern, String message) {
    Matcher parts = pattern.matcher(message);
    if (!parts.matches()) {
      throw malformed();
    }
    return parts;
  }

  private static SqlException malformed() {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
  }
}
