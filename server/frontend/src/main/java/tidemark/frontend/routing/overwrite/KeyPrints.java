package tidemark.frontend.routing.overwrite;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;

/** Hashes of the keys of many rows. A collision only costs a needless refusal. */
final class KeyPrints {
  private static final int MAX_KEYS = 4_096;

  private final long[] sorted;

  private KeyPrints(LongStream prints) {
    sorted = prints.sorted().distinct().toArray();
  }

  /** Null unless the values confine all of the key. */
  static @Nullable KeyPrints of(Layout table, Map<String, Set<Object>> rows) {
    List<List<Object>> keys = table.prefixesIn(rows, table.key().size());
    return keys == null ? null : new KeyPrints(keys.stream().mapToLong(KeyPrints::printOf));
  }

  /** Null unless each is a whole key of the table, as its primary index has them. */
  static @Nullable KeyPrints ofEncoded(Layout table, List<byte[]> keys) {
    LongStream.Builder prints = LongStream.builder();
    for (byte[] encoded : keys) {
      List<@Nullable Object> columns = Keys.decode(encoded);
      List<Object> key = columns.stream().filter(Objects::nonNull).toList();
      if (key.size() != table.key().size() || key.size() != columns.size()) {
        return null;
      }
      prints.add(printOf(key));
    }
    return new KeyPrints(prints.build());
  }

  /** Null if there are too many, or if the keys of any are not known. */
  static @Nullable KeyPrints ofAll(List<Miss> misses) {
    LongStream.Builder prints = LongStream.builder();
    for (Miss miss : misses) {
      KeyPrints its = miss.knownKeys();
      if (its == null) {
        return null;
      }
      Arrays.stream(its.sorted).forEach(prints);
    }
    KeyPrints all = new KeyPrints(prints.build());
    return all.sorted.length > MAX_KEYS ? null : all;
  }

  private static long printOf(List<Object> key) {
    long print = 0;
    for (Object value : key) {
      print = Keys.mix(print + value.hashCode() + 1);
    }
    return print;
  }

  boolean mayMeet(Layout table, Map<String, Set<Object>> rows) {
    KeyPrints other = of(table, rows);
    return other == null
        || Arrays.stream(other.sorted).anyMatch(print -> Arrays.binarySearch(sorted, print) >= 0);
  }

  KeyPrints without(Layout table, Set<Map<String, Set<Object>>> keys) {
    Set<Long> gone = new HashSet<>();
    for (Map<String, Set<Object>> key : keys) {
      KeyPrints its = of(table, key);
      if (its != null) {
        Arrays.stream(its.sorted).forEach(gone::add);
      }
    }
    return new KeyPrints(Arrays.stream(sorted).filter(print -> !gone.contains(print)));
  }

  long heldBytes() {
    return (long) Long.BYTES * sorted.length;
  }
}
