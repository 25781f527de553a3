package tidemark.gateway.protocol;

import java.util.Objects;
import java.util.regex.Pattern;
import tidemark.gateway.connection.ServerConnection;
import tidemark.passthrough.wire.FramedMessage;

/**
 * PostgreSQL's clock for a session that is idle in a transaction. It must not run while the wait,
 * or the transaction, is home's own.
 */
final class IdleClock {
  private static final String TIMEOUT = "idle_in_transaction_session_timeout";
  private static final Pattern NAMES_TIMEOUT = Pattern.compile(TIMEOUT, Pattern.CASE_INSENSITIVE);
  private static final Pattern NONE_OR_SECONDS =
      Pattern.compile("0|[1-9]\\d{3,}(ms)?|[1-9]\\d*(s|min|h|d)");

  private IdleClock() {}

  /** A message that has no answer does that. */
  static void stop(ServerConnection connection) {
    connection.send(FramedMessage.FLUSH);
  }

  static void stopIfSet(ServerConnection connection) {
    if (!timeoutOf(connection).equals("0")) {
      stop(connection);
      connection.flush();
    }
  }

  /** Whether, around a query, it may run out before a busy backend has read that message. */
  static boolean mayBeShort(ServerConnection connection, String sql) {
    return !NONE_OR_SECONDS.matcher(timeoutOf(connection)).matches()
        || NAMES_TIMEOUT.matcher(sql).find();
  }

  private static String timeoutOf(ServerConnection connection) {
    return Objects.requireNonNullElse(connection.residue().valueOf(TIMEOUT), "0");
  }
}
