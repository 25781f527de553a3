package tidemark.store;

/** Walks keys and values in order. The arrays that it gives never change. */
public interface Cursor extends AutoCloseable {
  boolean next();

  byte[] key();

  byte[] value();

  @Override
  default void close() {}
}
