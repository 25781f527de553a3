package tidemark.frontend.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.syntax.Lexeme;

/**
 * The settings under which a date, a time or an interval in a statement's text is read. PostgreSQL
 * reads it once, as the statement is prepared, and a later {@code SET} does not move it.
 */
record LiteralSettings(List<String> values) {
  /** As PostgreSQL reports them. */
  private static final List<String> NAMES = List.of("TimeZone", "DateStyle", "IntervalStyle");

  private static final Pattern MAY_BE_TIME =
      Pattern.compile("(?i)\\d\\D*+\\d|today|tomorrow|yesterday");

  static LiteralSettings of(Function<String, @Nullable String> byName) {
    return new LiteralSettings(NAMES.stream().map(byName).map(String::valueOf).toList());
  }

  /** A query of one row, which has their values. */
  static String show() {
    return NAMES.stream()
        .map(LiteralSettings::current)
        .collect(Collectors.joining(", ", "SELECT ", ""));
  }

  static LiteralSettings shownIn(FramedMessage row) {
    return new LiteralSettings(row.values().stream().map(String::valueOf).toList());
  }

  /** Whether they can matter to a text. It errs towards yes. */
  static boolean bearOn(String sql) {
    return (sql.indexOf('\'') >= 0 || sql.indexOf('$') >= 0)
        && Lexeme.of(sql).stream()
            .anyMatch(
                each ->
                    each.kind() == Lexeme.Kind.STRING && MAY_BE_TIME.matcher(each.value()).find());
  }

  /** A query of no rows that puts them in force, and sets aside those that were. */
  String enter() {
    List<String> calls = new ArrayList<>();
    for (int i = 0; i < NAMES.size(); i++) {
      calls.add(copy(NAMES.get(i), aside(NAMES.get(i))));
      calls.add(set(NAMES.get(i), Sql.string(values.get(i))));
    }
    return query(calls);
  }

  /** A query of no rows that undoes {@link #enter}. */
  static String leave() {
    return query(NAMES.stream().map(name -> copy(aside(name), name)).toList());
  }

  private static String aside(String name) {
    return "tidemark.outer_" + name;
  }

  private static String copy(String from, String to) {
    return set(to, current(from));
  }

  private static String current(String name) {
    return "pg_catalog.current_setting('" + name + "')";
  }

  private static String set(String name, String expression) {
    return "pg_catalog.set_config('%s', %s, true)".formatted(name, expression);
  }

  private static String query(List<String> calls) {
    return calls.stream()
        .collect(Collectors.joining(", ", "SELECT WHERE pg_catalog.concat(", ") IS NULL"));
  }
}
