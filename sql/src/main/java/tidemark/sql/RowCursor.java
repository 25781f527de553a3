package tidemark.sql;

/** Walks encoded rows. The current row's bytes are good until the next call of {@link #next}. */
public interface RowCursor extends AutoCloseable {
  boolean next();

  byte[] array();

  int offset();

  int length();

  @Override
  default void close() {}
}
