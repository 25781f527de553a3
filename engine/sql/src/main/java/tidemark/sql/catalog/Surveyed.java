package tidemark.sql.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tidemark.core.DifferingZones;
import tidemark.sql.catalog.Definitions.Entry;
import tidemark.sql.catalog.Definitions.Mirrored;
import tidemark.sql.catalog.Definitions.Schema;

/** Puts into a mirror's catalog what home finds out apart from PostgreSQL's own catalog. */
public final class Surveyed {
  private Surveyed() {}

  public static List<Mirrored> tables(Catalog catalog) {
    Origin origin = catalog.origin();
    return (origin == null ? Definitions.NONE : origin.definitions())
        .schemas().values().stream()
            .flatMap(schema -> schema.relations().values().stream())
            .filter(Mirrored.class::isInstance)
            .map(Mirrored.class::cast)
            .toList();
  }

  /**
   * Definitions with statistics.
   *
   * @param earlier some that have them
   * @param settled what those were made from, as far as their statistics will still do
   * @param statistics is given each other table, and its earlier entry if that has the same columns
   */
  public static Definitions with(
      Definitions definitions,
      Definitions earlier,
      Definitions settled,
      BiFunction<Mirrored, @Nullable Mirrored, TableStatistics> statistics,
      DifferingZones zones) {
    Map<String, Schema> schemas = new HashMap<>(definitions.schemas());
    schemas.replaceAll(
        (name, schema) -> {
          PersistentMap<String, Entry> before = earlier.relationsOf(name);
          Map<String, Entry> source = settled.relationsOf(name);
          Set<String> due = PersistentMap.differingKeys(source, schema.relations());
          Map<String, Entry> made = new HashMap<>();
          for (String relation : due) {
            Entry entry = schema.relations().get(relation);
            if (entry instanceof Mirrored table) {
              made.put(relation, informed(table, before.get(relation), statistics));
            } else if (entry != null) {
              made.put(relation, entry);
            }
          }
          return schema.with(source.isEmpty() ? made : before.with(due, made));
        });
    return new Definitions(
        definitions.serverVersion(),
        definitions.roles(),
        schemas,
        definitions.collations(),
        definitions.hasOwnCasts(),
        definitions.routines(),
        definitions.plainTypes(),
        zones,
        definitions.serverStart(),
        definitions.takenOut());
  }

  private static Mirrored informed(
      Mirrored table,
      @Nullable Entry before,
      BiFunction<Mirrored, @Nullable Mirrored, TableStatistics> statistics) {
    Mirrored old =
        before instanceof Mirrored same && same.columns().equals(table.columns()) ? same : null;
    Mirrored now = table.with(statistics.apply(table, old));
    return old != null && now.equals(old) ? old : now;
  }
}
