package tidemark.frontend.routing.overwrite;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Lexer;

/** Sorts the items of a {@code SET} by what they do with their columns' present values. */
final class Assignments {
  private static final Set<String> CLOCKS =
      Set.of(
          "now",
          "current_timestamp",
          "localtimestamp",
          "clock_timestamp",
          "statement_timestamp",
          "transaction_timestamp");

  private static final Pattern BESIDE_CLOCK =
      Pattern.compile(
          "pg_catalog|at|time|zone|timezone|date_trunc|cast|as|timestamp(tz)?|with(out)?");

  /** Every column that is set. */
  final Set<String> all = new HashSet<>();

  /** Those whose new values are not proved to build on their present ones. */
  final Set<String> overwritten = new HashSet<>();

  /** As an {@link Overwrite} has them. */
  final Map<String, Set<Integer>> values = new HashMap<>();

  /** The values that it is known to give to columns of the key. */
  final Map<String, Set<Object>> keys = new HashMap<>(0);

  private boolean hasGivenStamp;

  /** Those among the overwritten that get no value from a sequence, nor a random one. */
  final Set<String> mayRepeat = new HashSet<>();

  private final String alias;
  private final boolean isReadAgain;
  private final Operands operands;
  private final Map<String, List<Lexemes>> proposed;

  /** A time that a trigger takes from a clock is a stamp, whatever its column is called. */
  static Assignments ofTrigger(List<Lexemes> items, Layout table) {
    Assignments set = new Assignments(items, table, Program.ROW, false, Operands.none(), Map.of());
    set.overwritten.removeIf(
        column ->
            items.stream()
                .filter(
                    item ->
                        item.at(0).text().equals(column)
                            || !table.columns().containsKey(item.at(0).text()))
                .allMatch(item -> isOfClock(Words.from(item, 2))));
    return set;
  }

  /**
   * @param isReadAgain whether another alias may be of the same table
   * @param proposed by column, the expressions that an upsert lists for it
   */
  Assignments(
      List<Lexemes> items,
      Layout table,
      String alias,
      boolean isReadAgain,
      Operands operands,
      Map<String, List<Lexemes>> proposed) {
    this.proposed = proposed;
    this.alias = alias;
    this.isReadAgain = isReadAgain;
    this.operands = operands;
    for (Lexemes item : items) {
      Lexemes target = item.until(0, Set.of("="));
      Lexemes value = Words.from(item, target.size() + 1);
      Layout.Field column = table.columns().get(target.at(0).text());
      if (target.size() == 1 && column != null) {
        take(column, value);
        Set<Object> key =
            table.key().contains(column.name())
                ? operands.valuesOf(withoutExcluded(value), column)
                : null;
        if (key != null) {
          keys.put(column.name(), key);
        }
      } else {
        // A list of columns, or a part of one. A name that the table lacks may be a new one of any.
        Set<String> named =
            target.all().stream()
                .map(Lexeme::text)
                .filter(table.columns()::containsKey)
                .collect(Collectors.toSet());
        mayRepeat.addAll(named.isEmpty() ? table.columns().keySet() : named);
      }
    }
    overwritten.addAll(mayRepeat);
    all.addAll(overwritten);
  }

  boolean mayOverwrite() {
    return !overwritten.isEmpty() || hasGivenStamp;
  }

  private void take(Layout.Field column, Lexemes value) {
    all.add(column.name());
    Set<Integer> prints = values.computeIfAbsent(column.name(), _ -> new HashSet<>());
    if (adds(value, column) || (column.isStamp() && isOfClock(value))) {
      return;
    }
    List<Lexemes> given = withoutExcluded(value);
    given.forEach(each -> prints.addAll(operands.printsIn(each, column.type())));
    if (given.stream().allMatch(Assignments::isOffsetFromClock)) {
      prints.remove(Prints.UNREAD);
    }
    if (column.isStamp()
        && given.stream()
            .allMatch(time -> isOfClock(time) || operands.isPresentTime(time, column.type()))) {
      hasGivenStamp = true;
    } else {
      (Mutations.makesKey(value) ? overwritten : mayRepeat).add(column.name());
    }
  }

  private List<Lexemes> withoutExcluded(Lexemes value) {
    return value.size() == 3 && value.at(0).text().equals("excluded")
        ? proposed.getOrDefault(value.at(2).text(), List.of(value))
        : List.of(value);
  }

  private static boolean isOfClock(Lexemes time) {
    return time.all().stream().anyMatch(word -> CLOCKS.contains(word.keyword()))
        && time.all().stream().noneMatch(Assignments::mayBeTime);
  }

  /** Such as {@code now() + interval '1 minute'}, which is no spelling of a time that was read. */
  private static boolean isOffsetFromClock(Lexemes time) {
    Lexemes clock = time.until(0, Set.of("+", "-"));
    return clock.size() < time.size() && isOfClock(clock);
  }

  /** The name of a zone is none. */
  private static boolean mayBeTime(Lexeme word) {
    return word.kind() == Lexer.Kind.PARAMETER
        || (word.isName()
            && !CLOCKS.contains(word.text())
            && !BESIDE_CLOCK.matcher(word.text()).matches())
        || (word.isString() && !word.text().matches("[A-Za-z/_]+"));
  }

  /** Under another alias, the row could take its own value away again. */
  private boolean adds(Lexemes value, Layout.Field column) {
    long mentions = value.all().stream().filter(word -> word.text().equals(column.name())).count();
    return (mentions == 1 || !isReadAgain) && Increments.isProved(value, column, alias);
  }
}
