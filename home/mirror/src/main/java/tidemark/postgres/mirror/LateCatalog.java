package tidemark.postgres.mirror;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.RoleTraces;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.ServerCatalog.Name;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.catalog.ServerCatalog.Role;
import tidemark.postgres.catalog.TableTraces;
import tidemark.postgres.catalog.TableVerdict;

/**
 * Judges a catalog that was read after its seal's heartbeat, against the one that was read before
 * it. Only what has not been touched between the two is sure to belong to the seal's rows. A later
 * view, grant or policy over earlier rows would give an answer that PostgreSQL never gave.
 */
final class LateCatalog {
  /** A reading of the catalog, with what was made of its tables. */
  record Judged(ServerCatalog server, List<TableVerdict> verdicts) {
    Map<Long, Followable> followable() {
      Map<Long, Followable> sources = new LinkedHashMap<>();
      for (TableVerdict verdict : verdicts) {
        if (verdict instanceof Followable source) {
          sources.put(source.table().oid(), source);
        }
      }
      return sources;
    }
  }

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

  /** Likewise, for any difference between a reading and the next. */
  static Set<Long> unsettledTables(List<Judged> readings) {
    Set<Long> all = new HashSet<>();
    for (int i = 1; i < readings.size(); i++) {
      all.addAll(unsettledTables(readings.get(i - 1).server, readings.get(i).server));
      Map<Long, Followable> earlier = readings.get(i - 1).followable();
      readings
          .get(i)
          .followable()
          .forEach(
              (oid, source) -> {
                if (!source.isAsBefore(earlier.get(oid))) {
                  all.add(oid);
                }
              });
    }
    return all;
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
