package tidemark.feed;

import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import tidemark.core.Scheduler;

/**
 * How many bytes a second of log one site is sent, and which tables give way to keep to that. There
 * is no limit until its link has failed to carry the log. A limit is lifted after a while, since
 * only trying shows whether the link has grown, and it holds for longer each time that it returns.
 */
final class LogBudget {
  private static final long FIRST_HOLD_NANOS = 20 * Scheduler.SECONDS;
  private static final long LONGEST_HOLD_NANOS = 320 * Scheduler.SECONDS;

  /** A table must fit with this much to spare to get detail back, or it would go to and fro. */
  private static final double RETURN_MARGIN = 1.25;

  private final int leastBytesPerSecond;
  private double bytesPerSecond = Double.POSITIVE_INFINITY;
  private long holdNanos;
  private long heldUntilNanos;
  private Map<Integer, Detail> reduced = Map.of();

  LogBudget(int leastBytesPerSecond) {
    this.leastBytesPerSecond = leastBytesPerSecond;
  }

  boolean isLimited() {
    return Double.isFinite(bytesPerSecond);
  }

  /** Whether it has a limit, or had one so lately that the link is likely to need it again. */
  boolean wasLimited(long nowNanos) {
    return holdNanos > 0 && nowNanos - heldUntilNanos < holdNanos;
  }

  /** The tables that do not get their rows. */
  Map<Integer, Detail> reduced() {
    return reduced;
  }

  /** The link does not carry what is sent now. */
  void halve(Map<Integer, Map<Detail, Double>> weights, long nowNanos) {
    double sent = weights.keySet().stream().mapToDouble(id -> rate(weights, id, reduced)).sum();
    if (sent / 2 < leastBytesPerSecond) {
      return;
    }
    if (!isLimited()) {
      holdNanos =
          wasLimited(nowNanos) ? Math.min(2 * holdNanos, LONGEST_HOLD_NANOS) : FIRST_HOLD_NANOS;
    }
    bytesPerSecond = Math.min(bytesPerSecond, sent / 2);
    heldUntilNanos = nowNanos + holdNanos;
  }

  /**
   * Takes detail from the heaviest table, again and again, until the rest fits. A table within an
   * even share of the budget never gives way.
   */
  void review(Map<Integer, Map<Detail, Double>> weights, long nowNanos) {
    if (nowNanos >= heldUntilNanos) {
      bytesPerSecond = Double.POSITIVE_INFINITY;
    }
    Map<Integer, Detail> next = new TreeMap<>();
    double total = weights.keySet().stream().mapToDouble(id -> cost(weights, id, next)).sum();
    double evenShare = bytesPerSecond / Math.max(1, weights.size());
    while (total > bytesPerSecond) {
      Integer heaviest =
          weights.keySet().stream()
              .filter(id -> detail(next, id).less() != null && cost(weights, id, next) > evenShare)
              .max(Comparator.comparingDouble(id -> cost(weights, id, next)))
              .orElse(null);
      if (heaviest == null) {
        break;
      }
      total -= cost(weights, heaviest, next);
      next.put(heaviest, Objects.requireNonNull(detail(next, heaviest).less()));
      total += cost(weights, heaviest, next);
    }
    reduced = next;
  }

  private double cost(
      Map<Integer, Map<Detail, Double>> weights, int id, Map<Integer, Detail> plan) {
    boolean regains = detail(plan, id).compareTo(detail(reduced, id)) < 0;
    return rate(weights, id, plan) * (regains ? RETURN_MARGIN : 1);
  }

  private static double rate(
      Map<Integer, Map<Detail, Double>> weights, int id, Map<Integer, Detail> plan) {
    return weights.getOrDefault(id, Map.of()).getOrDefault(detail(plan, id), 0.0);
  }

  private static Detail detail(Map<Integer, Detail> plan, int id) {
    return plan.getOrDefault(id, Detail.ROWS);
  }
}
