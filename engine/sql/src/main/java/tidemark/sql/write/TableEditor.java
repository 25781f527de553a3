package tidemark.sql.write;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.Names;
import tidemark.sql.bind.Compilation;
import tidemark.sql.bind.Scope;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.CatalogEditor;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.Run;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Command.Element;
import tidemark.sql.syntax.Command.NewCheck;
import tidemark.sql.syntax.Command.NewColumn;
import tidemark.sql.syntax.Command.NewKey;

/**
 * Adds and drops the columns, constraints and indexes of a table, which has none of them if it is
 * new.
 */
final class TableEditor {
  private final CatalogEditor catalog;
  private final Table original;
  private final ExistingRows rows;
  private final List<Column> columns;
  private final List<Index> indexes;
  private final List<Table.Check> checks;

  TableEditor(CatalogEditor catalog, Table original, ExistingRows rows) {
    this.catalog = catalog;
    this.original = original;
    this.rows = rows;
    columns = new ArrayList<>(original.columns());
    indexes = new ArrayList<>(original.indexes());
    checks = new ArrayList<>(original.checks());
  }

  /** Adds the columns first, then the primary key, then the other constraints. */
  void addAll(List<Element> elements) {
    List<Element> constraints = new ArrayList<>();
    for (Element element : elements) {
      if (!(element instanceof NewColumn added)) {
        constraints.add(element);
      } else if (!added.ifNotExists() || current().position(added.column().name()) < 0) {
        String defaultSql = added.defaultSql();
        addColumn(
            defaultSql == null
                ? added.column()
                : added.column().withDefault(rows.stored(defaultSql)));
        constraints.addAll(added.constraints());
      }
    }
    for (Element constraint : constraints) {
      if (constraint instanceof NewKey key && key.primary()) {
        addPrimaryKey(key);
      }
    }
    if (indexes.isEmpty()) {
      throw Errors.unsupported("a table without a primary key");
    }
    for (Element constraint : constraints) {
      if (constraint instanceof NewCheck check) {
        addCheck(check);
      } else if (constraint instanceof NewKey key && !key.primary()) {
        addUniqueKey(key);
      }
    }
    catalog.put(current());
  }

  void addIndex(Command.CreateIndex create) {
    List<Integer> positions = positions(create.columns());
    String name = create.name() != null ? create.name() : freeName(create.columns(), "idx");
    if (catalog.admits(name, create.ifNotExists())) {
      addIndex(new Index(catalog.newId(), name, positions, create.unique(), false));
    }
  }

  void drop(Command.DropPart drop) {
    if (drop.isColumn()) {
      dropColumn(drop);
    } else {
      dropConstraint(drop);
    }
  }

  /** The positions of the columns that a check uses. */
  static BitSet columnsOf(Table.Check check, Table table) {
    Compilation compilation = new Compilation(Catalog.EMPTY, List.of());
    Relation relation = compilation.relation(table, table.name());
    return relation.columnsAmong(
        Expr.slotsOf(List.of(TargetTable.bindCheck(compilation, relation, check.condition()))));
  }

  static void requireFreeColumnName(Table table, String name) {
    if (table.position(name) >= 0) {
      throw Errors.of(
          "42701", "column \"%s\" of relation \"%s\" already exists", name, table.name());
    }
    if (Scope.SYSTEM_COLUMNS.contains(name)) {
      throw Errors.of("42701", "column name \"%s\" conflicts with a system column name", name);
    }
  }

  /** No row is rewritten, so the column keeps its place. All that uses it goes. */
  private void dropColumn(Command.DropPart drop) {
    Table table = current();
    int position = table.position(drop.name());
    if (Scope.SYSTEM_COLUMNS.contains(drop.name())
        || table.primaryKey().columns().contains(position)) {
      throw Errors.unsupported("dropping a system column or a column of the primary key");
    } else if (position >= 0) {
      indexes.removeIf(index -> index.columns().contains(position));
      checks.removeIf(check -> columnsOf(check, table).get(position));
      columns.set(position, columns.get(position).dropped());
    } else if (!drop.ifExists()) {
      throw Errors.noColumn(table.name(), drop.name());
    }
  }

  private void dropConstraint(Command.DropPart drop) {
    String name = drop.name();
    if (original.primaryKey().name().equals(name)) {
      throw Errors.unsupported("dropping a primary key");
    }
    boolean dropped =
        checks.removeIf(check -> check.name().equals(name))
            || indexes.removeIf(index -> index.constraint() && index.name().equals(name));
    if (!dropped && !drop.ifExists()) {
      throw Errors.of(
          "42704", "constraint \"%s\" of relation \"%s\" does not exist", name, original.name());
    }
  }

