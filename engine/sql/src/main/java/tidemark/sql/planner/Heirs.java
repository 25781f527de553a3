package tidemark.sql.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.sql.Shape;
import tidemark.sql.bind.Compilation;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions.Mirrored;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Program;
import tidemark.sql.exec.TableScan;
import tidemark.sql.join.Decisions;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Signature;

/**
 * Plans of the previous catalog whose tables have since gained or lost columns or indexes. One that
 * would be planned alike, with all its rivals, goes on as the very same object, and so keeps its
 * results. Other nodes plan it afresh, and must mean the same scan by each number. That is found
 * out when it is next wanted, by planning it under both catalogs. Any thread may use it.
 */
final class Heirs {
  private final Catalog earlier;
  private final Map<Shape, Plan> plans = new ConcurrentHashMap<>();

  Heirs(Catalog earlier) {
    this.earlier = earlier;
  }

  void add(Shape shape, Plan plan) {
    plans.put(shape, plan);
  }

  /** Null if the shape needs a new plan. */
  @Nullable Plan take(Shape shape, Catalog catalog) {
    Plan plan = plans.remove(shape);
    try {
      return plan != null && uses(shape, earlier).equals(uses(shape, catalog)) ? plan : null;
    } catch (SqlException _) {
      return null;
    }
  }

  /** What the first plan gives, and then the scans of that and of each rival. */
  private static List<Object> uses(Shape shape, Catalog catalog) {
    Compilation first = new Compilation(catalog, shape.unsigned());
    List<Object> uses = new ArrayList<>();
    uses.add(Signature.of(Plans.compile(shape.unsigned(), first)));
    uses.add(scansOf(first));
    for (Decisions.Deviation deviation : first.rivals()) {
      Compilation rival = new Compilation(catalog, shape.unsigned());
      rival.decisions.deviation = deviation;
      Plans.compile(shape.unsigned(), rival);
      uses.add(scansOf(rival));
    }
    return uses;
  }

  /** For each scan its relation, its index and the definitions of its columns. */
  private static List<Object> scansOf(Compilation compilation) {
    Catalog catalog = compilation.catalog;
    List<Object> uses = new ArrayList<>();
    List<Program.Dependency> dependencies = compilation.finish().scans();
    // Slots move as columns come and go, but their order tells the sides of a self-join apart.
    List<Integer> relations =
        compilation.scans().stream().map(TableScan::cursorSlot).sorted().toList();
    for (TableScan scan : compilation.scans()) {
      Index index = scan.access().index();
      Table table = Objects.requireNonNull(catalog.tableOfIndex(index.id()));
      Mirrored mirrored = Objects.requireNonNull(compilation.lookup.mirrored(table));
      Program.Dependency dependency = dependencies.get(scan.number());
      long mask = dependency.columns();
      Set<Integer> columns = new TreeSet<>(table.keyColumns(index));
      IntStream.range(0, table.columns().size())
          .filter(column -> (mask & Table.bit(column)) != 0)
          .forEach(columns::add);
      uses.add(
          List.of(
              relations.indexOf(scan.cursorSlot()), index.id(), dependency.conditions().length));
      for (int column : columns) {
        uses.add(List.of(column, table.columns().get(column)));
        if (column < mirrored.columns().size()) {
          uses.add(mirrored.columns().get(column));
        }
      }
    }
    return uses;
  }
}
