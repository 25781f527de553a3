package tidemark.rows;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.origin.Slice;

/** Rows outside memory, for a thread that may wait for them. */
public interface StoredRows {
  StoredRows NONE = (_, _, _) -> null;

  /**
   * The rows from one end of a range, until it ends or they come to about {@code maxBytes}. Null if
   * that end is not stored.
   */
  @Nullable Slice read(KeyRange range, boolean descending, int maxBytes);

  /** Whether {@link #expect} is worth calling. */
  default boolean readsAhead() {
    return false;
  }

  /** A hint that these ranges will be read soon, from their low ends. */
  default void expect(List<KeyRange> ranges, int maxBytes) {}
}
