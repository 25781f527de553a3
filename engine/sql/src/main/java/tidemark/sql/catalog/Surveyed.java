package tidemark.sql.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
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
   * A catalog with statistics.
   *
   * @param statistics is given each table, and its entry in the earlier catalog if that has the
   *     same columns
   */
  public static Catalog with(
      Catalog catalog,
      Catalog earlier,
      BiFunction<Mirrored, @Nullable Mirrored, TableStatistics> statistics,
      Function<Definitions, DifferingZones> zones) {
    Map<String, Mirrored> before = new HashMap<>();
    tables(earlier).forEach(table -> before.put(table.name(), table));
    Origin origin = Objects.requireNonNull(catalog.origin());
    Definitions definitions = origin.definitions();
    Map<String, Schema> schemas = new HashMap<>();
    definitions
        .schemas()
        .forEach(
            (name, schema) -> {
              Map<String, Entry> relations = new HashMap<>(schema.relations());
              relations.replaceAll(
                  (_, entry) -> {
                    if (!(entry instanceof Mirrored table)) {
                      return entry;
                    }
                    Mirrored old = before.get(table.name());
                    boolean isSame = old != null && old.columns().equals(table.columns());
                    Mirrored now = table.with(statistics.apply(table, isSame ? old : null));
                    return now.equals(old) ? old : now;
                  });
              schemas.put(name, schema.with(relations));
            });
    return Catalog.mirroring(
        new Origin(
            origin.database(),
            origin.walOffset(),
            new Definitions(
                definitions.serverVersion(),
                definitions.roles(),
                schemas,
                definitions.collations(),
                definitions.hasOwnCasts(),
                definitions.routines(),
                definitions.plainTypes(),
                zones.apply(definitions),
                definitions.serverStart(),
                definitions.takenOut())),
        catalog.nextId(),
        catalog.tables());
  }
}
