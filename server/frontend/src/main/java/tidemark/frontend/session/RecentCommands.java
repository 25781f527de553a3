package tidemark.frontend.session;

import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;

/**
 * Spares clients that send a statement's text each time from having it scanned each time. A
 * collision only costs time, and threads may race on the slots, since what they hold is immutable.
 */
final class RecentCommands {
  private static final int SLOTS = 256;
  private static final int MAX_CHARS = 2048;

  private record Known(String sql, List<SqlType> parameterTypes, SentCommand command) {}

  private final @Nullable Known[] slots = new Known[SLOTS];

  SentCommand get(
      String sql,
      List<SqlType> parameterTypes,
      BiFunction<String, List<SqlType>, SentCommand> parse) {
    if (sql.length() > MAX_CHARS || parameterTypes.size() > MAX_CHARS) {
      return parse.apply(sql, parameterTypes);
    }
    int slot = sql.hashCode() & (SLOTS - 1);
    Known known = slots[slot];
    if (known != null && known.sql.equals(sql) && known.parameterTypes.equals(parameterTypes)) {
      return known.command;
    }
    SentCommand command = parse.apply(sql, parameterTypes);
    slots[slot] = new Known(sql, List.copyOf(parameterTypes), command);
    return command;
  }
}
