package tidemark.sql.join;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import tidemark.sql.exec.Expr;
import tidemark.sql.join.Joiner.Step;

/** Spares a chosen join order the work that turns out to be needless. */
final class Trimming {
  private Trimming() {}

  /**
   * The steps to take, with every condition in its place.
   *
   * @param last the conditions that wait for the whole join
   * @param outputs the slots that the rest of the statement reads
   */
  static List<Step> of(
      List<Step> chosen, List<Expr> last, BitSet outputs, SubqueryCosts subqueries) {
    BitSet read = Expr.slotsOf(last);
    read.or(outputs);
    List<Step> steps = withoutIdleJoins(chosen, read);
    for (int i = 0; i < steps.size(); i++) {
      postponeSubqueries(steps, i, subqueries);
    }
    testAfter(steps, steps.size() - 1, last);
    return steps;
  }

  /** A left join by a whole key adds no row and drops none, so it matters only if it is read. */
  private static List<Step> withoutIdleJoins(List<Step> steps, BitSet read) {
    List<Step> needed = new ArrayList<>();
    for (Step step : steps.reversed()) {
      Joiner.Link link = step.link();
      boolean isIdle =
          step.input().leftOn() != null
              && link.isUnique()
              && link.afterNulls().isEmpty()
              && !read.intersects(step.input().relation().slots())
              && link.conditions().stream().noneMatch(each -> each.depends(Expr.ON_CHANCE));
      if (!isIdle) {
        needed.addFirst(step);
        Stream.of(link.conditions(), link.afterNulls(), step.input().lateral())
            .forEach(used -> read.or(Expr.slotsOf(used)));
      }
    }
    return needed;
  }

  /** A subquery that runs for each row is tested where the join has the fewest. */
  private static void postponeSubqueries(List<Step> steps, int from, SubqueryCosts subqueries) {
    Step step = steps.get(from);
    int to = from;
    for (int i = from + 1; i < steps.size(); i++) {
      to = steps.get(i).rowsOut() < steps.get(to).rowsOut() / 2 ? i : to;
    }
    if (to > from && step.input().leftOn() == null && step.way() != null) {
      List<Expr> conditions = step.link().conditions();
      List<Expr> moved =
          conditions.stream()
              .filter(each -> subqueries.costPerRow(each) > 0 && !each.depends(Expr.ON_CHANCE))
              .toList();
      List<Expr> kept = conditions.stream().filter(each -> !moved.contains(each)).toList();
      if (step.way().restrictions().stream().allMatch(each -> kept.contains(each.condition()))) {
        steps.set(from, step.testing(kept, step.link().afterNulls()));
        testAfter(steps, to, moved);
      }
    }
  }

  private static void testAfter(List<Step> steps, int position, List<Expr> conditions) {
    Step step = steps.get(position);
    List<Expr> all = Stream.concat(step.link().afterNulls().stream(), conditions.stream()).toList();
    steps.set(position, step.testing(step.link().conditions(), all));
  }
}
