package tidemark.sql.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import tidemark.core.KeyRange;
import tidemark.sql.Shape;
import tidemark.sql.bind.Compilation;
import tidemark.sql.catalog.Table;
import tidemark.sql.catalog.TableStatistics;
import tidemark.sql.join.Decisions;
import tidemark.sql.plan.Query;

/** Plans queries on tables in memory with statistics, as a mirror has them. */
public record Informed(MemoryTables tables, Function<Table, TableStatistics> statistics) {
  /** With the figures of the rows that the tables have. */
  public static Informed truly(MemoryTables tables) {
    return new Informed(tables, table -> measure(tables, table));
  }

  public Query plan(Shape shape) {
    return (Query) Plans.compile(shape, compilation(shape));
  }

  /** The plan that seems best, and one for each decision that could have gone otherwise. */
  public List<Query> allPlans(Shape shape) {
    Compilation first = compilation(shape);
    List<Query> plans = new ArrayList<>(List.of((Query) Plans.compile(shape, first)));
    for (Decisions.Deviation deviation : first.decisions.likeliest(Integer.MAX_VALUE)) {
      plans.add(first.replanning(deviation, Plans::compile).get());
    }
    return plans;
  }

  private Compilation compilation(Shape shape) {
    Compilation compilation = new Compilation(tables.catalog(), shape);
    compilation.assumed = statistics;
    return compilation;
  }

  private static TableStatistics measure(MemoryTables tables, Table table) {
    List<Object[]> rows =
        tables.entries(KeyRange.all(table.primaryKey().id())).values().stream()
            .map(row -> table.decode(row, 0, row.length))
            .toList();
    return new TableStatistics(
        rows.size(),
        IntStream.range(0, table.columns().size())
            .mapToObj(i -> rows.stream().map(row -> row[i]).filter(Objects::nonNull).toList())
            .map(
                values ->
                    new TableStatistics.Spread(
                        values.stream().distinct().count(),
                        100 - 100 * values.size() / Math.max(1, rows.size())))
            .toList());
  }
}
