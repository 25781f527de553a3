package tidemark.session.text;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.sql.syntax.Lexer;

/**
 * Stands in for {@code tidemark.use_token}, which PostgreSQL lacks. A column of that name which
 * gives back the argument will do, since the token that comes back covers every other.
 */
final class TokenCalls {
  private static final List<String> NAME = List.of("tidemark", ".", "use_token");

  /** Unlike a bare subquery, a cast may stand wherever a call may, even after {@code FROM}. */
  private static final String END_OF_CALL = "::pg_catalog.text AS use_token) AS pg_catalog.text)";

  private TokenCalls() {}

  static String replace(String sql) {
    StringBuilder changed = new StringBuilder();
    Deque<Integer> depthsOfCalls = new ArrayDeque<>();
    Lexer lexer = new Lexer(sql);
    int copied = 0;
    int depth = 0;
    int nameStart = 0;
    int partsOfName = 0;
    while (lexer.end() < sql.length()) {
      String part = next(lexer);
      if (lexer.isSymbol('(')) {
        if (partsOfName == NAME.size()) {
          changed.append(sql, copied, nameStart).append("CAST((SELECT ");
          copied = lexer.start();
          depthsOfCalls.push(depth);
        }
        depth++;
      } else if (lexer.isSymbol(')') && Integer.valueOf(--depth).equals(depthsOfCalls.peek())) {
        changed.append(sql, copied, lexer.end()).append(END_OF_CALL);
        copied = lexer.end();
        depthsOfCalls.pop();
      }
      if (part.equals(NAME.getFirst())) {
        nameStart = lexer.start();
        partsOfName = 0;
      }
      partsOfName =
          partsOfName < NAME.size() && part.equals(NAME.get(partsOfName)) ? partsOfName + 1 : 0;
    }
    return changed.append(sql, copied, sql.length()).toString();
  }

  /** The next name or symbol, or nothing for any other lexeme. */
  private static String next(Lexer lexer) {
    try {
      return switch (lexer.next()) {
        case WORD, SYMBOL -> Comparisons.lower(lexer.source());
        case QUOTED_NAME -> lexer.source().substring(1, lexer.source().length() - 1);
        case STRING, NUMBER, PARAMETER, END -> "";
      };
    } catch (SqlException leftToPostgres) {
      return "";
    }
  }
}
