package tidemark.sql.join;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tidemark.sql.exec.Aggregate;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Grouping;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.exec.SortKey;

/** Finds each {@code min} and {@code max} of a query as the first row in the order of an index. */
public record Extremes(List<Aggregate> aggregates, List<JoinOrder> orders) {
  private static final int MAX_AGGREGATES = 8;

  /**
   * Null unless that is possible for all of the aggregates.
   *
   * @param joins plans the query's join with further conditions
   */
  public static @Nullable Extremes of(
      List<Aggregate> aggregates, BiFunction<List<Expr>, Goal, JoinOrder> joins) {
    if (aggregates.isEmpty() || aggregates.size() > MAX_AGGREGATES) {
      return null;
    }
    List<JoinOrder> orders = new ArrayList<>();
    for (Aggregate aggregate : aggregates) {
      boolean isMax = aggregate.kind() == Aggregate.Kind.MAX;
      if (!(aggregate.argument() instanceof Expr.Slot column)
          || !(isMax || aggregate.kind() == Aggregate.Kind.MIN)) {
        return null;
      }
      JoinOrder order =
          joins.apply(
              List.of(new Condition.Not(new Condition.Is(column, null))),
              new Goal(List.of(new Goal.Term(column, new SortKey(0, isMax, isMax))), 1));
      if (!order.isOrdered(order.best())) {
        return null;
      }
      orders.add(order);
    }
    return new Extremes(aggregates, orders);
  }

  public double cost() {
    return orders.stream().mapToDouble(order -> order.estimate().cost()).sum();
  }

  /** Whether to use it, and not to read every row at that cost. */
  public boolean isChosen(Decisions decisions, double wholeCost, boolean isCorrelated) {
    List<Double> costs = List.of(Math.min(cost(), wholeCost), Math.max(cost(), wholeCost));
    boolean deviates = !isCorrelated && decisions.pick(costs) > 0;
    return (cost() < wholeCost) != deviates;
  }

  /** One row, with the aggregates in their slots. */
  public RowProducer build(JoinContext context) {
    List<RowProducer> each = new ArrayList<>();
    for (Aggregate aggregate : aggregates) {
      BitSet read = Expr.slotsOf(List.of(aggregate.argument()));
      JoinPlan join = new JoinPlan(context, orders.get(each.size()), read, new BitSet());
      RowProducer rows = join.isOrdered() ? join.joined().first() : join.joined();
      each.add(Grouping.whole(rows, List.of(aggregate)));
    }
    return each.stream().reduce(RowProducer::join).orElseThrow();
  }
}
