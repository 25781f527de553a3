package tidemark.postgres.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Definitions.Entry;
import tidemark.sql.catalog.Definitions.PassedThrough;
import tidemark.sql.catalog.Definitions.Schema;
import tidemark.sql.catalog.Origin;
import tidemark.sql.catalog.TakenOut;

/**
 * Puts what is {@link TakenOut} into the sites' catalog, so that it is as fresh as a write. A
 * table's rows stay, and only its name stops leading to them.
 */
public final class TakingOut {
  private TakingOut() {}

  public static Catalog apply(TakenOut takenOut, Catalog catalog) {
    if (takenOut.equals(TakenOut.NOTHING)) {
      return catalog;
    }
    Origin origin = Objects.requireNonNull(catalog.origin());
    Definitions old = origin.definitions();
    NamePatterns patterns = new NamePatterns(List.copyOf(takenOut.tables()));
    Map<String, Schema> schemas = new HashMap<>(old.schemas());
    schemas.replaceAll(
        (schemaName, schema) -> {
          Map<String, Entry> relations = new HashMap<>(schema.relations());
          matches(patterns, schemaName, schema)
              .forEach(name -> relations.put(name, new PassedThrough(TakenOut.REASON)));
          return schema.with(relations);
        });
    return Catalog.mirroring(
        new Origin(
            origin.database(),
            origin.walOffset(),
            old.with(old.roles(), schemas, old.reactions(), takenOut)),
        catalog.nextId(),
        catalog.tables());
  }

  /** Whether a pattern names any table or view. */
  public static boolean namesAny(String pattern, Definitions definitions) {
    NamePatterns patterns = new NamePatterns(List.of(pattern));
    return definitions.schemas().entrySet().stream()
        .anyMatch(each -> matches(patterns, each.getKey(), each.getValue()).findAny().isPresent());
  }

  private static Stream<String> matches(NamePatterns patterns, String schemaName, Schema schema) {
    return schema.relations().entrySet().stream()
        .filter(
            each ->
                !each.getValue().equals(PassedThrough.INDEX)
                    && !each.getValue().equals(PassedThrough.OTHER))
        .map(Map.Entry::getKey)
        .filter(name -> patterns.match(schemaName, name));
  }
}
