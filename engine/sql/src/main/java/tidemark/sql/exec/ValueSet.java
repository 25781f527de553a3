package tidemark.sql.exec;

import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.sql.Comparison;

/** The elements of an array, in order and each once, for searching and for making ranges. */
final class ValueSet {
  private final Object[] sorted;
  private final boolean hasNull;

  ValueSet(List<?> elements) {
    TreeSet<Object> distinct = new TreeSet<>(Comparisons::compare);
    boolean sawNull = false;
    for (Object element : elements) {
      if (element == null) {
        sawNull = true;
      } else {
        distinct.add(element);
      }
    }
    sorted = distinct.toArray();
    hasNull = sawNull;
  }

  ValueSet map(UnaryOperator<Object> function) {
    return new ValueSet(Arrays.stream(sorted).map(function).toList());
  }

  /** How many values it has besides null. */
  int size() {
    return sorted.length;
  }

  Object get(int index) {
    return sorted[index];
  }

  /** As {@link Arrays#binarySearch}. */
  int search(Object value) {
    return Arrays.binarySearch(sorted, value, Comparisons::compare);
  }

  @Nullable Boolean contains(@Nullable Object value) {
    if (value != null && search(value) >= 0) {
      return true;
    }
    return leavesUnknown(value) ? null : Boolean.FALSE;
  }

  /** Apart from {@code = ANY} and its negation, the least and greatest values decide. */
  @Nullable Boolean compare(@Nullable Object value, Comparison comparison, boolean all) {
    if (value != null
        && sorted.length > 0
        && (comparison.holds(Comparisons.compare(value, sorted[0])) != all
            || comparison.holds(Comparisons.compare(value, sorted[sorted.length - 1])) != all)) {
      return !all;
    }
    return leavesUnknown(value) ? null : Boolean.valueOf(all);
  }

  private boolean leavesUnknown(@Nullable Object value) {
    return hasNull || (value == null && sorted.length > 0);
  }
}
