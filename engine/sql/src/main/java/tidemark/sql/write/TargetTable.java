package tidemark.sql.write;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.RowCursor;
import tidemark.sql.bind.Binder;
import tidemark.sql.bind.Coercion;
import tidemark.sql.bind.Compilation;
import tidemark.sql.bind.Outputs;
import tidemark.sql.bind.Scope;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.StoredExpression;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Program;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.Run;
import tidemark.sql.exec.Scalar;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Node;

/** The table that a mutation changes: its defaults, its constraints and its {@code RETURNING}. */
final class TargetTable {
  final Table table;
  final Relation relation;

  private final List<Table.Check> checks;
  private final List<Expr> checkConditions = new ArrayList<>();
  private final boolean[] notNull;

  /** The number of the scan that checks each index for duplicates, by its position. */
  private final int[] uniquenessScans;

  TargetTable(Compilation compilation, String name, String alias) {
    table = compilation.catalog.requireTable(name);
    relation = compilation.relation(table, alias);
    checks = table.checks().stream().sorted(Comparator.comparing(Table.Check::name)).toList();
    checks.forEach(
        check -> checkConditions.add(bindCheck(compilation, relation, check.condition())));
    notNull = new boolean[table.columns().size()];
    for (int i = 0; i < notNull.length; i++) {
      notNull[i] = table.columns().get(i).notNull();
    }
    uniquenessScans = new int[table.indexes().size()];
    Arrays.setAll(uniquenessScans, _ -> compilation.addDependency(Program.Dependency.EVERYTHING));
  }

  static Expr bindCheck(Compilation compilation, Relation relation, StoredExpression check) {
    Scope scope = Scope.of(relation.named(relation.requireTable().name()));
    Binder binder = new Binder(compilation, scope, "check constraints");
    return withoutSubquery(
        compilation.coercion.bindStored(check, node -> binder.condition(node, "CHECK")), "CHECK");
  }

  static Expr bindDefault(Compilation compilation, Column column) {
    if (column.generation() != Column.Generation.NONE) {
      return new Scalar.NextValue(column.sequenceId(), column.type());
    }
    if (column.defaultValue() == null) {
      return new Expr.Constant(null, column.type());
    }
    Binder binder = new Binder(compilation, Scope.of(), "DEFAULT expressions");
    Coercion coercion = compilation.coercion;
    Expr value =
        coercion.bindStored(
            column.defaultValue(), node -> coercion.assigned(binder.bind(node), column));
    return compilation.hoist(withoutSubquery(value, "DEFAULT"));
  }

  static Expr withoutSubquery(Expr expression, String clause) {
    if (expression.depends(Expr.ON_TABLES)) {
      throw Errors.unsupported("a subquery in " + clause);
    }
    return expression;
  }

  int position(String column) {
    int position = table.position(column);
    if (position < 0) {
      throw Errors.noColumn(table.name(), column);
    }
    return position;
  }

  /** The value of every column after a {@code SET} clause. */
  Expr[] bindAssignments(Compilation compilation, Scope scope, List<Command.Assignment> clause) {
    Binder binder = new Binder(compilation, scope, "UPDATE");
    Expr[] values = new Expr[notNull.length];
    // A dropped column's value goes when its row is next written.
    Arrays.setAll(
        values,
        i ->
            table.columns().get(i).isHidden()
                ? bindDefault(compilation, table.columns().get(i))
                : relation.slot(i));
    BitSet assigned = new BitSet();
    for (Command.Assignment assignment : clause) {
      int position = position(assignment.column());
      Column column = table.columns().get(position);
      if (assigned.get(position)) {
        throw Errors.syntax("multiple assignments to same column \"" + column.name() + "\"");
      }
      assigned.set(position);
      if (assignment.value() instanceof Node.Default) {
        values[position] = bindDefault(compilation, column);
      } else if (column.generation() == Column.Generation.ALWAYS) {
        throw Errors.of("428C9", "column \"%s\" can only be updated to DEFAULT", column.name());
      } else {
        values[position] = compilation.coercion.assigned(binder.bind(assignment.value()), column);
      }
    }
    return values;
  }

