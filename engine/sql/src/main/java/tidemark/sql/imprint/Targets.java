package tidemark.sql.imprint;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import tidemark.sql.ColumnSource;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;
import tidemark.sql.catalog.Reaction;
import tidemark.sql.catalog.Table;

/** Finds the tables of one catalog that a write's target may be. It is for one thread. */
public final class Targets {
  private static final Set<String> OPERATORS = Set.of("=", "<", "<=", ">", ">=");
  private static final int MAX_NAMES = 4_096;

  /** A table, PostgreSQL's number for each of its columns, and the positions of generated ones. */
  public record Target(Table table, List<Integer> numbers, List<Integer> generated) {}

  private final Catalog catalog;
  private final List<Definitions.Schema> schemas;
  private final boolean hasReactionsToReads;
  private final Map<String, List<Target>> byName = new HashMap<>();

  public Targets(Catalog catalog) {
    this.catalog = catalog;
    Origin origin = catalog.origin();
    schemas =
        origin == null || mayCompareOtherwise(origin.definitions())
            ? List.of()
            : List.copyOf(origin.definitions().schemas().values());
    hasReactionsToReads =
        origin != null
            && origin.definitions().reactions().values().stream()
                .flatMap(List::stream)
                .anyMatch(Reaction::isToReads);
  }

  /** Whether a view or a policy calls a volatile routine as it is read. */
  public boolean hasReactionsToReads() {
    return hasReactionsToReads;
  }

  /** Whether an operator or a cast of the users' could stand in for a built-in comparison. */
  public static boolean mayCompareOtherwise(Definitions database) {
    return database.hasOwnCasts()
        || database.schemas().values().stream()
            .anyMatch(schema -> !Collections.disjoint(schema.routines(), OPERATORS));
  }

  public Catalog catalog() {
    return catalog;
  }

  /** Those of this name in any schema. There are none if imprints would not cover the write. */
  public List<Target> named(String name) {
    if (byName.size() == MAX_NAMES) {
      byName.clear();
    }
    return byName.computeIfAbsent(name, this::find);
  }

  private List<Target> find(String name) {
    List<Target> tables = new ArrayList<>();
    for (Definitions.Schema schema : schemas) {
      Definitions.Entry entry = schema.relations().get(name);
      if (entry instanceof Definitions.Mirrored mirrored) {
        tables.add(
            new Target(
                catalog.requireTable(mirrored.name()),
                mirrored.columns().stream().map(ColumnSource::number).toList(),
                IntStream.range(0, mirrored.columns().size())
                    .filter(position -> mirrored.columns().get(position).isGenerated())
                    .boxed()
                    .toList()));
      } else if (entry != null) {
        return List.of();
      }
    }
    return tables;
  }
}
