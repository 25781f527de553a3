package tidemark.frontend.security;

import com.ongres.scram.common.ScramFunctions;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/** The server's side of one SCRAM-SHA-256 exchange (RFC 5802), without channel binding. */
public final class ScramExchange {
  public static final String MECHANISM = "SCRAM-SHA-256";

  private static final Pattern FIRST =
      Pattern.compile("([ny],,)(n=[^,]*,r=([\\x21-\\x2B\\x2D-\\x7E]+)(?:,.*)?)");
  private static final Pattern FINAL =
      Pattern.compile("(c=([^,]*),r=([^,]*)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");

  private final Login login;
  private final String serverNonce;
  private String header = "";
  private String nonce = "";
  private String transcript = "";

  ScramExchange(Login login, String serverNonce) {
    this.login = login;
    this.serverNonce = serverNonce;
  }

  public boolean hasChallenged() {
    return !transcript.isEmpty();
  }

  /** Answers the client's first message. */
  public String challenge(String clientFirst) {
    Matcher parts = match(FIRST, clientFirst);
    Verifier verifier = login.user.verifier();
    header = Verifier.base64(parts.group(1).getBytes(StandardCharsets.US_ASCII));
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
    Verifier verifier = login.user.verifier();
    String signed = transcript + parts.group(1);
    byte[] proof = Base64.getDecoder().decode(parts.group(4));
    if (!ScramFunctions.verifyClientProof(
        Verifier.MECHANISM, proof, verifier.storedKey(), signed)) {
      return null;
    }
    byte[] signature =
        ScramFunctions.serverSignature(Verifier.MECHANISM, verifier.serverKey(), signed);
    return "v=" + Verifier.base64(signature);
  }

  /** Who the client is, once {@link #verify} has accepted its proof. */
  public Login login() {
    return login;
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
