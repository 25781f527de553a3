package tidemark.session.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.syntax.Lexemes;

/**
 * The settings under which the literals in a statement's text are read. PostgreSQL reads them once,
 * as the statement is prepared, and a later {@code SET} does not move them.
 */
public record LiteralSettings(List<String> values) {
  /** Spelt as PostgreSQL reports them, if it does. */
  private static final List<String> NAMES =
      List.of(
          "TimeZone",
          "DateStyle",
          "IntervalStyle",
          "standard_conforming_strings",
          "client_encoding",
          "timezone_abbreviations",
          "array_nulls",
          "lc_monetary",
          "transform_null_equals");

  /** A string that may be a time, a sum of money, or an array with a null. */
  private static final Pattern OPEN_STRING =
      Pattern.compile("(?i)\\d\\D*+\\d|today|tomorrow|yesterday|null");

  private static final Pattern OPEN_TEXT = Pattern.compile("(?i)[\\\\\\P{ASCII}]|= *null|null *=");

  public static LiteralSettings of(Function<String, @Nullable String> byName) {
    return new LiteralSettings(NAMES.stream().map(byName).map(String::valueOf).toList());
  }

  /** A query of one row, which has their values. */
  public static String show() {
    return NAMES.stream()
        .map(LiteralSettings::current)
        .collect(Collectors.joining(", ", "SELECT ", ""));
  }

  public static LiteralSettings shownIn(FramedMessage row) {
    return new LiteralSettings(row.values().stream().map(String::valueOf).toList());
  }

  /** Whether they can matter to a text. It errs towards yes. */
  static boolean bearOn(String sql) {
    return OPEN_TEXT.matcher(sql).find()
        || ((sql.indexOf('\'') >= 0 || sql.indexOf('$') >= 0)
            && Lexemes.of(sql).all().stream()
                .anyMatch(each -> each.isString() && OPEN_STRING.matcher(each.text()).find()));
  }

  /** A query of no rows that puts them in force, and sets aside those that were. */
  public String enter() {
    List<String> calls = new ArrayList<>();
    for (int i = 0; i < NAMES.size(); i++) {
      calls.add(copy(NAMES.get(i), aside(NAMES.get(i))));
      // The site knows of no value for one that is at its built-in default.
      calls.add(
          set(NAMES.get(i), values.get(i).equals("null") ? "NULL" : Sql.string(values.get(i))));
    }
    return query(calls);
  }

  /** A query of no rows that undoes {@link #enter}. */
  public static String leave() {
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
