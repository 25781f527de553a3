package tidemark.postgres.mirror;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.store.intake.RowKey;

/**
 * Why a stored table may differ from PostgreSQL's. It stays in the sites' catalog, so they keep its
 * rows and apply its log, but no name leads to it until a {@link Comparison} has put it right.
 *
 * @param addedLeaves if not null, it is right but for lacking the rows of these
 * @param suspects and for the rows of these keys
 * @param wasWrong whether it differed while it was served
 * @param failures of comparisons since
 */
record Discrepancy(
    String why,
    @Nullable Set<Long> addedLeaves,
    Set<RowKey> suspects,
    boolean wasWrong,
    int failures) {
  static Discrepancy lostTrack(String why) {
    return new Discrepancy(why, null, Set.of(), false, 0);
  }

  static Discrepancy added(Set<Long> leaves, String why) {
    return new Discrepancy(why, leaves, Set.of(), false, 0);
  }

  static Discrepancy suspected(Set<RowKey> keys, String why) {
    return new Discrepancy(why, Set.of(), keys, false, 0);
  }

  static Discrepancy wrong() {
    return new Discrepancy("it was found to differ from PostgreSQL", null, Set.of(), true, 0);
  }

  /** A comparison that is cut short forgets its suspects, so the next one must take in all. */
  Discrepancy widened() {
    return new Discrepancy(why, null, Set.of(), wasWrong, failures);
  }

  Discrepancy failed() {
    return new Discrepancy(why, null, Set.of(), wasWrong, failures + 1);
  }

  Discrepancy and(Discrepancy later) {
    Set<Long> leaves = null;
    Set<RowKey> keys = new HashSet<>(suspects);
    keys.addAll(later.suspects);
    if (addedLeaves != null && later.addedLeaves != null) {
      leaves = new HashSet<>(addedLeaves);
      leaves.addAll(later.addedLeaves);
    }
    return new Discrepancy(later.why, leaves, keys, wasWrong || later.wasWrong, failures);
  }
}
