package tidemark.sql.exec;

import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Comparisons;
import tidemark.core.Keys;

/**
 * One term of an {@code ORDER BY}.
 *
 * @param position which of a query's computed values it sorts by
 */
public record SortKey(int position, boolean descending, boolean nullsFirst) {
  int compare(@Nullable Object[] left, @Nullable Object[] right) {
    Object a = left[position];
    Object b = right[position];
    if (a == null || b == null) {
      int order = Boolean.compare(a == null, b == null);
      return nullsFirst ? -order : order;
    }
    return descending ? Comparisons.compare(b, a) : Comparisons.compare(a, b);
  }

  /** Writes bytes that compare, unsigned, as {@link #compare} does, and that mark their own end. */
  void appendTo(ByteWriter out, @Nullable Object[] row) {
    Object value = row[position];
    if (value == null) {
      // No value's bytes start with either of these, inverted or not.
      out.int8(nullsFirst ? 0 : 0xFF);
      return;
    }
    int start = out.size();
    Keys.append(out, value);
    if (descending) {
      invert(out, start);
    }
  }

  /** Reverses the order of the key columns that have been written from a position on. */
  public static void invert(ByteWriter out, int start) {
    byte[] bytes = out.array();
    for (int i = start; i < out.size(); i++) {
      bytes[i] = (byte) ~bytes[i];
    }
  }
}
