package tidemark.sql.exec;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code IN} with a costly subquery, where null counts as false. It looks for each value by itself,
 * until that has cost as much as making the whole set would.
 *
 * @param probe the subquery's rows that have the value in {@code slot}
 * @param slot is followed by one that keeps count of the cost
 */
public record Membership(Expr operand, Expr set, Selection probe, int slot, long costOfSet)
    implements Condition {
  private static final int COST_OF_PROBE = 4;

  public Membership of(Expr other) {
    return new Membership(other, set, probe, slot, costOfSet);
  }

  @Override
  public @Nullable Object eval(Run run) {
    Object value = operand.eval(run);
    long[] spent = run.state(slot + 1, long[].class, () -> new long[1]);
    if (value == null) {
      return false;
    }
    if (spent[0] >= costOfSet) {
      return set.eval(run) instanceof ValueSet values && values.search(value) >= 0;
    }
    long before = run.rowsVisited();
    run.slots[slot] = value;
    boolean isFound = !probe.forEach(run, _ -> false);
    spent[0] += COST_OF_PROBE + run.rowsVisited() - before;
    return isFound;
  }

  @Override
  public List<Expr> operands() {
    return List.of(operand, set);
  }
}
