package tidemark.postgres.mirror;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.postgres.catalog.RoleTraces;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.ServerCatalog.Name;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.catalog.ServerCatalog.Role;
import tidemark.postgres.catalog.TableTraces;

/**
 * Judges a catalog that was read after its seal's heartbeat, against the one that was read before
 * it. Only what has not been touched between the two is sure to belong to the seal's rows. A later
 * view, grant or policy over earlier rows would give an answer that PostgreSQL never gave.
 */
final class LateCatalog {
  private LateCatalog() {}

  /** The tables on whose answers a difference may bear. It errs wide. */
  @SuppressWarnings("ReferenceEquality") // A table that was altered and put back is another object.
  static Set<Long> unsettledTables(ServerCatalog earlier, ServerCatalog later) {
    Set<String> uncovered = vanishedNames(earlier, later);
    if (!earlier.ground().equals(later.ground())
        || !later.roles().values().stream().allMatch(role -> gainsNothing(role, earlier))
        || later.views().stream().anyMatch(view -> uncovered.contains(view.name().name()))) {
      return later.tables().keySet();
    }
    boolean haveRolesStirred = RoleTraces.areBetween(earlier, later);
    Set<Long> traced = TableTraces.tablesBetween(earlier, later);
    return later.tables().values().stream()
        .filter(
            table ->
                table != earlier.tables().get(table.oid())
                    || traced.contains(table.oid())
                    || (haveRolesStirred && table.hasRowSecurity())
                    || uncovered.contains(table.name().name()))
        .map(Relation::oid)
        .collect(Collectors.toSet());
  }

  private static boolean gainsNothing(Role role, ServerCatalog earlier) {
    Role before = earlier.roles().get(role.oid());
    return before != null
        ? before.equals(role)
        : !role.isSuperuser()
            && !role.bypassesPolicies()
            && role.inherits().isEmpty()
            && role.becomes().isEmpty();
  }

  /** Each may have hidden its namesake further along a search path. */
  private static Set<String> vanishedNames(ServerCatalog earlier, ServerCatalog later) {
    Set<Name> names = namesIn(earlier);
    names.removeAll(namesIn(later));
    return names.stream().map(Name::name).collect(Collectors.toSet());
  }

  private static Set<Name> namesIn(ServerCatalog catalog) {
    return Stream.of(catalog.relations(), catalog.indexes())
        .flatMap(List::stream)
        .collect(Collectors.toCollection(HashSet::new));
  }
}
