package tidemark.store.rows;

/** Is told how a statement's work goes on. Any method may throw to stop the statement. */
public interface Watcher {
  Watcher NONE = new Watcher() {};

  /** A row has been looked for or written. */
  default void onRow() {}

  /** Some microseconds of work have been done. */
  default void onPulse() {}

  /** Thousands of rows of work have been done, perhaps without reading any, or are about to be. */
  default void onCheckpoint() {}

  /** What its sorts, groups and joins now hold. */
  default void onWorkingBytes(long bytes) {}

  /** The size that its result has reached, if that is not small. */
  default void onResultBytes(long bytes) {}
}
