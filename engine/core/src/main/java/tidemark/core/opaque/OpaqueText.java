package tidemark.core.opaque;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Supplier;
import tidemark.core.BinaryFormat;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;

/** Prints a value from its binary form, as the type's output function in PostgreSQL does. */
public final class OpaqueText {
  private static final int RANGE_EMPTY = 1;
  private static final int RANGE_HAS_LOWER = 2;
  private static final int RANGE_HAS_UPPER = 4;
  private static final int RANGE_FROM_INFINITY = 8;
  private static final int RANGE_TO_INFINITY = 16;
  private static final int POSITION_BITS = 14;

  private final ByteBuffer in;
  private final ZoneId zone;

  private OpaqueText(byte[] bytes, ZoneId zone) {
    this.in = ByteBuffer.wrap(bytes);
    this.zone = zone;
  }

  public static String format(ServerType type, byte[] bytes, ZoneId zone) {
    return new OpaqueText(bytes, zone).value(type);
  }

  private String value(ServerType type) {
    return switch (type.form()) {
      case NONE -> throw new IllegalArgumentException("no text for type " + type.name());
      case COMPUTED -> computed(type.printedAs(), in.remaining());
      case ENUM, TEXT -> text(in.remaining());
      case VERSIONED_TEXT -> text(in.position(1).remaining());
      case OID -> Integer.toUnsignedString(in.getInt());
      case INET -> AddressText.format(in.array());
      case MACADDR -> HexFormat.ofDelimiter(":").formatHex(in.array());
      case BITS -> bits();
      case TIMETZ -> computed(SqlType.TIME, Long.BYTES) + TextFormat.offset(-in.getInt());
      case POINT -> "(" + coordinate() + "," + coordinate() + ")";
      case TSVECTOR -> joined(" ", in.getInt(), this::lexeme);
      case HSTORE -> joined(", ", in.getInt(), () -> hstorePart() + "=>" + hstorePart());
      case RANGE -> range(Objects.requireNonNull(type.element()));
      case ARRAY -> array(Objects.requireNonNull(type.element()));
    };
  }

  private String computed(SqlType type, int length) {
    return TextFormat.format(type, BinaryFormat.parse(type, take(length), 0, length), zone);
  }

  private String coordinate() {
    return computed(SqlType.DOUBLE, Double.BYTES);
  }

  private String bits() {
    int count = in.getInt();
    byte[] bytes = take(in.remaining());
    StringBuilder digits = new StringBuilder(count);
    for (int i = 0; i < count; i++) {
      digits.append(bytes[i / Byte.SIZE] >> (7 - i % Byte.SIZE) & 1);
    }
    return digits.toString();
  }

  private String lexeme() {
    int length = 0;
    while (in.get(in.position() + length) != 0) {
      length++;
    }
    String word = "'" + text(length).replace("\\", "\\\\").replace("'", "''") + "'";
    in.get();
    int count = in.getChar();
    return count == 0 ? word : word + ":" + joined(",", count, this::weightedPosition);
  }

  private String weightedPosition() {
    int packed = in.getChar();
    return packed % (1 << POSITION_BITS) + List.of("", "C", "B", "A").get(packed >> POSITION_BITS);
  }

  private String hstorePart() {
    int length = in.getInt();
    return length < 0
        ? "NULL"
        : '"' + text(length).replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  private String range(ServerType element) {
    int flags = in.get();
    if ((flags & RANGE_EMPTY) != 0) {
      return "empty";
    }
    return ((flags & RANGE_HAS_LOWER) != 0 ? "[" : "(")
        + ((flags & RANGE_FROM_INFINITY) != 0 ? "" : bound(element))
        + ","
        + ((flags & RANGE_TO_INFINITY) != 0 ? "" : bound(element))
        + ((flags & RANGE_HAS_UPPER) != 0 ? "]" : ")");
  }

  /** Only ranges of numbers and times are carried, so a space is all that calls for quotes. */
  private String bound(ServerType element) {
    String text = format(element, take(in.getInt()), zone);
    return text.contains(" ") ? '"' + text + '"' : text;
  }

  private String array(ServerType element) {
    int[] sizes = new int[in.getInt()];
    in.position(3 * Integer.BYTES);
    StringBuilder bounds = new StringBuilder();
    boolean startsAtOne = true;
    for (int i = 0; i < sizes.length; i++) {
      sizes[i] = in.getInt();
      int first = in.getInt();
      startsAtOne &= first == 1;
      bounds.append('[').append(first).append(':').append(first + sizes[i] - 1).append(']');
    }
    return sizes.length == 0 ? "{}" : (startsAtOne ? "" : bounds + "=") + slice(element, sizes, 0);
  }

  private String slice(ServerType element, int[] sizes, int depth) {
    if (depth < sizes.length) {
      return "{" + joined(",", sizes[depth], () -> slice(element, sizes, depth + 1)) + "}";
    }
    int length = in.getInt();
    return length < 0 ? "NULL" : TextFormat.arrayItem(format(element, take(length), zone));
  }

  private static String joined(String separator, int count, Supplier<String> next) {
    StringJoiner items = new StringJoiner(separator);
    for (int i = 0; i < count; i++) {
      items.add(next.get());
    }
    return items.toString();
  }

  private String text(int length) {
    return new String(take(length), StandardCharsets.UTF_8);
  }

  private byte[] take(int length) {
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }
}
