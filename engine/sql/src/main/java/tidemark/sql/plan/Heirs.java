package tidemark.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions.Mirrored;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Program;
import tidemark.sql.exec.TableScan;

/**
 * Plans of the previous catalog whose tables have since gained or lost columns or indexes. One that
 * uses none of those goes on as the very same object, and so keeps its results. That is found out
 * when it is next wanted, by planning it under both catalogs. Any thread may use it.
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
    return plan != null && uses(shape, earlier).equals(uses(shape, catalog)) ? plan : null;
  }

  /** For each scan its index, and the definitions of its columns. */
  private static List<Object> uses(Shape shape, Catalog catalog) {
    Compilation compilation = new Compilation(catalog, shape.unsigned());
    List<Object> uses = new ArrayList<>();
    uses.add(Signature.of(Plans.compile(shape.unsigned(), compilation)));
    List<Program.Dependency> dependencies = compilation.finish().scans();
    for (TableScan scan : compilation.scans()) {
      Index index = scan.access().index();
      Table table = Objects.requireNonNull(catalog.tableOfIndex(index.id()));
      Mirrored mirrored = Objects.requireNonNull(compilation.lookup.mirrored(table));
      long mask = dependencies.get(scan.number()).columns();
      Set<Integer> columns = new TreeSet<>(table.keyColumns(index));
      IntStream.range(0, table.columns().size())
          .filter(column -> (mask & Table.bit(column)) != 0)
          .forEach(columns::add);
      uses.add(index.id());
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
