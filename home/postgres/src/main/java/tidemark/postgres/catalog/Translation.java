package tidemark.postgres.catalog;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tidemark.core.SqlType;
import tidemark.postgres.catalog.ColumnTypes.Carried;
import tidemark.postgres.catalog.ServerCatalog.Name;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Origin;
import tidemark.sql.catalog.Table;

/** Makes the catalog that sites get. They drop their results whenever its bytes change. */
public final class Translation {
  /** A table whose rows are in the store, under an id for each of its keys. */
  public record Stored(Followable source, List<Integer> indexIds) {}

  private Translation() {}

  /**
   * No index has had {@code nextId} or above.
   *
   * @param stored the tables whose rows sites may hold
   * @param served those of them to which names lead
   */
  public static Catalog catalog(
      ServerCatalog server, List<Stored> stored, List<Stored> served, long walOffset, int nextId) {
    return Catalog.mirroring(
        new Origin(server.database().name(), walOffset, DefinitionsBuilder.build(server, served)),
        nextId,
        stored.stream().map(Translation::table).toList());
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
  public static Table table(Stored stored) {
    Followable source = stored.source;
    List<Index> indexes = new ArrayList<>();
    for (Followable.IndexKey key : source.keys()) {
      boolean isFirst = indexes.isEmpty();
      indexes.add(
          new Index(
              stored.indexIds.get(indexes.size()), key.name(), key.columns(), isFirst, isFirst));
    }

    List<Column> columns = new ArrayList<>(source.columns().stream().map(Carried::column).toList());
    if (source.isKeyless()) {
      columns.add(
          new Column(
              "", DeclaredType.of(SqlType.UUID), true, null, Column.Generation.NONE, 0, null));
    }
    return new Table(
        name(source.table().name()), List.copyOf(columns), List.copyOf(indexes), List.of());
  }
}
