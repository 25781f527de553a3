package tidemark.home;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import tidemark.core.Scheduler;
import tidemark.protocol.BusyIndex;

/** The indexes that sites have lately held and read, so that a new site can fetch them at once. */
final class BusyIndexes {
  private static final long MEMORY_NANOS = 3_600 * Scheduler.SECONDS;

  private record Report(BusyIndex index, long atNanos) {}

  private final Map<Integer, Report> latest = new TreeMap<>();

  /** Notes one site's, and gives those of all. */
  List<BusyIndex> exchange(List<BusyIndex> reported, IntPredicate exists, long nowNanos) {
    reported.forEach(index -> latest.put(index.id(), new Report(index, nowNanos)));
    latest
        .values()
        .removeIf(one -> nowNanos - one.atNanos > MEMORY_NANOS || !exists.test(one.index.id()));
    return latest.values().stream().map(Report::index).toList();
  }
}
