package tidemark.rows;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.origin.Slice;

/** Rows that are in no page. */
public interface StoredRows {
  StoredRows NONE = (_, _, _) -> null;

  /**
   * The rows from one end of a range, until it ends or they come to about {@code maxBytes}. Null if
   * that end cannot be had.
   */
  @Nullable Slice read(KeyRange range, boolean descending, int maxBytes);

  /** Whether a read may wait for a device, so that {@link #expect} is worth calling. */
  default boolean mayBlock() {
    return false;
  }

  /** A hint that these ranges will be read soon, from their low ends. */
  default void expect(List<KeyRange> ranges) {}
}