  private void addColumn(Column column) {
    requireFreeColumnName(current(), column.name());
    if (columns.size() == Limits.COLUMNS) {
      throw Errors.of("54011", "tables can have at most %d columns", Limits.COLUMNS);
    }
    if (!column.type().isIndexable()) {
      throw Errors.unsupported("a column of type " + column.type().sqlName());
    }
    boolean numbered = column.generation() != Column.Generation.NONE;
    if (numbered && !column.type().isInteger()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "identity column type must be smallint, integer, or bigint");
    }
    Compilation compilation = new Compilation(Catalog.EMPTY, List.of());
    Expr value = bindDefault(compilation, column);
    Run run = rows.runOf(compilation);
    Column added = numbered ? column.withSequence(catalog.newId()) : column;
    if (!isNew()) {
      added = added.withMissingValue(rows.valueForAll(original, column, value, run));
    }
    columns.add(added);
  }

  private static Expr bindDefault(Compilation compilation, Column column) {
    try {
      return TargetTable.bindDefault(compilation, column);
    } catch (SqlException e) {
      throw e.state().equals("42703") ? Errors.unsupported("a column reference in DEFAULT") : e;
    }
  }

  private void addPrimaryKey(NewKey key) {
    if (!indexes.isEmpty()) {
      throw Errors.of(
          "42P16", "multiple primary keys for table \"%s\" are not allowed", original.name());
    }
    List<Integer> positions = keyPositions(key);
    positions.forEach(i -> columns.set(i, columns.get(i).withNotNull()));
    addKey(key.name() != null ? key.name() : freeName(List.of(), "pkey"), positions);
  }

  private void addUniqueKey(NewKey key) {
    List<Integer> positions = keyPositions(key);
    boolean redundant = indexes.stream().anyMatch(index -> index.columns().equals(positions));
    if (key.name() != null || !(isNew() && redundant)) {
      addKey(key.name() != null ? key.name() : freeName(key.columns(), "key"), positions);
    }
  }

  private void addKey(String name, List<Integer> positions) {
    catalog.put(current());
    catalog.admits(name, false);
    requireFreeConstraintName(name);
    addIndex(new Index(catalog.newId(), name, positions, true, true));
  }

  private void addIndex(Index index) {
    if (indexes.size() == Limits.INDEXES_PER_TABLE) {
      throw Errors.limit("a table can have at most " + Limits.INDEXES_PER_TABLE + " indexes");
    }
    if (index.unique() && !isNew()) {
      rows.requireUnique(current(), index);
    }
    indexes.add(index);
    catalog.put(current());
  }

  private void addCheck(NewCheck check) {
    Compilation compilation = new Compilation(Catalog.EMPTY, List.of());
    Relation relation = compilation.relation(current(), original.name());
    Expr condition = TargetTable.bindCheck(compilation, relation, rows.stored(check.sql()));
    Run run = rows.runOf(compilation);
    BitSet used = relation.columnsAmong(Expr.slotsOf(List.of(condition)));
    String name = check.name();
    if (name == null) {
      boolean ofOneColumn = used.cardinality() == 1;
      name =
          freeName(
              ofOneColumn ? List.of(columns.get(used.nextSetBit(0)).name()) : List.of(), "check");
    }
    requireFreeConstraintName(name);
    if (!isNew()) {
      rows.requireCheck(relation, name, condition, run);
    }
    checks.add(new Table.Check(name, rows.stored(check.sql())));
  }

  private List<Integer> keyPositions(NewKey key) {
    for (String column : key.columns()) {
      if (key.columns().indexOf(column) != key.columns().lastIndexOf(column)) {
        throw Errors.repeatedColumn(column);
      }
    }
    return positions(key.columns());
  }

  private List<Integer> positions(List<String> names) {
    if (names.size() > Limits.INDEX_COLUMNS) {
      throw Errors.of("54011", "cannot use more than %d columns in an index", Limits.INDEX_COLUMNS);
    }
    Table table = current();
    for (String name : names) {
      if (table.position(name) < 0) {
        throw Errors.noColumn(table.name(), name);
      }
    }
    return names.stream().map(table::position).distinct().toList();
  }

  /** A name in PostgreSQL's style, such as {@code hotels_city_idx}, that nothing has yet. */
  private String freeName(List<String> columnNames, String suffix) {
    List<String> parts = new ArrayList<>(columnNames);
    parts.addFirst(original.name());
    for (int attempt = 0; ; attempt++) {
      String ending = "_" + suffix + (attempt == 0 ? "" : attempt);
      String name =
          Names.truncate(String.join("_", parts), Limits.NAME_BYTES - ending.length()) + ending;
      if (!catalog.isTaken(name) && !hasCheck(name)) {
        return name;
      }
    }
  }

  private void requireFreeConstraintName(String name) {
    if (hasCheck(name)
        || indexes.stream().anyMatch(index -> index.constraint() && index.name().equals(name))) {
      throw Errors.of("42710", "constraint \"%s\" already exists", name);
    }
  }

  private boolean hasCheck(String name) {
    return checks.stream().anyMatch(check -> check.name().equals(name));
  }

  private boolean isNew() {
    return original.indexes().isEmpty();
  }

  private Table current() {
    return new Table(
        original.name(), List.copyOf(columns), List.copyOf(indexes), List.copyOf(checks));
  }
}
