package tidemark.builtin.database.commit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.database.txn.PartRun;
import tidemark.builtin.database.txn.Request;
import tidemark.core.Allowance;
import tidemark.core.Scheduler;
import tidemark.origin.WriteOutcome;
import tidemark.origin.WriteOutcome.StepResult;

/**
 * Bounds the large results of writes, so that they hold up nobody else's. Only so many bytes a
 * second are made, and fewer still go into the log. The leader keeps the others for a repeat to
 * find. After a change of leader such a repeat gets 08007.
 */
final class LargeResults {
  private static final long SMALL_BYTES = 1 << 10;
  private static final double MADE_BYTES_PER_SECOND = 64 << 20;
  private static final double LOGGED_BYTES_PER_SECOND = 4 << 20;
  private static final long MAX_LOGGED_BYTES = 4 << 20;
  private static final long MAX_KEPT_BYTES = 96 << 20;
  private static final long KEPT_NANOS = 15 * Scheduler.SECONDS;

  private record Kept(WriteOutcome outcome, long bytes, long sinceNanos) {}

  private final LongSupplier nanos;
  private final Allowance made = new Allowance();
  private final Allowance logged = new Allowance();
  private final LinkedHashMap<Request.Id, Kept> kept = new LinkedHashMap<>();
  private long keptBytes;

  LargeResults(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Whether a job may go on to give these results. */
  boolean admit(List<StepResult> results) {
    return sizeOf(results) <= PartRun.SMALL_RESULT_BYTES
        || tryTake(made, MADE_BYTES_PER_SECOND, sizeOf(results));
  }

  /** Whether the log is to hold the whole outcome, and not only the fact that there was one. */
  boolean goesInLog(WriteOutcome outcome) {
    long bytes = sizeOf(outcome.results());
    return bytes <= SMALL_BYTES
        || (bytes <= MAX_LOGGED_BYTES && tryTake(logged, LOGGED_BYTES_PER_SECOND, bytes));
  }

  /** For an outcome that is durable, but not in the log. */
  void keep(Request.Id id, WriteOutcome outcome) {
    long bytes = sizeOf(outcome.results());
    kept.put(id, new Kept(outcome, bytes, nanos.getAsLong()));
    keptBytes += bytes;
    expire();
  }

  @Nullable WriteOutcome find(Request.Id id) {
    Kept found = kept.get(id);
    return found == null ? null : found.outcome;
  }

  void expire() {
    long oldestNanos = nanos.getAsLong() - KEPT_NANOS;
    while (!kept.isEmpty()
        && (keptBytes > MAX_KEPT_BYTES || kept.firstEntry().getValue().sinceNanos < oldestNanos)) {
      keptBytes -= kept.pollFirstEntry().getValue().bytes;
    }
  }

  private boolean tryTake(Allowance allowance, double perSecond, long bytes) {
    boolean isOpen = allowance.isOpen(perSecond, nanos.getAsLong());
    allowance.take(isOpen ? (double) bytes : 0);
    return isOpen;
  }

  private static long sizeOf(List<StepResult> results) {
    long bytes = 0;
    for (StepResult result : results) {
      bytes += result.rows().bytes().length + 32L * result.columns().size() + 4;
    }
    return bytes;
  }
}
