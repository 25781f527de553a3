package tidemark.sql.exec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.Keys;

/**
 * Keys for hash tables that are equal when SQL's values are. They are {@code Comparable}, so that
 * values chosen to collide cost a logarithm and no more.
 */
final class HashKeys {
  private static final Object NULL = new Object();

  private HashKeys() {}

  /** A key in which null equals null, as for grouping. */
  static Object of(@Nullable Object[] values) {
    if (values.length == 1) {
      Object only = values[0];
      return only == null ? NULL : Comparisons.normalize(only);
    }
    return new Composite(Keys.of(values));
  }

  static Object of(Expr[] expressions, Run run) {
    return of(Expr.evalAll(expressions, run));
  }

  /** A key for a join: null if any value is, since such a row matches nothing. */
  static @Nullable Object ofNonNull(Expr[] expressions, Run run) {
    @Nullable Object[] values = Expr.evalAll(expressions, run);
    return Arrays.asList(values).contains(null) ? null : of(values);
  }

  /** About the memory that a key takes. One that is computed may be far larger than its row. */
  static long bytesOf(Object key) {
    return key instanceof Composite composite ? composite.key.length : Run.Memory.sizeOfValue(key);
  }

  private record Composite(byte[] key) implements Comparable<Composite> {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Composite composite && Arrays.equals(key, composite.key);
    }

    @Override
    public int hashCode() {
      return Long.hashCode(Keys.hash(key, 0, key.length));
    }

    @Override
    public int compareTo(Composite other) {
      return Arrays.compare(key, other.key);
    }
  }
}
