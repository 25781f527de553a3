package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.core.SqlType;
import tidemark.sql.ResultColumn;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.join.Derivation;
import tidemark.sql.join.Goal;
import tidemark.sql.join.Pushdown;

/** A subquery as a relation. After its own columns comes a nameless one that is never null. */
final class DerivedQuery implements Derivation {
  private record Question(List<Expr> conditions, Goal goal) {}

  final Relation relation;

  private final SelectPlanner planner;
  private final Pushdown pushdown;
  private final Map<Question, Estimate> estimates = new HashMap<>();

  /** Takes a query that is bound and not yet built. */
  DerivedQuery(Compilation compilation, SelectPlanner planner, String alias) {
    this.planner = planner;
    List<ResultColumn> columns = new ArrayList<>(planner.columns());
    columns.add(new ResultColumn(Scope.PRESENCE, SqlType.BOOLEAN));
    relation = compilation.relation(columns, alias);
    for (int i = 0; i < width(); i++) {
      compilation.vetting.folding.noteColumn(relation.slot(i), planner.value(i));
      compilation.estimator.noteColumn(relation.slot(i), planner.value(i));
    }
    pushdown =
        new Pushdown(relation, column -> column < width() ? planner.filterable(column) : null);
  }

  int width() {
    return planner.columns().size();
  }

  /** A column's value in a row of the relation, or its literal if that has no type yet. */
  Expr value(int column) {
    return relation.slot(column).type() == SqlType.UNKNOWN
        ? planner.value(column)
        : relation.slot(column);
  }

  @Override
  public Estimate estimate(List<Expr> conditions, Goal goal) {
    return estimates.computeIfAbsent(
        new Question(pushdown.of(conditions), restated(goal)),
        asked -> planner.estimate(asked.conditions, asked.goal));
  }

  @Override
  public List<Expr> unheeded(List<Expr> conditions) {
    return conditions.stream().filter(each -> pushdown.of(List.of(each)).isEmpty()).toList();
  }

  private Goal restated(Goal goal) {
    List<Goal.Term> order = new ArrayList<>();
    for (Goal.Term term : goal.order()) {
      int column = ((Expr.Slot) term.value()).index() - relation.firstSlot();
      if (column >= width()) {
        return Goal.ALL;
      }
      order.add(new Goal.Term(planner.value(column), term.key()));
    }
    return new Goal(order, goal.rows(), !order.isEmpty());
  }

  /** All of its rows. */
  RowProducer build(BitSet used) {
    return build(List.of(), used, Goal.ALL);
  }

  @Override
  public RowProducer build(List<Expr> conditions, BitSet used, Goal goal) {
    BitSet columns = relation.columnsAmong(used);
    RowProducer rows =
        planner.build(pushdown.of(conditions), columns, restated(goal)).into(relation.firstSlot());
    return columns.get(width())
        ? rows.computing(List.of(Binder.TRUE), relation.firstSlot() + width())
        : rows;
  }
}
