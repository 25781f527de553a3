package tidemark.pool;

import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.PostgresLogin;

/** The {@code CONNECTION LIMIT} of a role or a database, which keeps out no other's logins. */
record ConnectionLimit(boolean isOfRole, String name) {
  static ConnectionLimit ofRole(PostgresLogin login) {
    return new ConnectionLimit(true, login.user());
  }

  static ConnectionLimit ofDatabase(PostgresLogin login) {
    return new ConnectionLimit(false, login.database());
  }

  /**
   * Null if the error has another cause, such as a full server. Its text may be in any language, so
   * this goes by the routine that raised it.
   */
  static @Nullable ConnectionLimit behind(FramedMessage error, PostgresLogin login) {
    if (!error.field('C').equals(Pool.TOO_MANY_CONNECTIONS)) {
      return null;
    }
    return switch (error.field('R')) {
      case "InitializeSessionUserId" -> ofRole(login);
      case "CheckMyDatabase" -> ofDatabase(login);
      default -> null;
    };
  }

  boolean counts(PostgresLogin login) {
    return name.equals(isOfRole ? login.user() : login.database());
  }
}
