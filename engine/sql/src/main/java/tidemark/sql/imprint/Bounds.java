package tidemark.sql.imprint;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Opaque;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.KeyForm;

/** What is known of one column of some rows, as key bytes. */
sealed interface Bounds {
  /** More ranges than this cost a read more to check than its wait would. */
  int MAX_RANGES = 32;

  enum Any implements Bounds {
    VALUE
  }

  record Among(List<byte[]> values) implements Bounds {}

  /** Of integers or dates, with both ends. */
  record Between(long low, long high) implements Bounds {}

  /** A value that sites only carry is no key, though an index of {@code citext} is made from it. */
  static Bounds exactly(@Nullable Object value) {
    return value instanceof Opaque ? Any.VALUE : new Among(List.of(Keys.of(value)));
  }

  /** False only if the value with these key bytes is outside them. */
  default boolean admits(byte[] value) {
    return switch (this) {
      case Any _ -> true;
      case Among(var values) -> values.stream().anyMatch(each -> Arrays.equals(each, value));
      case Between(long low, long high) ->
          Keys.decode(value).getFirst() instanceof Long number && low <= number && number <= high;
    };
  }

  /** Whether both are of one and the same value. */
  default boolean isOnly(Bounds other) {
    return this instanceof Among(var own)
        && other instanceof Among(var others)
        && own.size() == 1
        && others.size() == 1
        && Arrays.equals(own.getFirst(), others.getFirst());
  }

  /** Bounds that hold wherever both of these do. */
  default Bounds and(Bounds other) {
    if (this instanceof Between one && other instanceof Between two) {
      return new Between(Math.max(one.low, two.low), Math.min(one.high, two.high));
    }
    return this instanceof Among || other instanceof Any ? this : other;
  }

  private Bounds in(KeyForm form) {
    if (form.isPlain()) {
      return this;
    }
    return this instanceof Among(var values) && form.field() == null
        ? new Among(
            values.stream()
                .map(each -> Keys.of(form.ofColumn(Keys.decode(each).getFirst())))
                .toList())
        : Any.VALUE;
  }

  /** Ranges of an index that hold the key of every row within these bounds, one for a column. */
  static List<KeyRange> ranges(List<Bounds> row, Index index, List<Integer> keyColumns) {
    int indexId = index.id();
    List<byte[]> prefixes = List.of(new byte[0]);
    for (int i = 0; i < keyColumns.size(); i++) {
      Bounds bounds = row.get(keyColumns.get(i)).in(index.form(i));
      if (bounds instanceof Between between) {
        return prefixes.stream().map(prefix -> range(indexId, prefix, between)).toList();
      }
      if (!(bounds instanceof Among(var values)) || values.size() * prefixes.size() > MAX_RANGES) {
        break;
      }
      List<byte[]> longer = new ArrayList<>(values.size() * prefixes.size());
      prefixes.forEach(prefix -> values.forEach(value -> longer.add(joined(prefix, value))));
      prefixes = longer;
    }
    return prefixes.stream().map(prefix -> KeyRange.prefix(indexId, prefix)).toList();
  }

  private static KeyRange range(int indexId, byte[] prefix, Between bounds) {
    byte[] last = joined(prefix, Keys.of(bounds.high));
    return new KeyRange(
        indexId, joined(prefix, Keys.of(bounds.low)), KeyRange.prefix(indexId, last).high());
  }

  private static byte[] joined(byte[] first, byte[] second) {
    byte[] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }
}
