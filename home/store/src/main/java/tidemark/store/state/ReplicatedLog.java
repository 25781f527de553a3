package tidemark.store.state;

/**
 * The log that orders the home nodes. Its owner hands each entry that counts to {@code
 * Replica.apply}, and reports leaders to {@code Replica.onLeader}.
 */
public interface ReplicatedLog {
  /** What a mirror's leader may do to get its upstream's slot. */
  enum Claim {
    /** Nothing, since it may have been replaced. */
    NONE,
    IF_FREE,
    /** Take it from another home node. */
    OUTRIGHT
  }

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

  default Claim claim() {
    return Claim.OUTRIGHT;
  }

  /**
   * Runs a task on any thread, once all that has been applied would outlast a loss of power. A
   * later task may take its place.
   */
  default void onceDurable(Runnable task) {
    task.run();
  }
}
