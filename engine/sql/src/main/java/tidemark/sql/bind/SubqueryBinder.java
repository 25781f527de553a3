package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import tidemark.core.SqlType;
import tidemark.sql.Comparison;
import tidemark.sql.Errors;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Remembered;
import tidemark.sql.exec.RowIn;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.exec.SavedSlots;
import tidemark.sql.exec.Scalar;
import tidemark.sql.exec.Selection;
import tidemark.sql.join.Derivation;
import tidemark.sql.join.Goal;
import tidemark.sql.join.JoinOrder;
import tidemark.sql.syntax.Node;
import tidemark.sql.syntax.Node.Subquery.Use;

/** Binds and plans a subquery within an expression. */
record SubqueryBinder(Compilation compilation, Scope scope, Binder binder) {
  private static final double LEAST_READ = 0.05;

  Expr rowIn(Node.RowIn node) {
    int chances = compilation.chances;
    int openRelations = compilation.openRelations;
    Scope inner = new Scope(scope);
    DerivedQuery query =
        new DerivedQuery(
            compilation, new SelectPlanner(compilation, inner, node.select()).bind(List.of()), "");
    compilation.openRelations = openRelations;
    if (query.width() != node.fields().size()) {
      throw Errors.syntax("subquery has too many or too few columns");
    }
    List<Expr> fields = new ArrayList<>();
    List<Expr> values = new ArrayList<>();
    for (Node field : node.fields()) {
      List<Expr> sides =
          binder
              .compare(Comparison.EQUAL, binder.bind(field), query.value(fields.size()))
              .operands();
      if (sides.getFirst().type().standsForMany()) {
        throw Errors.unsupported(
            "a row with a field of type " + sides.getFirst().type().sqlName() + " in IN");
      }
      fields.add(sides.getFirst());
      values.add(sides.getLast());
    }
    int first = compilation.newSlots(values.size());
    RowProducer rows = query.build(Expr.slotsOf(values)).computing(values, first);
    SavedSlots columns = new SavedSlots(IntStream.range(first, first + values.size()).toArray());
    Expr gathered = compilation.hoist(new RowIn.Gathered(rows, columns, inner.outerReferences()));
    if (inner.outerReferences().isEmpty() && compilation.chances == chances) {
      compilation.subqueries.noteRows(gathered, query, values);
    }
    return new RowIn(fields, gathered);
  }

  Expr subquery(Node.Subquery node) {
    int openRelations = compilation.openRelations;
    int chances = compilation.chances;
    Scope inner = new Scope(scope);
    SelectPlanner planner = new SelectPlanner(compilation, inner, node.select()).bind(List.of());
    Goal goal = node.use() == Use.EXISTS ? Goal.ONE_ROW : Goal.ALL;
    // The first row may come late, or never.
    Derivation.Estimate all = planner.estimate(List.of(), Goal.ALL);
    Derivation.Estimate estimate =
        goal.equals(Goal.ALL)
            ? all
            : new Derivation.Estimate(
                Math.max(all.cost() * LEAST_READ, planner.estimate(List.of(), goal).cost()), 1);
    boolean isCostly =
        !inner.outerReferences().isEmpty() && estimate.cost() >= JoinOrder.COST_OF_SCAN;
    Selection selection =
        node.use() == Use.EXISTS ? planner.build(List.of(), new BitSet(), goal) : planner.build();
    compilation.openRelations = openRelations;
    SqlType type = SqlType.BOOLEAN;
    if (node.use() == Use.EXISTS) {
      selection = selection.forExistence();
    } else {
      if (selection.columns().size() > 1) {
        throw Errors.syntax("subquery must return only one column");
      }
      SqlType column = selection.columns().getFirst().type();
      type = node.use() == Use.SCALAR ? column : column.array();
    }
    compilation.subqueries.note(selection, planner, estimate);
    Expr subquery =
        new Scalar.Subquery(selection, node.use(), type, inner.outerReferences(), isCostly);
    boolean repeats = subquery.depends(Expr.ON_ROW) && compilation.chances == chances;
    return repeats && node.use() != Use.ROWS
        ? new Remembered(compilation.newSlots(1), subquery)
        : subquery;
  }
}
