package tidemark.postgres.mirror;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Why a stored table may differ from PostgreSQL's. It stays in the sites' catalog, so they keep its
 * rows and apply its log, but no name leads to it until a {@link Comparison} has put it right.
 *
 * @param addedLeaves if not null, it is right but for lacking the rows of these
 * @param wasWrong whether it differed while it was served
 * @param failures of comparisons since
 */
record Doubt(String why, @Nullable Set<Long> addedLeaves, boolean wasWrong, int failures) {
  static Doubt lostTrack(String why) {
    return new Doubt(why, null, false, 0);
  }

  static Doubt added(Set<Long> leaves, String why) {
    return new Doubt(why, leaves, false, 0);
  }

  static Doubt wrong() {
    return new Doubt("it was found to differ from PostgreSQL", null, true, 0);
  }

  /** A comparison that is cut short forgets its suspects, so the next one must take in all. */
  Doubt widened() {
    return new Doubt(why, null, wasWrong, failures);
  }

  Doubt failed() {
    return new Doubt(why, null, wasWrong, failures + 1);
  }

  Doubt and(Doubt later) {
    Set<Long> leaves = null;
    if (addedLeaves != null && later.addedLeaves != null) {
      leaves = new HashSet<>(addedLeaves);
      leaves.addAll(later.addedLeaves);
    }
    return new Doubt(later.why, leaves, wasWrong || later.wasWrong, failures);
  }
}
