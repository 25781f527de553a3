package tidemark.frontend.http;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;

/** The user and password of HTTP Basic authentication (RFC 7617). */
record BasicLogin(String user, String password) {
  static final String CHALLENGE = "Basic realm=\"Tidemark\", charset=\"UTF-8\"";
  private static final String SCHEME = "Basic ";

  static BasicLogin parse(@Nullable String header) {
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw missing();
    }
    String pair;
    try {
      byte[] bytes = Base64.getDecoder().decode(header.substring(SCHEME.length()).strip());
      pair = new String(bytes, StandardCharsets.UTF_8);
    } catch (IllegalArgumentException notBase64) {
      throw missing();
    }
    int colon = pair.indexOf(':');
    // In a start-up message, what follows a zero byte would be further parameters.
    if (colon < 1 || colon == pair.length() - 1 || pair.contains("\0")) {
      throw missing();
    }
    return new BasicLogin(pair.substring(0, colon), pair.substring(colon + 1));
  }

  private static SqlException missing() {
    return new SqlException("28000", "give a user and a password, by HTTP Basic authentication");
  }

  @Override
  public String toString() {
    return user;
  }
}
