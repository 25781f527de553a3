package tidemark.pgclient.passwords;

import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.PostgresLogin;

/** The {@code CONNECTION LIMIT} of a role or a database, which keeps out no other's logins. */
public record ConnectionLimit(boolean isOfRole, String name) {
  public static final String TOO_MANY_CONNECTIONS = "53300";

  public static ConnectionLimit ofRole(PostgresLogin login) {
    return new ConnectionLimit(true, login.user());
  }

  public static ConnectionLimit ofDatabase(PostgresLogin login) {
    return new ConnectionLimit(false, login.database());
  }

  /**
   * Null if the error has another cause, such as a full server. Its text may be in any language, so
   * this goes by the routine that raised it.
   */
  public static @Nullable ConnectionLimit behind(FramedMessage error, PostgresLogin login) {
    if (!error.field('C').equals(TOO_MANY_CONNECTIONS)) {
      return null;
    }
    return switch (error.field('R')) {
      case "InitializeSessionUserId" -> ofRole(login);
      case "CheckMyDatabase" -> ofDatabase(login);
      default -> null;
    };
  }

  public boolean counts(PostgresLogin login) {
    return name.equals(isOfRole ? login.user() : login.database());
  }
}
