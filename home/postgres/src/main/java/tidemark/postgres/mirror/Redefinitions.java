package tidemark.postgres.mirror;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tidemark.log.Touch;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.catalog.Translation;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Footprint;

/**
 * Works out which of the answers that sites keep from PostgreSQL a seal has to end. If tables have
 * only been altered, those are the ones that depend on these tables. Anything else ends them all,
 * as does a new connection.
 */
final class Redefinitions {
  private final Set<Long> altered = new HashSet<>();
  private boolean isWide = true;

  /** Takes one reading of the catalog, and the one before it by the same reader. */
  @SuppressWarnings("ReferenceEquality") // A table that was altered and put back is another object.
  void add(ServerCatalog earlier, ServerCatalog later) {
    isWide |= !earlier.ground().equals(later.ground());
    for (Relation table : later.tables().values()) {
      if (table != earlier.tables().get(table.oid())) {
        for (Relation each = table; each != null; each = later.tables().get(each.parent())) {
          altered.add(each.oid());
        }
      }
    }
  }

  /** The ids for the {@link Touch}es of a seal that takes the sites from one catalog to another. */
  List<Integer> take(Catalog before, Catalog after, List<MirroredTable> tables) {
    List<Integer> ids = new ArrayList<>(List.of(Touch.SOME_TABLES));
    if (isWide || !Translation.servedIn(before).equals(Translation.servedIn(after))) {
      ids.add(Touch.CATALOG);
    } else {
      for (MirroredTable table : tables) {
        int id = table.table().primaryKey().id();
        if (altered.contains(table.oid())
            || !Objects.equals(before.tableOfIndex(id), after.tableOfIndex(id))) {
          ids.addAll(List.of(id, id | Footprint.DEFINITION));
        }
      }
    }
    isWide = false;
    altered.clear();
    return ids;
  }
}
