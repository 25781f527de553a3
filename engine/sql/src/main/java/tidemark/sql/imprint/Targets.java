package tidemark.sql.imprint;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;
import tidemark.sql.catalog.Table;

/** Finds the tables of one catalog that a write's target may be. It is for one thread. */
public final class Targets {
  private static final Set<String> OPERATORS = Set.of("=", "<", "<=", ">", ">=");
  private static final int MAX_NAMES = 4_096;

  private final Catalog catalog;
  private final List<Definitions.Schema> schemas;
  private final Map<String, List<Table>> byName = new HashMap<>();

  public Targets(Catalog catalog) {
    this.catalog = catalog;
    Origin origin = catalog.origin();
    schemas =
        origin == null || mayCompareOtherwise(origin.definitions())
            ? List.of()
            : List.copyOf(origin.definitions().schemas().values());
  }

  private static boolean mayCompareOtherwise(Definitions database) {
    return database.hasOwnCasts()
        || database.schemas().values().stream()
            .anyMatch(schema -> !Collections.disjoint(schema.routines(), OPERATORS));
  }

  public Catalog catalog() {
    return catalog;
  }

  /** Those of this name in any schema. There are none if imprints would not cover the write. */
  public List<Table> named(String name) {
    if (byName.size() == MAX_NAMES) {
      byName.clear();
    }
    return byName.computeIfAbsent(name, this::find);
  }

  private List<Table> find(String name) {
    List<Table> tables = new ArrayList<>();
    for (Definitions.Schema schema : schemas) {
      Definitions.Entry entry = schema.relations().get(name);
      if (entry instanceof Definitions.Mirrored mirrored) {
        tables.add(catalog.requireTable(mirrored.name()));
      } else if (entry != null) {
        return List.of();
      }
    }
    return tables;
  }
}
