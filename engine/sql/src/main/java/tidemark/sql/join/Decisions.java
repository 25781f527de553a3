package tidemark.sql.join;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The choices that the planner makes for one statement by guessing. Planning it again with one of
 * them made otherwise gives a rival for a {@code Race}.
 */
public final class Decisions {
  /**
   * One decision that is not made the way that seems best.
   *
   * @param regret how much more that is guessed to cost
   */
  public record Deviation(int decision, int option, double regret) {}

  private final List<Deviation> possible = new ArrayList<>();
  private int count;

  /** Null for the plan that seems best. */
  public @Nullable Deviation deviation;

  /** Picks among options with these costs, the cheapest first. */
  int pick(List<Double> costs) {
    int decision = count++;
    for (int option = 1; option < costs.size(); option++) {
      possible.add(new Deviation(decision, option, costs.get(option) - costs.getFirst()));
    }
    return deviation != null && deviation.decision == decision ? deviation.option : 0;
  }

  public List<Deviation> likeliest(int most) {
    return possible.stream()
        .sorted(Comparator.comparingDouble(Deviation::regret))
        .limit(most)
        .toList();
  }
}
