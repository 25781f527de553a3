package tidemark.cli.fit;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import tidemark.sql.syntax.Lexer;

/**
 * {@code pg_stat_statements} turns every constant into a parameter, even where none can stand or
 * the planner has to know the value. This puts a likely constant back in those places.
 */
final class StandIns {
  private static final String WHOLE = "1";
  private static final String DAY = "'2000-01-01'";

  /** By the word before the parameter. */
  private static final Map<String, String> AFTER =
      Map.of(
          "interval",
          "'1 day'",
          "date",
          DAY,
          "timestamp",
          DAY,
          "timestamptz",
          DAY,
          "zone",
          DAY,
          "escape",
          "'!'");

  /** By a function's name and the number of its argument. */
  private static final Map<String, String> AS_ARGUMENT =
      Map.of(
          "extract 1",
          "year",
          "date_part 1",
          "'year'",
          "date_trunc 1",
          "'day'",
          "timezone 1",
          "'UTC'",
          "to_char 2",
          "'YYYY'",
          "current_setting 1",
          "'app.setting'",
          "current_setting 2",
          "true",
          "count 1",
          WHOLE,
          "sum 1",
          WHOLE);

  private static final Pattern AT_TIME_ZONE =
      Pattern.compile("(?i)(\\bat\\s+time\\s+zone\\s*)\\$\\d+");

  /** A constant beside one of these is most often a number, and has no type from its place. */
  private static final Pattern LIKELY_NUMBER =
      Pattern.compile(
          "(?i)((?:[-+*/%\\[]|\\b(?:select|then|else|from|for))\\s*)\\$\\d+|\\$\\d+(?=\\s*[-+*/%])");

  private record Argument(String function, int number) {}

  private StandIns() {}

  /** A second guess, for a text whose parameters' types cannot be told. */
  static String restoreWithNumbers(String recorded) {
    return restore(LIKELY_NUMBER.matcher(restore(recorded)).replaceAll("$1 1"));
  }

  /** The parameters that are left are numbered anew, since one that is not used has no type. */
  static String restore(String given) {
    String recorded = AT_TIME_ZONE.matcher(given).replaceAll("$1'UTC'");
    StringBuilder sql = new StringBuilder();
    Map<String, String> renumbered = new HashMap<>();
    Deque<Argument> enclosing = new ArrayDeque<>();
    Argument argument = new Argument("", 1);
    Lexer lexer = new Lexer(recorded);
    String last = "";
    int copied = 0;
    for (Lexer.Kind kind = lexer.next(); kind != Lexer.Kind.END; kind = lexer.next()) {
      if (kind == Lexer.Kind.PARAMETER) {
        String constant =
            last.equals("(") || last.equals(",")
                ? AS_ARGUMENT.get(argument.function + " " + argument.number)
                : AFTER.get(last);
        String next = "$" + (renumbered.size() + 1);
        sql.append(recorded, copied, lexer.start())
            .append(
                constant != null
                    ? constant
                    : renumbered.computeIfAbsent(lexer.source(), _ -> next));
        copied = lexer.end();
      } else if (lexer.isSymbol('(')) {
        enclosing.push(argument);
        argument = new Argument(last, 1);
      } else if (lexer.isSymbol(',')) {
        argument = new Argument(argument.function, argument.number + 1);
      } else if (lexer.isSymbol(')') && !enclosing.isEmpty()) {
        argument = enclosing.pop();
      }
      last = lexer.source().toLowerCase(Locale.ROOT);
    }
    return sql.append(recorded, copied, recorded.length()).toString();
  }
}
