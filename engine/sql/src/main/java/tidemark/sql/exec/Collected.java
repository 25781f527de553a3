package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;

/**
 * The argument of an aggregate that keeps all its input, such as {@code array_agg}. Its value is
 * one row of that input, or null if the filter discards the row.
 */
public record Collected(
    Collector collector,
    SqlType type,
    List<Expr> arguments,
    Ordering order,
    boolean distinct,
    Expr filter)
    implements Expr {

  record Input(@Nullable Object[] arguments, @Nullable Object[] sortValues) {
    long bytes() {
      return Run.Memory.sizeOf(arguments) + Run.Memory.sizeOf(sortValues);
    }
  }

  @Override
  public @Nullable Object eval(Run run) {
    return filter.holds(run)
        ? new Input(Expr.evalAll(arguments.toArray(Expr[]::new), run), order.evaluate(run))
        : null;
  }

  @Override
  public List<Expr> operands() {
    List<Expr> operands = new ArrayList<>(arguments);
    operands.addAll(order.values());
    operands.add(filter);
    return operands;
  }

  /** With {@code DISTINCT} the order covers all the arguments, so that equal rows meet. */
  @Nullable Object finish(List<Input> inputs, Run run) {
    run.beginOn(
        this, inputs.stream().mapToLong(input -> LargeValues.weigh(input.arguments[0])).sum());
    inputs.sort(run.counting((a, b) -> order.compare(a.sortValues, b.sortValues)));
    List<@Nullable Object[]> rows = new ArrayList<>(inputs.size());
    for (int i = 0; i < inputs.size(); i++) {
      if (!distinct
          || i == 0
          || order.compare(inputs.get(i - 1).sortValues, inputs.get(i).sortValues) != 0) {
        rows.add(inputs.get(i).arguments);
      }
    }
    return run.made(this, collector.finish(rows));
  }
}
