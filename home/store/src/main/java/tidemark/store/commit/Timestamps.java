package tidemark.store.commit;

import tidemark.store.rows.Environment;

/**
 * Issues timestamps that rise and follow the wall clock. While that clock is behind, as after it
 * was set back, they go on at seven eighths of real speed until it catches up: were they to stand
 * still, nothing that expires by timestamp would ever expire.
 */
final class Timestamps {
  private final Environment environment;
  private long lastTs;
  private long anchorTs;
  private long anchorNanos;

  /** It stays two above what the epoch skips, since a label may be one below a commit. */
  Timestamps(Environment environment, long lastTs, long skippedThroughTs) {
    this.environment = environment;
    this.lastTs = lastTs;
    this.anchorTs = Math.max(lastTs, skippedThroughTs + 2);
    this.anchorNanos = environment.nanos().getAsLong();
  }

  long last() {
    return lastTs;
  }

  long next() {
    lastTs = Math.max(lastTs + 1, now());
    return lastTs;
  }

  long now() {
    long nanos = environment.nanos().getAsLong();
    long wall = environment.wallMicros().getAsLong();
    long slowed = anchorTs + (nanos - anchorNanos) / 1_000 * 7 / 8;
    if (wall >= slowed) {
      anchorTs = wall;
      anchorNanos = nanos;
    }
    return Math.max(lastTs, Math.max(wall, slowed));
  }
}
