package tidemark.pgclient.effects;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.sql.syntax.Lexemes;

/**
 * A {@code SET} or a {@code RESET} in one of the forms that PostgreSQL documents.
 *
 * @param setting null if it changes only how the transaction itself runs
 */
record SetCommand(@Nullable String setting, boolean isLocal) {
  private static final SetCommand OF_TRANSACTION = new SetCommand(null, false);
  private static final Set<String> BEFORE_VALUE = Set.of("=", "to", "from");

  /** The settings that have a syntax of their own, by its first word. */
  private static final Map<String, String> SPECIAL =
      Map.of(
          "time", "timezone",
          "schema", "search_path",
          "names", "client_encoding",
          "role", "role",
          "xml", "xmloption",
          "authorization", "session_authorization",
          "characteristics", "default_transaction_isolation");

  /** Null if it has no such form. */
  static @Nullable SetCommand of(Lexemes statement) {
    boolean isReset = statement.at(0).is("reset");
    boolean isLocal = statement.at(1).is("local");
    boolean hasScope = isLocal || statement.at(1).is("session");
    for (int start : hasScope && !isReset ? List.of(1, 2) : List.of(1)) {
      int end = statement.endOfName(start);
      if (statement.at(start).isName()
          && (isReset
              ? end == statement.size() - 1
              : BEFORE_VALUE.contains(statement.at(end + 1).keyword()))) {
        return new SetCommand(nameAt(statement, start), isLocal && start == 2);
      }
    }
    int at = hasScope ? 2 : 1;
    at += hasScope && statement.at(at).is("session") ? 1 : 0;
    if (statement.at(at + 1).is(".")) {
      return null;
    }
    String word = statement.at(at).keyword();
    if (word.equals("transaction") && statement.at(at + 1).is("snapshot")) {
      // The transaction then sees an earlier state than its site would show it.
      return new SetCommand("transaction_isolation", true);
    }
    if (word.equals("transaction") || word.equals("constraints")) {
      return OF_TRANSACTION;
    }
    return SPECIAL.containsKey(word) ? new SetCommand(SPECIAL.get(word), isLocal) : null;
  }

  /** The name of a setting, with its dots. */
  static String nameAt(Lexemes tokens, int start) {
    StringBuilder name = new StringBuilder();
    for (int at = start; at <= tokens.endOfName(start); at++) {
      name.append(tokens.at(at).text());
    }
    return name.toString();
  }
}
