package tidemark.sql.exec;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * {@code IN} with a costly subquery, where null counts as false. It looks for each value or row by
 * itself, until that has cost as much as making the whole set would.
 *
 * @param whole its operands are the values that are looked for, and then the set
 * @param probe whether the subquery has a row with the values in the slots from {@code slot} on
 * @param slot those are followed by one that keeps count of the cost
 */
public record Membership(Expr whole, Predicate<Run> probe, int slot, long costOfSet)
    implements Condition {
  private static final int COST_OF_PROBE = 4;

  public Membership of(Expr other) {
    return new Membership(other, probe, slot, costOfSet);
  }

  @Override
  public @Nullable Object eval(Run run) {
    List<Expr> operands = whole.operands();
    int width = operands.size() - 1;
    long[] spent = run.state(slot + width, long[].class, () -> new long[1]);
    if (spent[0] >= costOfSet) {
      return whole.holds(run);
    }
    for (int i = 0; i < width; i++) {
      run.slots[slot + i] = operands.get(i).eval(run);
      if (run.slots[slot + i] == null) {
        return false;
      }
    }
    long before = run.rowsVisited();
    boolean isFound = probe.test(run);
    spent[0] += COST_OF_PROBE + run.rowsVisited() - before;
    return isFound;
  }

  @Override
  public List<Expr> operands() {
    return whole.operands();
  }
}
