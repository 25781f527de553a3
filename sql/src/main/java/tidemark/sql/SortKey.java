package tidemark.sql;

import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;

/**
 * One term of an {@code ORDER BY}.
 *
 * @param position which of a query's computed values it sorts by
 */
record SortKey(int position, boolean descending, boolean nullsFirst) {
  int compare(@Nullable Object[] left, @Nullable Object[] right) {
    Object a = left[position];
    Object b = right[position];
    if (a == null || b == null) {
      int order = Boolean.compare(a == null, b == null);
      return nullsFirst ? -order : order;
    }
    return descending ? Comparisons.compare(b, a) : Comparisons.compare(a, b);
  }
}
