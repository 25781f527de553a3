package tidemark.frontend.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;

/**
 * A block's groups, aggregates and row numbers. Each such value is a source of one column, which is
 * filled in once the join has run.
 */
final class Summaries {
  private record Aggregate(int source, String name, List<Term> arguments) {}

  private record Window(
      int source, List<Term> partition, List<Term> order, List<Boolean> descending) {}

  private final Compiler compiler;
  private final List<Term> groupKeys = new ArrayList<>();
  private final List<Aggregate> aggregates = new ArrayList<>();
  private final List<Window> windows = new ArrayList<>();

  Summaries(Compiler compiler) {
    this.compiler = compiler;
  }

  static boolean isAggregate(String name) {
    return Set.of("count", "min", "max", "array_agg", "string_agg").contains(name);
  }

  void groupBy(Term key) {
    groupKeys.add(key);
  }

  Term aggregate(String name, List<Term> arguments) {
    List<Term> operands =
        arguments.isEmpty() && name.equals("count") ? List.of(Operators.constant(1L)) : arguments;
    Functions.requireArity(name, operands, name.equals("string_agg") ? 2 : 1);
    SqlType type =
        switch (name) {
          case "count" -> SqlType.BIGINT;
          case "array_agg" -> operands.getFirst().type().array();
          default -> operands.getFirst().type();
        };
    aggregates.add(new Aggregate(compiler.newSource(), name, operands));
    return Term.column(type, aggregates.getLast().source(), 0);
  }

  Term rowNumber(List<Term> partition, List<Term> order, List<Boolean> descending) {
    windows.add(new Window(compiler.newSource(), partition, order, descending));
    return Term.column(SqlType.BIGINT, windows.getLast().source(), 0);
  }

  List<@Nullable Object[] @Nullable []> apply(
      List<@Nullable Object[] @Nullable []> joined, Run run) {
    var combinations = groupKeys.isEmpty() && aggregates.isEmpty() ? joined : grouped(joined, run);
    for (Window window : windows) {
      for (var partition : split(combinations, window.partition(), run)) {
        number(window, partition, run);
      }
    }
    return combinations;
  }

  private List<@Nullable Object[] @Nullable []> grouped(
      List<@Nullable Object[] @Nullable []> joined, Run run) {
    var none = run.rows.clone();
    List<@Nullable Object[] @Nullable []> summaries = new ArrayList<>();
    for (var group : groupKeys.isEmpty() ? List.of(joined) : split(joined, groupKeys, run)) {
      var summary = group.isEmpty() ? none : group.getFirst();
      for (Aggregate aggregate : aggregates) {
        summary[aggregate.source()] = new @Nullable Object[] {compute(aggregate, group, run)};
      }
      summaries.add(summary);
    }
    return summaries;
  }

  private static @Nullable Object compute(
      Aggregate aggregate, List<@Nullable Object[] @Nullable []> group, Run run) {
    List<@Nullable Object> all = new ArrayList<>();
    for (var combination : group) {
      run.rows = combination;
      all.add(aggregate.arguments().getFirst().evaluate(run));
    }
    List<Object> present = all.stream().filter(Objects::nonNull).toList();
    return switch (aggregate.name()) {
      case "count" -> (long) present.size();
      case "min" -> present.stream().min(Datums::compare).orElse(null);
      case "max" -> present.stream().max(Datums::compare).orElse(null);
      case "array_agg" -> all.isEmpty() ? null : all;
      default ->
          present.isEmpty()
              ? null
              : Functions.joinText(
                  run,
                  present,
                  Objects.requireNonNullElse(aggregate.arguments().getLast().evaluate(run), ""));
    };
  }

  private static void number(
      Window window, List<@Nullable Object[] @Nullable []> partition, Run run) {
    Comparator<@Nullable Object[]> order = (_, _) -> 0;
    for (int i = 0; i < window.order().size(); i++) {
      order = order.thenComparing(Compiler.byPosition(i + 1, window.descending().get(i)));
    }
    // Each row of this source is its number, then its sort keys.
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (var combination : partition) {
      run.rows = combination;
      List<@Nullable Object> row = Term.evaluateAll(window.order(), run);
      row.addFirst(0L);
      rows.add(row.toArray());
      combination[window.source()] = rows.getLast();
    }
    rows.sort(order);
    for (int i = 0; i < rows.size(); i++) {
      rows.get(i)[0] = i + 1L;
    }
  }

  private static Collection<List<@Nullable Object[] @Nullable []>> split(
      List<@Nullable Object[] @Nullable []> combinations, List<Term> keys, Run run) {
    Map<List<@Nullable Object>, List<@Nullable Object[] @Nullable []>> groups =
        new LinkedHashMap<>();
    for (var combination : combinations) {
      run.rows = combination;
      groups.computeIfAbsent(Term.evaluateAll(keys, run), _ -> new ArrayList<>()).add(combination);
    }
    return groups.values();
  }
}
