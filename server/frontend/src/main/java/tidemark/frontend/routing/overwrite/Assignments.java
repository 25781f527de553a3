package tidemark.frontend.routing.overwrite;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.SqlType;
import tidemark.sql.Limits;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Lexer;

/** Sorts the items of a {@code SET} by what they do with their columns' present values. */
final class Assignments {
  /** ORMs give these the time of each write, which takes nothing from a read. */
  private static final Pattern STAMP = Pattern.compile("(?i).*(updated|modified).*");

  private static final Set<String> CLOCKS =
      Set.of(
          "now",
          "current_timestamp",
          "localtimestamp",
          "clock_timestamp",
          "statement_timestamp",
          "transaction_timestamp");

  private static final Set<String> AFTER_BRANCH = Set.of("when", "else", "end");
  private static final Set<String> OPERATORS = Set.of("+", "-", "*", "/", "%", "|", "&", "#", "||");

  /** These keep what their column had, unless that is NULL. */
  private static final Set<String> OF_FIRST_ARGUMENT =
      Set.of("coalesce", "array_append", "array_cat", "array_remove", "concat");

  private static final Set<String> OF_ANY_ARGUMENT = Set.of("greatest", "least", "array_prepend");

  /** Every column that is set. */
  final Set<String> all = new HashSet<>();

  /** Those whose new values are not proved to build on their present ones. */
  final Set<String> overwritten = new HashSet<>();

  final Map<String, Long> stamps = new HashMap<>();

  private final String alias;
  private final Map<String, List<Lexemes>> proposed;

  /**
   * @param proposed by column, the expressions that an upsert lists for it
   */
  Assignments(
      Lexemes items,
      Layout table,
      String alias,
      Operands operands,
      Map<String, List<Lexemes>> proposed) {
    this.proposed = proposed;
    this.alias = alias;
    for (Lexemes item : items.splitAt(",")) {
      Lexemes target = item.until(0, Set.of("="));
      Lexemes value = Words.from(item, target.size() + 1);
      Layout.Field column = table.columns().get(target.at(0).text());
      if (target.size() == 1 && column != null) {
        take(column, value, operands);
      } else {
        // A list of columns, or a part of one. A name that the table lacks may be a new one of any.
        Set<String> named =
            target.all().stream()
                .map(Lexeme::text)
                .filter(table.columns()::containsKey)
                .collect(Collectors.toSet());
        overwritten.addAll(named.isEmpty() ? table.columns().keySet() : named);
      }
    }
    all.addAll(overwritten);
  }

  private void take(Layout.Field column, Lexemes value, Operands operands) {
    all.add(column.name());
    boolean isTime = column.type() == SqlType.TIMESTAMP || column.type() == SqlType.TIMESTAMPTZ;
    if (isTime && STAMP.matcher(column.name()).matches()) {
      takeStamp(column, value, operands);
    } else if (column.type().isJson() || !buildsOn(value, column.name(), 0)) {
      // What is joined to JSON takes the place of its keys.
      overwritten.add(column.name());
    }
  }

  private void takeStamp(Layout.Field column, Lexemes value, Operands operands) {
    List<Lexemes> branches =
        IntStream.range(0, value.size())
            .filter(at -> value.at(at).is("then") || value.at(at).is("else"))
            // Django ends each CASE so, for the rows that its WHERE leaves out.
            .filter(at -> !(value.at(at).is("else") && value.at(at + 1).is("null")))
            .mapToObj(at -> value.until(at + 1, AFTER_BRANCH))
            .toList();
    List<Lexemes> times = branches.isEmpty() ? List.of(value) : branches;
    for (Lexemes branch : times.stream().flatMap(it -> withoutExcluded(it).stream()).toList()) {
      Set<Object> time = operands.valuesOf(List.of(branch), column);
      if (time != null) {
        stamps.merge(column.name(), (Long) time.iterator().next(), Math::min);
      } else if (!takesNothingFromRead(branch, column)) {
        overwritten.add(column.name());
      }
    }
  }

  private List<Lexemes> withoutExcluded(Lexemes time) {
    return time.size() == 3 && time.at(0).is("excluded")
        ? proposed.getOrDefault(time.at(2).text(), List.of(time))
        : List.of(time);
  }

  private boolean takesNothingFromRead(Lexemes time, Layout.Field column) {
    boolean isOfClock =
        time.all().stream().anyMatch(word -> CLOCKS.contains(word.keyword()))
            && time.all().stream().noneMatch(Assignments::mayBeTime);
    return isOfClock || time.at(0).is("default") || buildsOn(time, column.name(), 0);
  }

  /** The name of a zone is none. */
  private static boolean mayBeTime(Lexeme word) {
    return word.kind() == Lexer.Kind.PARAMETER
        || (word.isString() && !word.text().matches("[A-Za-z/_]+"));
  }

  private boolean buildsOn(Lexemes written, String column, int depth) {
    Lexemes value = Words.bare(written);
    if (depth > Limits.NESTING || value.has("case") || value.at(0).is("select")) {
      return false;
    }
    List<Lexemes> sources = sourcesOf(value);
    return sources.isEmpty()
        ? Words.columnOf(value, alias).equals(column)
        : sources.stream().anyMatch(source -> buildsOn(source, column, depth + 1));
  }

  /** The parts of an expression, of which it keeps something. */
  private static List<Lexemes> sourcesOf(Lexemes value) {
    Lexemes left = value.until(0, OPERATORS);
    Lexemes uncast = value.until(0, Set.of("::"));
    if (left.size() < value.size()) {
      return List.of(left, Words.from(value, left.size() + 1));
    } else if (value.at(0).is("not")) {
      return List.of(Words.from(value, 1));
    } else if (uncast.size() < value.size()) {
      return List.of(uncast);
    } else if (value.isCallOf(OF_FIRST_ARGUMENT)) {
      return value.argumentsOf(0).stream().limit(1).toList();
    }
    return value.isCallOf(OF_ANY_ARGUMENT) ? value.argumentsOf(0) : List.of();
  }
}
