package tidemark.store.rows;

/** Walks keys and values in order. The arrays that it gives never change. */
public interface Cursor extends AutoCloseable {
  boolean next();

  byte[] key();

  byte[] value();

  /** Starts an ascending walk of another range, if that is cheaper than a new cursor. */
  default boolean restart(byte[] low, byte[] high) {
    return false;
  }

  /** Has the task run before any step that will take long. The task may throw to stop the walk. */
  default void beforeSlowStep(Runnable task) {}

  @Override
  default void close() {}
}
