package tidemark.home;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import tidemark.core.Scheduler;

/** The indexes that sites have lately held and read, so that a new site can fetch them at once. */
final class BusyIndexes {
  private static final long MEMORY_NANOS = 3_600 * Scheduler.SECONDS;

  private final Map<Integer, Long> reportedNanos = new TreeMap<>();

  /** Notes one site's, and gives those of all. */
  List<Integer> exchange(List<Integer> reported, IntPredicate exists, long nowNanos) {
    reported.forEach(indexId -> reportedNanos.put(indexId, nowNanos));
    reportedNanos
        .entrySet()
        .removeIf(one -> nowNanos - one.getValue() > MEMORY_NANOS || !exists.test(one.getKey()));
    return List.copyOf(reportedNanos.keySet());
  }
}
