package tidemark.builtin.database.commit;

import java.util.function.LongSupplier;
import tidemark.origin.TimestampRanges;

/**
 * Issues timestamps that rise and follow the wall clock, within one of the {@link TimestampRanges}.
 * While that clock is behind, as after it was set back, they go on at seven eighths of real speed
 * until it catches up: were they to stand still, nothing that expires by timestamp would ever
 * expire.
 */
final class Timestamps {
  private final LongSupplier wallMicros;
  private final LongSupplier elapsedNanos;
  private long lastTs;
  private long anchorTs;
  private long anchorNanos;

  /** It stays two above what the epoch skips, since a label may be one below a commit. */
  Timestamps(
      LongSupplier wallMicros, LongSupplier elapsedNanos, long lastTs, long skippedThroughTs) {
    this.wallMicros = wallMicros;
    this.elapsedNanos = elapsedNanos;
    this.lastTs = lastTs;
    this.anchorTs = Math.max(lastTs, skippedThroughTs + 2);
    this.anchorNanos = elapsedNanos.getAsLong();
  }

  long last() {
    return lastTs;
  }

  long next() {
    lastTs = Math.max(lastTs + 1, now());
    return lastTs;
  }

  long now() {
    long nanos = elapsedNanos.getAsLong();
    long wall = TimestampRanges.at(wallMicros.getAsLong(), lastTs);
    long slowed = anchorTs + (nanos - anchorNanos) / 1_000 * 7 / 8;
    if (wall >= slowed) {
      anchorTs = wall;
      anchorNanos = nanos;
    }
    return Math.max(lastTs, Math.max(wall, slowed));
  }
}
