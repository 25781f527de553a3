package tidemark.postgres.mirror;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tidemark.log.Touch;
import tidemark.postgres.catalog.RoleTraces;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.catalog.ServerCatalog.Role;
import tidemark.postgres.catalog.TableTraces;
import tidemark.postgres.catalog.Translation;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.footprint.Footprint;

/**
 * Works out which of the answers that sites keep from PostgreSQL a seal has to end. A table that is
 * altered, or stops or starts being served, ends those that depend on it. A role that is made or
 * dropped ends none. Anything else ends them all, as does a new connection.
 */
final class Redefinitions {
  private static final int MAX_DROPPED_ROLES = 10_000;

  private final Set<Long> altered = new HashSet<>();

  /** Answers go by a role's name, so another role of that name must not meet them. */
  private final Set<String> droppedRoles = new HashSet<>();

  private boolean isWide = true;

  // What the last seal has told of, although it may lie later in the WAL.
  private Set<Long> alteredAhead = Set.of();
  private boolean wasWideAhead;

  /** Takes one reading of the catalog, and the one before it by the same reader. */
  @SuppressWarnings("ReferenceEquality") // A table that was altered and put back is another object.
  void add(ServerCatalog earlier, ServerCatalog later) {
    isWide |= !earlier.ground().equals(later.ground()) || RoleTraces.areBetween(earlier, later);
    for (Role role : earlier.roles().values()) {
      Role now = later.roles().get(role.oid());
      if (now == null) {
        droppedRoles.add(role.name());
      }
      isWide |= now != null && !now.equals(role);
    }
    isWide |=
        droppedRoles.size() > MAX_DROPPED_ROLES
            || later.roles().values().stream().map(Role::name).anyMatch(droppedRoles::contains);
    altered.addAll(TableTraces.tablesBetween(earlier, later));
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
    if (isWide || wasWideAhead) {
      ids.add(Touch.CATALOG);
    } else {
      Set<Integer> switched = Translation.servedInOnlyOne(before, after);
      for (MirroredTable table : tables) {
        int id = table.table().primaryKey().id();
        if (altered.contains(table.oid())
            || alteredAhead.contains(table.oid())
            || switched.contains(id)
            || !Objects.equals(before.tableOfIndex(id), after.tableOfIndex(id))) {
          ids.addAll(List.of(id, id | Footprint.DEFINITION));
        }
      }
    }
    return ids;
  }

  /**
   * A heartbeat has been sealed.
   *
   * @param isReadingAhead if so, the next seal tells of it all again. A site's standby replays a
   *     change only at its place in the WAL, and gives answers from before it until then.
   */
  void onSealed(boolean isReadingAhead) {
    wasWideAhead = isReadingAhead && isWide;
    alteredAhead = isReadingAhead ? Set.copyOf(altered) : Set.of();
    if (isWide) {
      droppedRoles.clear();
    }
    isWide = false;
    altered.clear();
  }
}