  Outputs bindReturning(Compilation compilation, List<Command.Item> items) {
    Scope scope = Scope.forReturning(relation);
    Binder binder = new Binder(compilation, scope, "RETURNING");
    Outputs outputs = Outputs.bind(items, binder, scope, compilation.coercion, List.of());
    outputs.values().forEach(value -> withoutSubquery(value, "RETURNING"));
    return outputs;
  }

  /** Checks a new row against all that it alone can break, makes it current, and encodes it. */
  byte[] accept(@Nullable Object[] values, Run run) {
    for (int i = 0; i < notNull.length; i++) {
      if (notNull[i] && values[i] == null) {
        throw new Violations(table, run.zone()).nullIn(table.columns().get(i).name(), values);
      }
    }
    relation.setRow(values, run);
    for (int i = 0; i < checks.size(); i++) {
      if (checkConditions.get(i).eval(run) instanceof Boolean holds && !holds) {
        throw new Violations(table, run.zone()).failedCheck(checks.get(i).name(), values);
      }
    }
    return encode(values);
  }

  /** The row that has the same values as this one in a unique index, or null. */
  byte @Nullable [] findDuplicate(int indexPosition, @Nullable Object[] values, Run run) {
    Index index = table.indexes().get(indexPosition);
    byte[] key = uniqueKey(index, values);
    if (key == null) {
      return null;
    }
    KeyRange range = KeyRange.prefix(index.id(), key);
    run.record(uniquenessScans[indexPosition], range);
    try (RowCursor rows =
        indexPosition == 0 ? run.source.lookUp(range) : run.source.scan(range, false)) {
      return rows.next() ? copy(rows) : null;
    }
  }

  SqlException duplicate(int indexPosition, @Nullable Object[] values, Run run) {
    return new Violations(table, run.zone()).duplicate(table.indexes().get(indexPosition), values);
  }

  /** Replaces a row, after checking those unique indexes in which its values change. */
  void replace(byte[] oldRow, byte[] newRow, Run run) {
    @Nullable Object[] before = table.decode(oldRow, 0, oldRow.length);
    @Nullable Object[] after = table.decode(newRow, 0, newRow.length);
    boolean movesPrimaryKey = false;
    for (int i = 0; i < uniquenessScans.length; i++) {
      Index index = table.indexes().get(i);
      if (index.unique() && !Arrays.equals(uniqueKey(index, before), uniqueKey(index, after))) {
        if (findDuplicate(i, after, run) != null) {
          throw duplicate(i, after, run);
        }
        movesPrimaryKey |= i == 0;
      }
    }
    if (movesPrimaryKey) {
      run.workspace().change(table, oldRow, null);
      run.workspace().change(table, null, newRow);
    } else {
      run.workspace().change(table, oldRow, newRow);
    }
  }

  /** A row's values in an index, as key columns; null if any is null, and so equals no other. */
  static byte @Nullable [] uniqueKey(Index index, @Nullable Object[] values) {
    ByteWriter key = new ByteWriter(32);
    for (int column : index.columns()) {
      if (values[column] == null) {
        return null;
      }
      Keys.append(key, values[column]);
    }
    return key.toBytes();
  }

  static byte[] copy(RowCursor current) {
    return Arrays.copyOfRange(
        current.array(), current.offset(), current.offset() + current.length());
  }

  private byte[] encode(@Nullable Object[] values) {
    ByteWriter row = new ByteWriter(16 + 8 * values.length);
    for (Object value : values) {
      Rows.append(row, value);
      if (row.size() > Limits.ROW_BYTES) {
        throw Errors.limit("row is larger than " + (Limits.ROW_BYTES >> 20) + " MB");
      }
    }
    // No value takes four times as many bytes in a key as in a row.
    if (row.size() > Limits.KEY_BYTES / 4) {
      for (Index index : table.indexes()) {
        if (table.key(index, values).length > Limits.KEY_BYTES) {
          throw Errors.limit(
              "key of index \"%s\" is longer than %d bytes"
                  .formatted(index.name(), Limits.KEY_BYTES));
        }
      }
    }
    return row.toBytes();
  }
}
