package tidemark.postgres.mirror;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A comparison of every mirrored table with PostgreSQL's, for which somebody waits. */
public final class Verification {
  /**
   * How one table stood.
   *
   * @param wrongRows they have been put right
   * @param obstacle why it could not be compared to the end, or null
   */
  public record Finding(String table, long rows, long wrongRows, @Nullable String obstacle) {}

  private final BlockingQueue<Finding> findings = new LinkedBlockingQueue<>();
  private final BooleanSupplier isCutShort;
  private volatile boolean isEnded;

  Verification(BooleanSupplier isCutShort) {
    this.isCutShort = isCutShort;
  }

  void add(Finding finding) {
    findings.add(finding);
  }

  void end() {
    isEnded = true;
  }

  public boolean hasMore() {
    return !isEnded || !findings.isEmpty();
  }

  /** Null if no table is finished in time. */
  public @Nullable Finding poll(Duration patience) throws IOException, InterruptedException {
    Finding finding = findings.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
    if (finding == null && !isEnded && isCutShort.getAsBoolean()) {
      throw new IOException("this node has stopped following PostgreSQL");
    }
    return finding;
  }
}
