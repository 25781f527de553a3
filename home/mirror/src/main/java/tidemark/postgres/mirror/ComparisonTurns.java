package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import tidemark.postgres.connect.Link;

/**
 * Gives the long steps of comparisons their turns. The table with the most reads for each step that
 * it has left goes first, which leaves the fewest reads to PostgreSQL (Smith's rule). Any thread
 * may use it.
 *
 * <p>While a table is in doubt its reads are passed through, so PostgreSQL's statistics show them.
 */
final class ComparisonTurns {
  /** Most updates and deletions make one scan for their row. */
  private static final String READS =
      """
      SELECT relid, seq_scan + coalesce(idx_scan, 0) - n_tup_upd - n_tup_del
      FROM pg_stat_all_tables WHERE relid = ANY (?::oid[])
      """;

  /**
   * @param leaves those whose reads wait for it
   */
  record LongStep(List<Long> leaves, int stepsLeft, Runnable work) {}

  private final Executor workers;
  private final int lanes;

  // Guarded by this.
  private final List<LongStep> waiting = new ArrayList<>();
  private Map<Long, Long> readsSoFar = Map.of();
  private Map<Long, Long> recentReads = Map.of();
  private int running;

  ComparisonTurns(Executor workers, int lanes) {
    this.workers = workers;
    this.lanes = lanes;
  }

  synchronized void add(LongStep step) {
    waiting.add(step);
    maybeStart();
  }

  private synchronized void maybeStart() {
    if (running < lanes && !waiting.isEmpty()) {
      LongStep best = Collections.max(waiting, Comparator.comparingDouble(this::worth));
      waiting.remove(best);
      running++;
      workers.execute(() -> run(best));
    }
  }

  private synchronized double worth(LongStep step) {
    long reads = step.leaves.stream().mapToLong(leaf -> recentReads.getOrDefault(leaf, 0L)).sum();
    return (1.0 + reads) / (1 + step.stepsLeft);
  }

  private void run(LongStep step) {
    try {
      step.work.run();
    } finally {
      synchronized (this) {
        running--;
        maybeStart();
      }
    }
  }

  /** Whether the steps of several tables wait. */
  synchronized boolean isContested() {
    return waiting.stream().map(LongStep::leaves).distinct().count() > 1;
  }

  /** To be called about once a second, while they do. */
  void countReads(Link link) throws SQLException {
    Map<Long, Long> counts = new HashMap<>();
    link.list(READS, row -> Map.entry(row.getLong(1), row.getLong(2)), (Object) waitingLeaves())
        .forEach(count -> counts.put(count.getKey(), count.getValue()));
    onReads(counts);
  }

  private synchronized long[] waitingLeaves() {
    return waiting.stream()
        .flatMap(step -> step.leaves.stream())
        .mapToLong(Long::longValue)
        .distinct()
        .toArray();
  }

  /** PostgreSQL's processes report at most once a second, so earlier counts fade slowly. */
  synchronized void onReads(Map<Long, Long> counts) {
    Map<Long, Long> recent = new HashMap<>();
    counts.forEach(
        (leaf, count) ->
            recent.put(
                leaf,
                recentReads.getOrDefault(leaf, 0L) * 3 / 4
                    + Math.max(0, count - readsSoFar.getOrDefault(leaf, count))));
    readsSoFar = counts;
    recentReads = recent;
  }
}
