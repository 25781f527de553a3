package tidemark.sql.system;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.syntax.Lexeme;

/** A catalog's tables, indexes and constraints as PostgreSQL sees them, each with an oid. */
final class SchemaObjects {
  /** PostgreSQL's first oid for objects that users make. */
  private static final long FIRST_OID = 16_384;

  /** A row of {@code pg_class}: a table, or one of its indexes. */
  record Stored(long oid, Table table, @Nullable Index index) {
    String name() {
      return index == null ? table.name() : index.name();
    }

    List<Column> columns() {
      return index == null
          ? table.columns()
          : index.columns().stream().map(table.columns()::get).toList();
    }
  }

  /**
   * A constraint.
   *
   * @param kind {@code p}, {@code u} or {@code c}
   * @param index null for a check
   */
  record Constraint(
      long oid, String name, String kind, Table table, @Nullable Index index, String definition) {}

  private final Catalog catalog;
  private final Map<Long, Stored> relations = new LinkedHashMap<>();
  private final Map<Long, Constraint> constraints = new LinkedHashMap<>();

  SchemaObjects(Catalog catalog) {
    this.catalog = catalog;
    // Only tables and indexes have lasting ids, so constraints are numbered downwards from the top.
    long constraintOid = Integer.MAX_VALUE;
    for (Table table : catalog.tables()) {
      relations.put(oid(table), new Stored(oid(table), table, null));
      for (Index index : table.indexes()) {
        Stored stored = new Stored(oid(index), table, index);
        relations.put(stored.oid(), stored);
        if (index.constraint()) {
          boolean primary = index.equals(table.primaryKey());
          String definition = (primary ? "PRIMARY KEY " : "UNIQUE ") + columnList(stored);
          add(
              new Constraint(
                  constraintOid--, index.name(), primary ? "p" : "u", table, index, definition));
        }
      }
      for (Table.Check check : table.checks()) {
        add(
            new Constraint(
                constraintOid--, check.name(), "c", table, null, "CHECK (" + check.sql() + ")"));
      }
    }
  }

  static long oid(Table table) {
    return oid(table.primaryKey()) - 1;
  }

  static long oid(Index index) {
    return FIRST_OID + 2L * index.id() + 1;
  }

  /** The default as PostgreSQL shows it. Drivers know a serial column by its {@code nextval}. */
  static @Nullable String defaultOf(Table table, Column column) {
    return column.generation() == Column.Generation.SERIAL
        ? "nextval('"
            + Lexeme.written(Objects.requireNonNull(column.sequenceName(table.name())))
                .replace("'", "''")
            + "'::regclass)"
        : column.defaultSql();
  }

  List<Table> tables() {
    return catalog.tables();
  }

  Catalog catalog() {
    return catalog;
  }

  Collection<Stored> relations() {
    return relations.values();
  }

  Collection<Constraint> constraints() {
    return constraints.values();
  }

  /** The whole definition if {@code column} is 0, else the name of that column. */
  @Nullable String indexDefinition(long oid, long column) {
    Stored stored = relations.get(oid);
    if (stored == null || stored.index() == null) {
      return null;
    }
    if (column != 0) {
      List<Column> columns = stored.columns();
      return column < 0 || column > columns.size()
          ? ""
          : Lexeme.written(columns.get((int) column - 1).name());
    }
    return "CREATE %sINDEX %s ON public.%s USING btree %s"
        .formatted(
            stored.index().unique() ? "UNIQUE " : "",
            Lexeme.written(stored.name()),
            Lexeme.written(stored.table().name()),
            columnList(stored));
  }

  @Nullable String constraintDefinition(long oid) {
    Constraint constraint = constraints.get(oid);
    return constraint == null ? null : constraint.definition();
  }

  /** Null if there is no such relation. */
  @Nullable String nameOf(long oid) {
    Stored stored = relations.get(oid);
    OwnRelations.Own own = OwnRelations.withOid(oid);
    return stored != null ? stored.name() : own != null ? own.name() : null;
  }

  /** That of the relation whose name is written so, or null. */
  @Nullable Long oidOf(String written) {
    String name = Lexeme.relationName(written);
    for (Stored stored : relations()) {
      if (stored.name().equals(name)) {
        return stored.oid();
      }
    }
    OwnRelations.Own own = OwnRelations.named(name);
    if (own == null && name.startsWith("pg_")) {
      throw SystemTables.lacking("the oid of " + name);
    }
    return own == null ? null : (Long) own.oid();
  }

  private void add(Constraint constraint) {
    constraints.put(constraint.oid(), constraint);
  }

  private static String columnList(Stored index) {
    return index.columns().stream()
        .map(column -> Lexeme.written(column.name()))
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
