package tidemark.postgres.catalog;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import tidemark.postgres.catalog.ServerCatalog.Name;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Definitions.Entry;
import tidemark.sql.catalog.Definitions.PassedThrough;
import tidemark.sql.catalog.Definitions.Schema;
import tidemark.sql.catalog.TakenOut;

/**
 * Puts what is {@link TakenOut} into the sites' catalog, so that it is as fresh as a write. A
 * table's rows stay, and only its name stops leading to them.
 */
public final class TakingOut {
  private final TakeOutList list;
  private final TakeOutList.Standing standing;
  private final ServerCatalog server;
  private final NamePatterns patterns;

  /** The present names of the relations that a pattern has named before. */
  private final Set<Name> followed = new HashSet<>();

  /** As the list stands now, which is told what its patterns name in this catalog. */
  public TakingOut(TakeOutList list, ServerCatalog server) {
    this.list = list;
    this.server = server;
    standing = list.standing();
    patterns = new NamePatterns(List.copyOf(standing.takenOut().tables()));
    if (!patterns.isEmpty()) {
      followRelations();
    }
  }

  private void followRelations() {
    Map<Long, Name> names = new HashMap<>();
    server.tables().forEach((oid, table) -> names.put(oid, table.name()));
    server.views().forEach(view -> names.put(view.oid(), view.name()));
    standing.relations().stream().map(names::get).filter(Objects::nonNull).forEach(followed::add);
    for (String pattern : standing.takenOut().tables()) {
      NamePatterns one = new NamePatterns(List.of(pattern));
      list.onNamed(
          pattern,
          names.entrySet().stream()
              .filter(each -> one.match(each.getValue().schema(), each.getValue().name()))
              .map(Map.Entry::getKey)
              .toList());
    }
  }

  /** This one, if neither the list nor the catalog has changed. */
  @SuppressWarnings("ReferenceEquality") // Each seal asks, and a catalog can be large.
  public TakingOut renewed(ServerCatalog newest) {
    return newest == server && list.standing().equals(standing)
        ? this
        : new TakingOut(list, newest);
  }

  public boolean has(String schema, String name) {
    return patterns.match(schema, name) || followed.contains(new Name(schema, name));
  }

  public Catalog applyTo(Catalog catalog) {
    TakenOut takenOut = standing.takenOut();
    if (takenOut.equals(TakenOut.NOTHING)) {
      return catalog;
    }
    Definitions old = Definitions.of(catalog);
    Map<String, Schema> schemas = new HashMap<>(old.schemas());
    schemas.replaceAll(
        (schemaName, schema) -> {
          Map<String, Entry> relations = new HashMap<>(schema.relations());
          matches(this::has, schemaName, schema)
              .forEach(name -> relations.put(name, new PassedThrough(TakenOut.REASON)));
          return schema.with(relations);
        });
    return catalog.with(old.with(old.roles(), schemas, takenOut));
  }

  /** Whether a pattern names any table or view. */
  public static boolean namesAny(String pattern, Definitions definitions) {
    NamePatterns one = new NamePatterns(List.of(pattern));
    return definitions.schemas().entrySet().stream()
        .anyMatch(
            each -> matches(one::match, each.getKey(), each.getValue()).findAny().isPresent());
  }

  private static Stream<String> matches(
      BiPredicate<String, String> isOut, String schemaName, Schema schema) {
    return schema.relations().entrySet().stream()
        .filter(
            each ->
                !each.getValue().equals(PassedThrough.INDEX)
                    && !each.getValue().equals(PassedThrough.OTHER))
        .map(Map.Entry::getKey)
        .filter(name -> isOut.test(schemaName, name));
  }
}
