package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.ResultColumn;
import tidemark.sql.exec.Applied;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.exec.SideBySide;
import tidemark.sql.join.Derivation;
import tidemark.sql.join.JoinOrder;
import tidemark.sql.plan.Refusal;
import tidemark.sql.syntax.Command;
import tidemark.sql.system.SystemTables;

/** Binds the relations whose rows are written out or come from a function. */
record ComputedTables(Compilation compilation, Scope scope) {
  private static final double ROWS_OF_FUNCTION = 100;

  JoinOrder.Input values(Command.ValueList list) {
    Binder binder = new Binder(compilation, scope, "VALUES");
    List<List<Expr>> rows = list.rows().stream().map(binder::bindAll).toList();
    int width = rows.getFirst().size();
    Errors.checkListLength(width);
    if (rows.stream().anyMatch(row -> row.size() != width)) {
      throw Errors.syntax("VALUES lists must all be the same length");
    }
    List<ResultColumn> columns = new ArrayList<>();
    for (int i = 0; i < width; i++) {
      int column = i;
      List<Expr> values = rows.stream().map(row -> row.get(column)).toList();
      SqlType type = Coercion.resultType(values, "VALUES");
      columns.add(
          new ResultColumn(
              "column" + (i + 1), type, new ResultModifiers(scope).shared(values, type)));
    }
    Relation relation = compilation.relation(columns, "");
    List<RowProducer> sources = new ArrayList<>();
    for (List<Expr> row : rows) {
      List<Expr> typed =
          IntStream.range(0, width)
              .mapToObj(i -> compilation.coercion.implicit(row.get(i), columns.get(i).type()))
              .toList();
      for (int i = 0; i < width && rows.size() == 1; i++) {
        compilation.vetting.folding.noteColumn(relation.slot(i), typed.get(i));
        if (compilation.vetting.folding.mayChangeModifier(typed.get(i), scope)) {
          throw Refusal.because("sites cannot tell the type of a column of its VALUES");
        }
      }
      sources.add(RowProducer.UNIT.computing(typed, relation.firstSlot()));
    }
    return new JoinOrder.Input(
        relation, Derivation.of(RowProducer.concatenated(sources), rows.size()), List.of());
  }

  JoinOrder.Input systemTable(Command.NamedTable table, String alias) {
    Applied rows = new Applied(SystemTables.rowsOf(table.schema(), table.name()), List.of());
    Relation relation = compilation.relation(rows.builtin().columns(), alias);
    RowProducer source =
        RowProducer.elements(rows, relation.firstSlot(), relation.columns().size());
    return new JoinOrder.Input(relation, Derivation.of(source, ROWS_OF_FUNCTION), List.of());
  }

  JoinOrder.Input function(Command.TableFunction function, String alias) {
    return function(
        function, new Binder(compilation, scope, "FROM").bindAll(function.arguments()), alias);
  }

  /** With its arguments bound already. */
  JoinOrder.Input function(Command.TableFunction function, List<Expr> given, String alias) {
    List<ResultColumn> columns = new ArrayList<>();
    String name = alias.isEmpty() ? function.name() : alias;
    IntFunction<RowProducer> rows;
    if (function.name().equals("generate_series")
        && given.stream()
            .allMatch(each -> each.type().isInteger() || each.type() == SqlType.UNKNOWN)) {
      List<Expr> bounds = series(given);
      columns.add(new ResultColumn(name, bounds.getFirst().type()));
      rows = slot -> RowProducer.series(bounds, slot);
    } else if (function.name().equals("unnest")
        && given.size() > 1
        && given.stream().allMatch(each -> each.type().isArray() && !each.type().standsForMany())) {
      given.forEach(array -> columns.add(new ResultColumn("unnest", array.type().element())));
      rows = slot -> RowProducer.elements(new SideBySide(given), slot, given.size());
    } else if (compilation.givesRows(function.name())) {
      Applied call = new LibraryCalls(compilation).call(function.name(), given);
      compilation.vetting.vet(call, scope);
      call.builtin()
          .columns()
          .forEach(column -> columns.add(column.name().isEmpty() ? column.named(name) : column));
      rows = slot -> RowProducer.elements(call, slot, call.builtin().columns().size());
    } else {
      throw Errors.unsupported("function " + function.name() + " in FROM");
    }
    if (function.ordinality()) {
      columns.add(new ResultColumn("ordinality", SqlType.BIGINT));
    } else if (columns.size() == 1) {
      columns.add(Scope.SCALAR_MARK);
    }
    Relation relation = compilation.relation(columns, alias);
    RowProducer source = rows.apply(relation.firstSlot());
    if (function.ordinality()) {
      source = source.numbered(relation.cursorSlot() - 1);
    }
    List<Expr> lateral =
        Expr.slotsOf(given).stream()
            .<Expr>mapToObj(slot -> new Expr.Slot(slot, SqlType.UNKNOWN))
            .toList();
    return new JoinOrder.Input(relation, Derivation.of(source, ROWS_OF_FUNCTION), lateral);
  }

  private List<Expr> series(List<Expr> given) {
    if (given.size() > 1
        && given.stream()
            .map(Expr::type)
            .allMatch(Set.of(SqlType.UNKNOWN, SqlType.SMALLINT)::contains)) {
      throw new SqlException("42725", "function generate_series is not unique for these types");
    }
    return new Functions(compilation, "generate_series", given).series();
  }
}
