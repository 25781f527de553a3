package tidemark.sql.write;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.bind.Binder;
import tidemark.sql.bind.Compilation;
import tidemark.sql.bind.Scope;
import tidemark.sql.bind.SelectPlanner;
import tidemark.sql.catalog.Column;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.exec.Selection;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Node;

/** Binds what an {@code INSERT} gives, and fills in the defaults of the other columns. */
final class InsertedValues {
  /** Each row has a place for every column, however few it gives. */
  private static final long MAX_VALUES = 16L * Limits.STATEMENT_TOKENS;

  private final Compilation compilation;
  private final Command.Insert insert;
  private final List<Column> columns;
  private final List<Integer> positions = new ArrayList<>();
  private final Map<Integer, Expr> defaults = new HashMap<>();

  InsertedValues(Compilation compilation, TargetTable target, Command.Insert insert) {
    this.compilation = compilation;
    this.insert = insert;
    columns = target.table.columns();
    for (String name : insert.columns()) {
      if (positions.contains(target.position(name))) {
        throw Errors.repeatedColumn(name);
      }
      positions.add(target.position(name));
    }
    if (positions.isEmpty()) {
      target.table.visiblePositions().forEach(positions::add);
    }
  }

  void bindRows(List<List<Node>> given, List<Expr[]> rows) {
    if ((long) given.size() * columns.size() > MAX_VALUES) {
      throw Errors.limit("INSERT has more than " + MAX_VALUES + " values, defaults included");
    }
    Binder binder = new Binder(compilation, Scope.of(), "VALUES");
    for (List<Node> row : given) {
      if (row.size() != given.getFirst().size()) {
        throw Errors.syntax("VALUES lists must all be the same length");
      }
      List<@Nullable Expr> values = new ArrayList<>(row.size());
      row.forEach(node -> values.add(node instanceof Node.Default ? null : binder.bind(node)));
      rows.add(wholeRow(values));
    }
  }

  /** Adds the one row of expressions that each row of the returned source gives values to. */
  RowProducer bindQuery(Command.Select query, List<Expr[]> rows) {
    List<SqlType> expected = positions.stream().map(i -> columns.get(i).type()).toList();
    Selection selection = new SelectPlanner(compilation, new Scope(null), query).plan(expected);
    Relation relation = compilation.relation(selection.columns(), "");
    List<@Nullable Expr> values = new ArrayList<>();
    IntStream.range(0, relation.columns().size()).forEach(i -> values.add(relation.slot(i)));
    rows.add(wholeRow(values));
    return selection.into(relation.firstSlot());
  }

  /** Null stands for {@code DEFAULT}. */
  private Expr[] wholeRow(List<@Nullable Expr> given) {
    if (given.size() > positions.size()) {
      throw Errors.syntax("INSERT has more expressions than target columns");
    }
    if (given.size() < insert.columns().size()) {
      throw Errors.syntax("INSERT has more target columns than expressions");
    }
    Expr[] row = new Expr[columns.size()];
    for (int i = 0; i < given.size(); i++) {
      Expr value = given.get(i);
      Column column = columns.get(positions.get(i));
      if (value != null) {
        row[positions.get(i)] = compilation.coercion.assigned(value, column);
        if (column.generation() == Column.Generation.ALWAYS && !insert.overriding()) {
          throw Errors.of(
              "428C9", "cannot insert a non-DEFAULT value into column \"%s\"", column.name());
        }
      }
    }
    for (int i = 0; i < row.length; i++) {
      if (row[i] == null) {
        row[i] =
            defaults.computeIfAbsent(
                i, at -> TargetTable.bindDefault(compilation, columns.get(at)));
      }
    }
    return row;
  }
}
