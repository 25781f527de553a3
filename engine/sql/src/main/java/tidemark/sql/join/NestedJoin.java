package tidemark.sql.join;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import tidemark.core.SqlType;
import tidemark.sql.ResultColumn;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.RowProducer;

/**
 * Joins that an outer join treats as one relation, whose columns are all the slots of its members.
 */
public record NestedJoin(JoinContext context, List<JoinOrder.Input> inputs, List<Expr> on)
    implements Derivation {
  public JoinOrder.Input asInput() {
    List<Relation> members = inputs.stream().flatMap(input -> input.members().stream()).toList();
    int first = members.stream().mapToInt(Relation::firstSlot).min().orElseThrow();
    int end = members.stream().mapToInt(Relation::cursorSlot).max().orElseThrow();
    Relation whole =
        new Relation(
            "",
            first,
            Collections.nCopies(end - first, new ResultColumn("", SqlType.UNKNOWN)),
            null);
    List<Expr> lateral =
        inputs.stream()
            .flatMap(input -> input.lateral().stream())
            .filter(column -> !whole.covers(column))
            .toList();
    return new JoinOrder.Input(whole, this, lateral);
  }

  @Override
  public Estimate estimate(List<Expr> conditions, Goal goal) {
    context.countQuery();
    return order(conditions).estimate();
  }

  @Override
  public RowProducer build(List<Expr> conditions, BitSet used, Goal goal) {
    return new JoinPlan(context, order(conditions), used, new BitSet()).joined();
  }

  private JoinOrder order(List<Expr> conditions) {
    List<Expr> where = new ArrayList<>(on);
    conditions.stream()
        .filter(each -> !each.depends(Expr.ON_TABLES | Expr.ON_CHANCE))
        .forEach(where::add);
    return JoinOrder.of(context, inputs, where, Goal.ALL);
  }
}
