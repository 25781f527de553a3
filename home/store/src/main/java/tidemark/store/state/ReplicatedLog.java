package tidemark.store.state;

/**
 * The log that orders the replicas. Its owner hands each entry that is durable on a majority to
 * {@code Replica.apply}, and reports leaders to {@code Replica.onLeader}.
 */
public interface ReplicatedLog {
  /**
   * Proposes an entry without blocking. It may be lost or overtaken, but not repeated.
   *
   * @param onDoubt is called, on any thread, if the entry may not arrive
   */
  void append(byte[] entry, Runnable onDoubt);

  /** Above which the other replicas' restores have asked a new history to start. */
  default long restoredAboveTs() {
    return 0;
  }

  /** Whether every other replica has many entries yet to apply, so that bulk work should wait. */
  default boolean isBacklogged() {
    return false;
  }
}
