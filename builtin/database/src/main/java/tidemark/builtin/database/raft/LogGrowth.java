package tidemark.builtin.database.raft;

/**
 * What has gathered since the last snapshot, and whether that calls for another.
 *
 * <p>A new snapshot deletes the last one and the log up to it. A follower that is being sent either
 * would have to start again, and under steady writes it would never finish. So the leader keeps
 * both for as long as it can afford to.
 *
 * @param logBytes the size of the entries since the snapshot
 * @param heldBytes the size of the files that only the snapshot still links to
 * @param snapshotBytes the size of the whole snapshot
 */
public record LogGrowth(long entries, long logBytes, long heldBytes, long snapshotBytes) {
  private static final long SNAPSHOT_BYTES = 128 << 20;
  private static final long SNAPSHOT_ENTRIES = 200_000;

  /** How many times longer the log may grow, in case a follower that is away comes back. */
  private static final int ABSENT_PATIENCE = 6;

  /** Ratis keeps some 100 bytes of heap for each. */
  private static final long CATCH_UP_ENTRIES = 10 * SNAPSHOT_ENTRIES;

  private static final long CATCH_UP_BYTES = 8L << 30;
  private static final int CATCH_UP_SNAPSHOTS = 8;

  /** The worst placed follower. */
  public enum Follower {
    CURRENT,
    ABSENT,
    CATCHING_UP
  }

  public boolean isSnapshotDue(Follower follower, long freeBytes) {
    return switch (follower) {
      case CURRENT -> exceeds(1);
      case ABSENT -> exceeds(ABSENT_PATIENCE);
      case CATCHING_UP ->
          exceeds(ABSENT_PATIENCE)
              && (entries > CATCH_UP_ENTRIES
                  || logBytes > Math.max(CATCH_UP_BYTES, CATCH_UP_SNAPSHOTS * snapshotBytes)
                  || logBytes + heldBytes > freeBytes);
    };
  }

  private boolean exceeds(int patience) {
    return logBytes > patience * SNAPSHOT_BYTES
        || entries > patience * SNAPSHOT_ENTRIES
        || heldBytes > patience * 2L * SNAPSHOT_BYTES;
  }
}
