package tidemark.core;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;

/** SQL's order and equality, with collation C. They agree with the order of {@link Keys}. */
public final class Comparisons {
  private Comparisons() {}

  /** Compares two values of one representation. NaN equals itself and is above all else. */
  public static int compare(Object left, Object right) {
    return switch (left) {
      case Long a -> Long.compare(a, (Long) right);
      case String a -> compareText(a, (String) right);
      case BigDecimal a -> a.compareTo((BigDecimal) right);
      // Adding zero turns -0.0 into 0.0.
      case Double a -> Double.compare(a + 0.0, (Double) right + 0.0);
      case Boolean a -> Boolean.compare(a, (Boolean) right);
      case Collated a -> a.order().compare(a.key(), ((Collated) right).key());
      case UUID a -> compareUuids(a, (UUID) right);
      case Interval a -> a.span().compareTo(((Interval) right).span());
      // This is not PostgreSQL's order, so plans use it only to find equal values.
      case Jsonb a -> a.identity().compareTo(((Jsonb) right).identity());
      case List<?> a ->
          Arrays.compare(
              a.toArray(), ((List<?>) right).toArray(), Comparator.nullsLast(Comparisons::compare));
      default -> throw ValueErrors.unsupported("comparing values of this type");
    };
  }

  /** Compares by code point, which is the order of the UTF-8 bytes. */
  public static int compareText(String left, String right) {
    int shared = Math.min(left.length(), right.length());
    for (int i = 0; i < shared; i++) {
      if (left.charAt(i) != right.charAt(i)) {
        return Integer.compare(left.codePointAt(i), right.codePointAt(i));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  /** A stand-in whose {@code equals} and {@code hashCode} follow SQL's equality. */
  public static Object normalize(Object value) {
    return switch (value) {
      case BigDecimal numeric -> numeric.stripTrailingZeros();
      case Double real -> real + 0.0;
      case Interval span -> span.span();
      case Jsonb json -> json.identity();
      case List<?> list ->
          list.stream().map(each -> each == null ? null : normalize(each)).toList();
      default -> value;
    };
  }

  /** In collation C only ASCII letters have a case. */
  public static String lower(String text) {
    return flipCase(text, 'A', 'Z');
  }

  public static String upper(String text) {
    return flipCase(text, 'a', 'z');
  }

  private static String flipCase(String text, char first, char last) {
    char[] chars = text.toCharArray();
    for (int i = 0; i < chars.length; i++) {
      if (chars[i] >= first && chars[i] <= last) {
        chars[i] = (char) (chars[i] ^ 0x20);
      }
    }
    return new String(chars);
  }

  private static int compareUuids(UUID a, UUID b) {
    int high = Long.compareUnsigned(a.getMostSignificantBits(), b.getMostSignificantBits());
    return high != 0
        ? high
        : Long.compareUnsigned(a.getLeastSignificantBits(), b.getLeastSignificantBits());
  }
}
