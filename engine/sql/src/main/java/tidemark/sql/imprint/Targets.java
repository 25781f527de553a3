package tidemark.sql.imprint;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.sql.ColumnSource;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Table;

/** Finds the tables of one catalog that a write's target may be. It is for one thread. */
public final class Targets {
  private static final Set<String> OPERATORS = Set.of("=", "<", "<=", ">", ">=");
  private static final int MAX_NAMES = 4_096;

  /**
   * A mirrored table as PostgreSQL knows it.
   *
   * @param readers the grantees of {@code SELECT}; null if a policy may hide rows from them
   * @param numbers its {@code attnum} for each column
   * @param generated the positions of the generated columns
   * @param partitions the oids of those that hold its rows
   */
  public record Target(
      Table table,
      long oid,
      String schema,
      String name,
      @Nullable Set<Long> readers,
      List<Integer> numbers,
      List<Integer> generated,
      Set<Long> partitions) {
    /** That of its primary index, by which the site knows it. */
    public int id() {
      return table.primaryKey().id();
    }

    /** The columns of its primary key, as {@link Table#bit}s. */
    public long keyColumns() {
      return table.primaryKey().columns().stream().mapToLong(Table::bit).reduce(0, (a, b) -> a | b);
    }

    /** As {@link Table#bit}s. The one that late columns share counts only if all of them pass. */
    public long columnsIfAll(Predicate<String> name) {
      long passed = 0;
      long failed = 0;
      for (int position : table.visiblePositions().toArray()) {
        boolean passes = name.test(table.columns().get(position).name());
        passed |= passes ? Table.bit(position) : 0;
        failed |= passes ? 0 : Table.bit(position);
      }
      return passed & ~failed;
    }

    public String fullName() {
      return schema + "." + name;
    }
  }

  private final Catalog catalog;
  private final Map<String, Definitions.Schema> schemas;
  private final boolean mayCompareOtherwise;
  private final Map<String, List<Target>> byName = new HashMap<>();

  /** The schema and name of each table by its name in the mirror, once that has been asked for. */
  private final Map<String, Map.Entry<String, String>> places = new HashMap<>();

  private final Map<Integer, Target> byId = new HashMap<>();

  public Targets(Catalog catalog) {
    this.catalog = catalog;
    schemas = Definitions.of(catalog).schemas();
    mayCompareOtherwise = mayCompareOtherwise(Definitions.of(catalog));
  }

  /** Whether an operator or a cast of the users' could stand in for a built-in comparison. */
  public static boolean mayCompareOtherwise(Definitions database) {
    return database.hasOwnCasts()
        || database.schemas().values().stream()
            .anyMatch(schema -> !Collections.disjoint(schema.routines(), OPERATORS));
  }

  public Catalog catalog() {
    return catalog;
  }

  /** Those of this name in any schema. There are none if imprints would not cover the write. */
  public List<Target> named(String name) {
    if (byName.size() == MAX_NAMES) {
      byName.clear();
    }
    return byName.computeIfAbsent(name, this::findAll);
  }

  /** The table that a name means on a search path. Null if imprints would not cover it. */
  public @Nullable Target find(String name, List<String> searchPath) {
    for (String schema : mayCompareOtherwise ? List.<String>of() : searchPath) {
      Definitions.Schema found = schemas.get(schema);
      Definitions.Entry entry = found == null ? null : found.relations().get(name);
      if (entry != null) {
        return in(schema, name);
      }
    }
    return null;
  }

  /** Whether a role may read all of a table. */
  public boolean mayRead(String role, Target table) {
    Definitions.Role known = Definitions.of(catalog).roles().get(role);
    return known != null && table.readers != null && known.isGranted(table.readers);
  }

  /** By the id of its primary index. */
  public @Nullable Target ofTable(int id) {
    Target known = byId.get(id);
    Table table = known == null ? catalog.tableOfIndex(id) : null;
    if (table == null || table.primaryKey().id() != id) {
      return known;
    }
    if (places.isEmpty()) {
      schemas.forEach(
          (schema, contents) ->
              contents
                  .relations()
                  .forEach(
                      (name, entry) -> {
                        if (entry instanceof Definitions.Mirrored mirrored) {
                          places.put(mirrored.name(), Map.entry(schema, name));
                        }
                      }));
    }
    Map.Entry<String, String> place = places.get(table.name());
    return place == null ? null : in(place.getKey(), place.getValue());
  }

  private @Nullable Target in(String schema, String name) {
    return Objects.requireNonNull(schemas.get(schema)).relations().get(name)
            instanceof Definitions.Mirrored table
        ? byId.computeIfAbsent(
            catalog.requireTable(table.name()).primaryKey().id(),
            _ -> targetOf(schema, name, table))
        : null;
  }

  private Target targetOf(String schema, String name, Definitions.Mirrored mirrored) {
    List<ColumnSource> columns = mirrored.columns();
    return new Target(
        catalog.requireTable(mirrored.name()),
        columns.stream().mapToLong(ColumnSource::table).max().orElse(0),
        schema,
        name,
        mirrored.security() == null ? mirrored.readers() : null,
        columns.stream().map(ColumnSource::number).toList(),
        IntStream.range(0, columns.size())
            .filter(position -> columns.get(position).isGenerated())
            .boxed()
            .toList(),
        mirrored.partitions());
  }

  private List<Target> findAll(String name) {
    List<Target> tables = new ArrayList<>();
    for (Map.Entry<String, Definitions.Schema> schema : schemas.entrySet()) {
      Definitions.Entry entry = schema.getValue().relations().get(name);
      if (entry instanceof Definitions.Mirrored mirrored && !mayCompareOtherwise) {
        tables.add(targetOf(schema.getKey(), name, mirrored));
      } else if (entry != null) {
        return List.of();
      }
    }
    return tables;
  }
}
