package tidemark.frontend.routing.overwrite;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Limits;
import tidemark.sql.syntax.Lexemes;

/** Finds the values to which a condition confines a table's columns. It errs wide. */
final class Conditions {
  private static final Set<String> COMPARISONS = Set.of("=", "in");

  private final Map<String, Set<Object>> values = new HashMap<>();
  private final Layout table;
  private final String alias;
  private final Operands operands;

  private Conditions(Layout table, String alias, Operands operands) {
    this.table = table;
    this.alias = alias;
    this.operands = operands;
  }

  /** Every row that meets the condition has, in each of these columns, one of these values. */
  static Map<String, Set<Object>> of(
      Lexemes condition, Layout table, String alias, Operands operands) {
    Conditions conditions = new Conditions(table, alias, operands);
    conditions.take(condition, 0);
    return conditions.values;
  }

  /** False only if no row can be within both. */
  static boolean mayMeet(Map<String, Set<Object>> one, Map<String, Set<Object>> other) {
    return one.entrySet().stream()
        .noneMatch(
            column ->
                other.containsKey(column.getKey())
                    && Collections.disjoint(column.getValue(), other.get(column.getKey())));
  }

  /** Whether every row within the first is within the second. */
  static boolean isWithin(Map<String, Set<Object>> inner, Map<String, Set<Object>> outer) {
    return outer.entrySet().stream()
        .allMatch(
            column ->
                inner.containsKey(column.getKey())
                    && column.getValue().containsAll(inner.get(column.getKey())));
  }

  private void take(Lexemes written, int depth) {
    Lexemes condition = Words.bare(written);
    if (depth > Limits.NESTING
        || Stream.of("or", "case", "select")
            .anyMatch(word -> Words.hasOutsideParentheses(condition, word))) {
      return;
    }
    List<Lexemes> parts = condition.splitAt("and");
    if (parts.size() == 1) {
      takeComparison(condition);
      return;
    }
    for (int i = 0; i < parts.size(); i++) {
      if (i == 0 || !Words.hasOutsideParentheses(parts.get(i - 1), "between")) {
        take(parts.get(i), depth + 1);
      }
    }
  }

  private void takeComparison(Lexemes comparison) {
    Lexemes left = comparison.until(0, COMPARISONS);
    Lexemes right = Words.from(comparison, left.size() + 1);
    if (comparison.at(left.size()).is("in")) {
      Lexemes list = right.until(1, Set.of());
      if (list.size() == right.size() - 2) {
        confine(left, column -> operands.valuesOf(list.splitAt(","), column));
      }
    } else if (right.isCallOf(Set.of("any"))) {
      confine(left, column -> operands.elementsOf(right.until(2, Set.of()), column));
    } else {
      confine(left, column -> operands.valuesOf(List.of(right), column));
      confine(right, column -> operands.valuesOf(List.of(left), column));
    }
  }

  private void confine(Lexemes operand, Function<Layout.Field, @Nullable Set<Object>> valuesOf) {
    Layout.Field column = table.columns().get(Words.columnOf(operand, alias));
    Set<Object> given = column == null ? null : valuesOf.apply(column);
    if (column != null && given != null) {
      values.putIfAbsent(column.name(), given);
    }
  }
}
