package tidemark.postgres.catalog;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.postgres.catalog.ColumnTypes.Carried;
import tidemark.postgres.catalog.ServerCatalog.Name;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Origin;
import tidemark.sql.catalog.PersistentMap;
import tidemark.sql.catalog.Table;

/** Makes the catalog that sites get. */
public final class Translation {
  /** A table whose rows are in the store. */
  public record Stored(Followable source, Table table) {}

  private Translation() {}

  /**
   * No index has had {@code nextId} or above.
   *
   * @param stored the tables whose rows sites may hold
   * @param served those of them to which names lead
   */
  public static Catalog catalog(
      ServerCatalog server,
      List<TableVerdict> verdicts,
      List<Stored> stored,
      List<Stored> served,
      long walOffset,
      int nextId,
      KeptEntries kept) {
    return kept.next(
        new Origin(
            server.database().name(),
            walOffset,
            DefinitionsBuilder.build(server, verdicts, served, kept)),
        nextId,
        stored.stream().map(Stored::table).toList());
  }

  /**
   * The catalog that sites will have once every table is copied, but for its ids and statistics.
   */
  public static Catalog foreseen(ServerCatalog server, List<TableVerdict> verdicts) {
    List<Stored> tables = new ArrayList<>();
    int nextId = 1;
    for (TableVerdict verdict : verdicts) {
      if (verdict instanceof Followable source) {
        List<Index> indexes = new ArrayList<>();
        for (Followable.IndexKey key : source.keys()) {
          indexes.add(index(nextId++, key, indexes.isEmpty()));
        }
        tables.add(new Stored(source, table(source, indexes, _ -> null, List.of())));
      }
    }
    return catalog(server, verdicts, tables, tables, 0, nextId, new KeptEntries());
  }

  /** The first indexes of the tables to which names lead. */
  public static Set<Integer> servedIn(Catalog catalog) {
    Set<Integer> ids = new HashSet<>();
    Origin origin = catalog.origin();
    Definitions definitions = origin == null ? Definitions.NONE : origin.definitions();
    for (Definitions.Schema schema : definitions.schemas().values()) {
      for (Definitions.Entry entry : schema.relations().values()) {
        if (entry instanceof Definitions.Mirrored table) {
          ids.add(catalog.requireTable(table.name()).primaryKey().id());
        }
      }
    }
    return ids;
  }

  /**
   * Those of them to which a name leads in only one of two catalogs, for a table that both have.
   */
  public static Set<Integer> servedInOnlyOne(Catalog one, Catalog other) {
    Set<Integer> ids = servedByChangedNames(one, other);
    for (int id : servedByChangedNames(other, one)) {
      if (!ids.add(id)) {
        ids.remove(id);
      }
    }
    return ids;
  }

  private static Set<Integer> servedByChangedNames(Catalog catalog, Catalog other) {
    Set<Integer> ids = new HashSet<>();
    Definitions.of(catalog)
        .schemas()
        .forEach(
            (name, schema) -> {
              for (String relation :
                  PersistentMap.differingKeys(
                      schema.relations(), Definitions.of(other).relationsOf(name))) {
                if (schema.relations().get(relation) instanceof Definitions.Mirrored table) {
                  ids.add(catalog.requireTable(table.name()).primaryKey().id());
                }
              }
            });
    return ids;
  }

  /** A name that no other table has. */
  static String name(Name name) {
    if (name.schema().contains(".")
        || name.name().contains(".")
        || name.toString().contains("\"")) {
      return name.quoted();
    }
    return name.schema().equals("public") ? name.name() : name.toString();
  }

  /** Only the first index is unique, so a constraint that is dropped cannot mislead a plan. */
  public static Index index(int id, Followable.IndexKey key, boolean isFirst) {
    return new Index(id, key.name(), key.columns(), key.forms(), isFirst, isFirst);
  }

  /** The function gives, for a slot, its value in the rows that were stored before it was added. */
  public static Table table(
      Followable source,
      List<Index> indexes,
      IntFunction<@Nullable Object> missingValues,
      List<Long> goneParts) {
    List<Column> columns = new ArrayList<>();
    for (Carried carried : source.columns()) {
      Column column = carried.column();
      Object missing = column.isHidden() ? null : missingValues.apply(columns.size());
      columns.add(missing == null ? column : column.withMissingValue(missing));
    }
    if (source.isKeyless()) {
      columns.add(ColumnTypes.hidden(SqlType.UUID, true));
    }
    return new Table(
        name(source.table().name()),
        List.copyOf(columns),
        List.copyOf(indexes),
        List.of(),
        goneParts);
  }

  /** The table as it is stored, under the name that it now has. */
  public static Table renamed(Table table, Followable source) {
    return new Table(
        name(source.table().name()),
        table.columns(),
        table.indexes(),
        List.of(),
        table.goneParts());
  }
}
