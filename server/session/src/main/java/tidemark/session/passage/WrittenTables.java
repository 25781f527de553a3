package tidemark.session.passage;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;

/** Finds the site's tables among those that a transaction may have changed. It errs wide. */
final class WrittenTables {
  private WrittenTables() {}

  /** Null stands for any. */
  static @Nullable Set<Integer> idsOf(
      @Nullable Collection<String> names, @Nullable Catalog catalog) {
    Origin origin = catalog == null ? null : catalog.origin();
    if (names == null || catalog == null || origin == null) {
      return null;
    }
    Set<Integer> tables = new HashSet<>();
    for (Definitions.Schema schema : origin.definitions().schemas().values()) {
      for (String name : names) {
        if (schema.relations().get(name) instanceof Definitions.Mirrored mirrored) {
          tables.add(catalog.requireTable(mirrored.name()).primaryKey().id());
        }
      }
    }
    return tables;
  }
}
