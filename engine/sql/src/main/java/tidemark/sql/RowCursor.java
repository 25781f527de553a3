package tidemark.sql;

import org.jspecify.annotations.Nullable;

/** Walks encoded rows. The current row's bytes are good until the next call of {@link #next}. */
public interface RowCursor extends AutoCloseable {
  boolean next();

  byte[] array();

  int offset();

  int length();

  /** The current row's key in the index, if that is at hand. */
  default byte @Nullable [] key() {
    return null;
  }

  /**
   * A second cursor over the current row and those after it that cost nothing to reach, or null. It
   * does not count as reading them.
   */
  default @Nullable RowCursor preview() {
    return null;
  }

  @Override
  default void close() {}
}
