package tidemark.sql;

import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;

/**
 * An {@code UPDATE} or {@code DELETE} that can be repeated on any copy of a row, anywhere. It is
 * for one thread at a time.
 */
public interface RowRewrite {
  /** Whether the {@code WHERE} selects the row. */
  boolean selects(byte[] row, int offset, int length);

  /** The same, where the row's key in an index lies in the same array. */
  default boolean selects(
      int indexId, byte[] data, int keyOffset, int keyLength, int rowOffset, int rowLength) {
    return selects(data, rowOffset, rowLength);
  }

  /** What a selected row becomes, or null if it is deleted. Throws if it breaks a constraint. */
  byte @Nullable [] rewrite(byte[] row, int offset, int length);

  /** False only if the {@code WHERE} can select no row whose key lies in the range. */
  boolean maySelect(KeyRange range);
}
