package tidemark.frontend.security;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What it takes to check a password, but not to log in with it (RFC 5802, section 3). */
record Verifier(int iterations, byte[] salt, byte[] storedKey, byte[] serverKey) {
  static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  static final int SALT_BYTES = 16;
  static final int KEY_BYTES = 32;

  /** PostgreSQL's default. Every client pays for it at every connection. */
  static final int ITERATIONS = 4096;

  private static final Pattern TEXT =
      Pattern.compile("SCRAM-SHA-256\\$([1-9]\\d{0,6}):([^$:]+)\\$([^$:]+):([^$:]+)");

  /** Takes milliseconds, so it never runs on the event loop. */
  static Verifier derive(String password, byte[] salt, int iterations) {
    byte[] salted =
        ScramFunctions.saltedPassword(
            MECHANISM,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            iterations);
    byte[] storedKey =
        ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, salted));
    return new Verifier(iterations, salt, storedKey, ScramFunctions.serverKey(MECHANISM, salted));
  }

  /** Reads the form that PostgreSQL keeps in {@code pg_authid}. */
  static Verifier parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (parts.matches()) {
      Base64.Decoder base64 = Base64.getDecoder();
      byte[] storedKey = base64.decode(parts.group(3));
      byte[] serverKey = base64.decode(parts.group(4));
      if (storedKey.length == KEY_BYTES && serverKey.length == KEY_BYTES) {
        int iterations = Integer.parseInt(parts.group(1));
        return new Verifier(iterations, base64.decode(parts.group(2)), storedKey, serverKey);
      }
    }
    throw new IllegalArgumentException("not a SCRAM-SHA-256 verifier");
  }

  String format() {
    return "SCRAM-SHA-256$%d:%s$%s:%s"
        .formatted(iterations, base64(salt), base64(storedKey), base64(serverKey));
  }

  boolean accepts(String password) {
    return !password.isEmpty()
        && MessageDigest.isEqual(storedKey, derive(password, salt, iterations).storedKey);
  }

  static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
