package tidemark.sql.join;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Comparison;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Scalar;

/**
 * A condition that a call's values can turn off.
 *
 * @param isLeftOut depends on the call alone
 * @param conjuncts what the condition asks of a row unless that holds
 */
record OptionalFilter(Expr isLeftOut, List<Expr> conjuncts) {
  /** Null for any other condition. */
  static @Nullable OptionalFilter of(Expr condition) {
    if (condition instanceof Condition.Compare(Comparison is, Expr left, Scalar.Coalesce either)
        && either.operands().size() == 2
        && isOfCall(either.operands().getFirst())) {
      Expr given = either.operands().getFirst();
      return new OptionalFilter(
          new Condition.Is(given, null), List.of(new Condition.Compare(is, left, given)));
    }
    List<List<Expr>> alternatives = Restatement.alternatives(condition);
    List<List<Expr>> ofRow =
        alternatives.stream()
            .filter(all -> !all.stream().allMatch(OptionalFilter::isOfCall))
            .toList();
    if (ofRow.size() != 1) {
      return null;
    }
    List<Expr> gates =
        alternatives.stream()
            .filter(all -> !ofRow.contains(all))
            .<Expr>map(all -> new Condition.Junction(true, all))
            .toList();
    return new OptionalFilter(new Condition.Junction(false, gates), ofRow.getFirst());
  }

  private static boolean isOfCall(Expr value) {
    return !value.depends(Expr.ON_ROW | Expr.ON_TABLES | Expr.ON_CHANCE);
  }
}
