package tidemark.core.opaque;

import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.BinaryFormat;
import tidemark.core.ByteWriter;
import tidemark.core.Comparisons;
import tidemark.core.Opaque;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;

/**
 * A value of one of PostgreSQL's own range types. An empty one has neither end.
 *
 * @param element the type of its ends' values
 */
public record Range(SqlType element, @Nullable End lower, @Nullable End upper) {
  static final int EMPTY = 1;
  static final int HAS_LOWER = 2;
  static final int HAS_UPPER = 4;
  static final int FROM_INFINITY = 8;
  static final int TO_INFINITY = 16;

  /** Only the spellings that every release reads alike under any settings. */
  private static final String VALUE =
      "-?\\d{1,19}(?:\\.\\d{1,30})?|-?infinity|\\d{4}-\\d\\d-\\d\\d"
          + "(?:[ T]\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,6})?)?(?:[+-]\\d\\d(?::\\d\\d)?|Z)?)?";

  private static final Pattern TEXT =
      Pattern.compile("([\\[(])(?:(\"?)(%1$s)\\2)?,(?: ?(\"?)(%1$s)\\4)?([\\])])".formatted(VALUE));

  /**
   * A place among the values.
   *
   * @param value null beyond them all
   * @param side 0 at the value, -1 just below it and 1 just above
   */
  public record End(@Nullable Object value, int side) {
    public boolean isInclusive() {
      return side == 0;
    }
  }

  /**
   * As PostgreSQL's constructors make it.
   *
   * @param brackets such as {@code [)}
   */
  public static Range of(
      SqlType element, @Nullable Object from, @Nullable Object to, String brackets) {
    int order = from == null || to == null ? -1 : Comparisons.compare(from, to);
    if (order > 0 || !List.of("[]", "[)", "(]", "()").contains(brackets)) {
      throw new SqlException("22000", "invalid bounds of a range");
    }
    Range empty = new Range(element, null, null);
    if (order == 0 && !brackets.equals("[]")) {
      return empty;
    }
    End lower = new End(from, from == null ? -1 : brackets.startsWith("[") ? 0 : 1);
    End upper = new End(to, to == null ? 1 : brackets.endsWith("]") ? 0 : -1);
    if (element.isInteger() || element == SqlType.DATE) {
      lower = lower.side > 0 ? fromNextValue(element, lower) : lower;
      upper = upper.side == 0 ? fromNextValue(element, upper) : upper;
    }
    return compare(lower, upper) > 0 ? empty : new Range(element, lower, upper);
  }

  /** Throws for any but the plainest spellings. */
  public static Range parse(SqlType element, String text, ZoneId zone) {
    if (text.equals("empty")) {
      return new Range(element, null, null);
    }
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw unusualSpelling();
    }
    return of(
        element,
        parseValue(element, parts.group(3), zone),
        parseValue(element, parts.group(5), zone),
        parts.group(1) + parts.group(6));
  }

  public static Range decode(SqlType element, Opaque value) {
    ByteBuffer in = ByteBuffer.wrap(value.bytes());
    int flags = in.get();
    if ((flags & EMPTY) != 0) {
      return new Range(element, null, null);
    }
    return new Range(
        element,
        (flags & FROM_INFINITY) != 0
            ? new End(null, -1)
            : new End(read(element, in), (flags & HAS_LOWER) != 0 ? 0 : 1),
        (flags & TO_INFINITY) != 0
            ? new End(null, 1)
            : new End(read(element, in), (flags & HAS_UPPER) != 0 ? 0 : -1));
  }

  public Opaque encode() {
    if (lower == null || upper == null) {
      return new Opaque(new byte[] {EMPTY});
    }
    ByteWriter out = new ByteWriter();
    out.int8(
        (lower.value == null ? FROM_INFINITY : lower.isInclusive() ? HAS_LOWER : 0)
            | (upper.value == null ? TO_INFINITY : upper.isInclusive() ? HAS_UPPER : 0));
    for (End end : List.of(lower, upper)) {
      if (end.value != null) {
        ByteWriter value = new ByteWriter();
        BinaryFormat.writeStored(value, element, Rows.encode(new Object[] {end.value}), 0);
        byte[] bytes = value.toBytes();
        out.bigEndian(bytes.length, Integer.BYTES).raw(bytes);
      }
    }
    return new Opaque(out.toBytes());
  }

  public boolean isEmpty() {
    return lower == null;
  }

  public boolean hasBound() {
    return (lower != null && lower.value != null) || (upper != null && upper.value != null);
  }

  public boolean contains(Range other) {
    return other.isEmpty() || (isAtMost(lower, other.lower) && isAtMost(other.upper, upper));
  }

  public boolean containsValue(Object value) {
    End place = new End(value, 0);
    return isAtMost(lower, place) && isAtMost(place, upper);
  }

  public boolean overlaps(Range other) {
    return isAtMost(lower, other.upper) && isAtMost(other.lower, upper);
  }

  public boolean isBefore(Range other) {
    return isAtMost(lower, other.lower) && !isAtMost(other.lower, upper);
  }

  public boolean endsNoLaterThan(Range other) {
    return isAtMost(upper, other.upper);
  }

  public boolean startsNoEarlierThan(Range other) {
    return isAtMost(other.lower, lower);
  }

  /** Whether the other begins just where this ends. */
  public boolean meets(Range other) {
    End start = other.lower;
    return upper != null
        && start != null
        && upper.value != null
        && compare(new End(upper.value, upper.side + 1), start) == 0;
  }

  private static boolean isAtMost(@Nullable End one, @Nullable End other) {
    return one != null && other != null && compare(one, other) <= 0;
  }

  private static int compare(End one, End other) {
    if (one.value == null || other.value == null) {
      return (one.value == null ? one.side : 0) - (other.value == null ? other.side : 0);
    }
    int order = Comparisons.compare(one.value, other.value);
    return order != 0 ? order : one.side - other.side;
  }

  /** An infinite date has no next value. Reading the text back checks the type's limits. */
  private static End fromNextValue(SqlType element, End end) {
    if (!(end.value instanceof Long value)
        || (element == SqlType.DATE && (value == Long.MAX_VALUE || value == Long.MIN_VALUE))) {
      return end;
    }
    if (value == Long.MAX_VALUE) {
      throw new SqlException("22003", "bigint out of range");
    }
    String next = TextFormat.format(element, value + 1, ZoneOffset.UTC);
    return new End(TextFormat.parse(element, next, ZoneOffset.UTC), end.side - 1);
  }

  private static @Nullable Object parseValue(SqlType element, @Nullable String text, ZoneId zone) {
    if (text == null) {
      return null;
    }
    if (element.isTemporal() == text.matches("-?[\\d.]+")) {
      throw unusualSpelling();
    }
    return TextFormat.parse(element, text, zone);
  }

  private static SqlException unusualSpelling() {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED, "it has a range in an unusual spelling");
  }

  private static Object read(SqlType element, ByteBuffer in) {
    byte[] bytes = new byte[in.getInt()];
    in.get(bytes);
    return BinaryFormat.parse(element, bytes, 0, bytes.length);
  }
}
