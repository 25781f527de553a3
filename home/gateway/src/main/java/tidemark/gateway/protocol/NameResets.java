package tidemark.gateway.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import tidemark.core.SqlException;
import tidemark.gateway.effects.Code;
import tidemark.passthrough.wire.SettingSql;
import tidemark.postgres.admin.Clearance.Insertion;
import tidemark.postgres.admin.Clearance.Place;
import tidemark.sql.syntax.Lexer;

/**
 * Statements that give a session the {@code application_name} of its login again, after each that
 * resets it. A shared connection has logged in with none.
 *
 * @param sets for each {@code SET} that PostgreSQL will report, whether it is one of ours
 */
record NameResets(List<Insertion> insertions, List<Boolean> sets) {
  static final NameResets NONE = new NameResets(List.of(), List.of());

  private static final Pattern WORTH_READING = Pattern.compile("(?i)\\breset\\b|application_name");
  private static final Pattern RESET =
      Pattern.compile(
          "reset (all|%s)|set (local |session )?%1$s (to|=) default"
              .formatted("\"?application_name\"?"));

  /** For a text in which strings conform to the standard. */
  static NameResets in(String sql, String name) {
    if (name.isEmpty() || !WORTH_READING.matcher(sql).find()) {
      return NONE;
    }
    NameResets found = new NameResets(new ArrayList<>(), new ArrayList<>());
    List<String> words = new ArrayList<>();
    int end = 0;
    try {
      Lexer lexer = new Lexer(sql);
      while (lexer.next() != Lexer.Kind.END) {
        if (lexer.isSymbol(';')) {
          found.judge(String.join(" ", words), end, name);
          words.clear();
        } else {
          words.add(Code.fold(lexer.source()));
          end = lexer.end();
        }
      }
      found.judge(String.join(" ", words), end, name);
    } catch (SqlException _) {
      // The rest goes as it is.
    }
    return found.insertions.isEmpty() ? NONE : found;
  }

  private void judge(String statement, int end, String name) {
    if (statement.startsWith("set ")) {
      sets.add(false);
    }
    if (RESET.matcher(statement).matches()) {
      String sql = SettingSql.set("application_name", name, statement.startsWith("set local "));
      insertions.add(new Insertion(end, Place.AFTER, false, sql));
      sets.add(true);
    }
  }
}
