package tidemark.frontend.routing;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.gateway.LoginShare;
import tidemark.passthrough.wire.Profile;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;

/** Which tables the statements that a session has passed through may change. It errs wide. */
final class WrittenTables {
  /** A name is looked for in every schema. */
  private static final int MAX_SCHEMAS = 32;

  private final Set<Integer> tables = new HashSet<>(0);
  private boolean isAnything;

  /** Notes a statement that PostgreSQL is to run. Null stands for one that is not known. */
  void add(@Nullable Text text, @Nullable Catalog catalog, Profile profile) {
    Origin origin = catalog == null ? null : catalog.origin();
    if (text == null || catalog == null || origin == null || text.traits().writesUnnamed) {
      isAnything = true;
      return;
    }
    Definitions definitions = origin.definitions();
    isAnything |= text.traits().routines.stream().anyMatch(definitions.routines()::containsKey);
    for (String name : text.traits().targets) {
      if (profile.maySpread(name) || definitions.schemas().size() > MAX_SCHEMAS) {
        isAnything = true;
        return;
      }
      for (Definitions.Schema schema : definitions.schemas().values()) {
        if (schema.relations().get(name) instanceof Definitions.Mirrored mirrored) {
          tables.add(catalog.requireTable(mirrored.name()).primaryKey().id());
        }
      }
    }
  }

  /** Has the role's other sessions read up to a transaction that has ended. */
  void share(long token, LoginShare admission) {
    if (token != 0 && (isAnything || !tables.isEmpty())) {
      admission.sharedToken().raise(isAnything ? null : tables, token, System.nanoTime());
    }
  }

  void clear() {
    tables.clear();
    isAnything = false;
  }
}
