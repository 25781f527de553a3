package tidemark.pool;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;

/** The client's side of PostgreSQL's password exchanges: in clear, MD5 and SCRAM (RFC 5802). */
final class Authentication {
  static final int OK = 0;
  private static final int CLEAR = 3;
  private static final int MD5 = 5;
  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;
  private static final ScramMechanism SCRAM = ScramMechanism.SCRAM_SHA_256;
  private static final String BOUND_SCRAM = "SCRAM-SHA-256-PLUS";
  private static final Pattern CHALLENGE =
      Pattern.compile("r=([^,]+),s=([A-Za-z0-9+/=]+),i=([1-9]\\d{0,6})");
  private static final SecureRandom RANDOM = new SecureRandom();

  private final PostgresLogin login;
  private final @Nullable X509Certificate certificate;
  private final String channelBinding;
  private final String nonce = ScramFunctions.nonce(24, RANDOM);
  private byte[] binding = {};
  private boolean isBound;
  private boolean wasAsked;

  /** What the server has yet to show, to prove that it knows the password too. */
  private @Nullable String awaitedSignature;

  /**
   * @param certificate the server's, if the connection has TLS
   * @param channelBinding as libpq's parameter
   */
  Authentication(
      PostgresLogin login, @Nullable X509Certificate certificate, String channelBinding) {
    this.login = login;
    this.certificate = channelBinding.equals("disable") ? null : certificate;
    this.channelBinding = channelBinding;
  }

  boolean wasAskedForPassword() {
    return wasAsked;
  }

  /** The answer to an authentication request, if it needs one. Takes milliseconds. */
  @Nullable FramedMessage answer(FramedMessage request) {
    ByteBuffer body = request.body();
    int kind = body.getInt();
    if (kind == CLEAR || kind == MD5 || kind == SASL) {
      wasAsked = true;
      if (login.password().isEmpty()) {
        throw Note.PasswordWanted.error();
      }
    }
    FramedMessage answer =
        switch (kind) {
          case OK -> {
            require(awaitedSignature == null, "did not prove that it knows the password");
            yield null;
          }
          case CLEAR -> password(FramedMessage.fromText(login.password()));
          case MD5 -> password("md5" + md5(md5(FramedMessage.fromText(secret())) + rest(body)));
          case SASL -> startScram(rest(body).contains(BOUND_SCRAM));
          case SASL_CONTINUE -> prove(rest(body));
          case SASL_FINAL -> {
            require(rest(body).equals(awaitedSignature), "does not know the password");
            awaitedSignature = null;
            yield null;
          }
          default -> throw failure("asks for a kind of authentication that is not a password");
        };
    require(isBound || !channelBinding.equals("require"), "offers no channel binding");
    return answer;
  }

  private String secret() {
    return login.password() + login.user();
  }

  private FramedMessage startScram(boolean offersBinding) {
    isBound = offersBinding && certificate != null;
    String header = isBound ? "p=tls-server-end-point,," : certificate != null ? "y,," : "n,,";
    ByteWriter bound = new ByteWriter().raw(bytes(header));
    if (isBound) {
      bound.raw(hashOf(Objects.requireNonNull(certificate)));
    }
    binding = bound.toBytes();
    awaitedSignature = "none yet";
    byte[] first = bytes(header + "n=,r=" + nonce);
    return FramedMessage.of(
        'p',
        out ->
            FramedMessage.put(out, isBound ? BOUND_SCRAM : SCRAM.getName())
                .bigEndian(first.length, Integer.BYTES)
                .raw(first));
  }

  private FramedMessage prove(String challenge) {
    Matcher parts = CHALLENGE.matcher(challenge);
    require(parts.matches() && parts.group(1).startsWith(nonce), "sent a malformed challenge");
    byte[] salted =
        ScramFunctions.saltedPassword(
            SCRAM,
            StringPreparation.POSTGRESQL_PREPARATION,
            login.password().toCharArray(),
            Base64.getDecoder().decode(parts.group(2)),
            Integer.parseInt(parts.group(3)));
    String response = "c=" + base64(binding) + ",r=" + parts.group(1);
    String signed = "n=,r=" + nonce + "," + challenge + "," + response;
    byte[] key = ScramFunctions.clientKey(SCRAM, salted);
    byte[] proof =
        ScramFunctions.clientProof(
            key,
            ScramFunctions.clientSignature(SCRAM, ScramFunctions.storedKey(SCRAM, key), signed));
    byte[] serverKey = ScramFunctions.serverKey(SCRAM, salted);
    awaitedSignature = "v=" + base64(ScramFunctions.serverSignature(SCRAM, serverKey, signed));
    return FramedMessage.of('p', out -> out.raw(bytes(response + ",p=" + base64(proof))));
  }

  /** By the hash that signed it, or SHA-256 if that is weaker (RFC 5929, section 4.1). */
  private static byte[] hashOf(X509Certificate certificate) {
    Matcher strong = Pattern.compile("SHA(224|384|512)").matcher(certificate.getSigAlgName());
    try {
      return MessageDigest.getInstance("SHA-" + (strong.find() ? strong.group(1) : "256"))
          .digest(certificate.getEncoded());
    } catch (GeneralSecurityException e) {
      throw failure("has a certificate that cannot be hashed: " + e.getMessage());
    }
  }

  private static String md5(String string) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(bytes(string)));
    } catch (GeneralSecurityException e) {
      throw failure("asks for MD5, which this Java lacks");
    }
  }

  private static FramedMessage password(String string) {
    return FramedMessage.of('p', out -> FramedMessage.put(out, string));
  }

  private static String rest(ByteBuffer body) {
    return StandardCharsets.ISO_8859_1.decode(body).toString();
  }

  private static byte[] bytes(String string) {
    return string.getBytes(StandardCharsets.ISO_8859_1);
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw failure(otherwise);
    }
  }

  private static SqlException failure(String problem) {
    return new SqlException("08004", "PostgreSQL " + problem);
  }
}
