package tidemark.core.opaque;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import tidemark.core.BinaryFormat;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;

/** Prints a value from its binary form, as the type's output function in PostgreSQL does. */
public final class OpaqueText {
  private static final Pattern NEEDS_QUOTES_AS_BOUND = Pattern.compile("^$|[\"\\\\()\\[\\],\\s]");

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
      case ENUM, TEXT, CITEXT -> text(in.remaining());
      case VERSIONED_TEXT -> text(in.position(1).remaining());
      case OID -> Integer.toUnsignedString(in.getInt());
      case INET -> AddressText.format(in.array());
      case MACADDR -> HexFormat.ofDelimiter(":").formatHex(in.array());
      case BITS -> bits();
      case TIMETZ -> computed(SqlType.TIME, Long.BYTES) + TextFormat.offset(-in.getInt());
      case POINT -> new ShapeText(in).point();
      case LINE -> new ShapeText(in).line();
      case SEGMENT -> new ShapeText(in).segment();
      case BOX -> new ShapeText(in).box();
      case PATH -> new ShapeText(in).path();
      case POLYGON -> new ShapeText(in).polygon();
      case CIRCLE -> new ShapeText(in).circle();
      case VECTOR -> new VectorText(in).dense();
      case HALF_VECTOR -> new VectorText(in).halved();
      case SPARSE_VECTOR -> new VectorText(in).sparse();
      case GEOMETRY -> HexFormat.of().withUpperCase().formatHex(in.array());
      case MONEY -> money(in.getLong());
      case WAL_POSITION -> "%X/%X".formatted(in.getInt(), in.getInt());
      case TRANSACTION_ID -> Long.toUnsignedString(in.getLong());
      case TSVECTOR -> new SearchText(in).vector();
      case HSTORE -> joined(", ", in.getInt(), () -> hstorePart() + "=>" + hstorePart());
      case RANGE -> range(Objects.requireNonNull(type.element()));
      case MULTIRANGE ->
          "{" + joined(",", in.getInt(), () -> part(Objects.requireNonNull(type.element()))) + "}";
      case ARRAY -> array(Objects.requireNonNull(type.element()));
    };
  }

  private String computed(SqlType type, int length) {
    return TextFormat.format(type, BinaryFormat.parse(type, take(length), 0, length), zone);
  }

  /** As the locales C and en_US have it. */
  private static String money(long cents) {
    return String.format(
        Locale.US, "%s$%,.2f", cents < 0 ? "-" : "", BigDecimal.valueOf(cents, 2).abs());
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

  private String hstorePart() {
    int length = in.getInt();
    return length < 0
        ? "NULL"
        : '"' + text(length).replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  private String range(ServerType element) {
    int flags = in.get();
    if ((flags & Range.EMPTY) != 0) {
      return "empty";
    }
    return ((flags & Range.HAS_LOWER) != 0 ? "[" : "(")
        + ((flags & Range.FROM_INFINITY) != 0 ? "" : bound(element))
        + ","
        + ((flags & Range.TO_INFINITY) != 0 ? "" : bound(element))
        + ((flags & Range.HAS_UPPER) != 0 ? "]" : ")");
  }

  private String bound(ServerType element) {
    String text = part(element);
    return NEEDS_QUOTES_AS_BOUND.matcher(text).find()
        ? '"' + text.replace("\\", "\\\\").replace("\"", "\"\"") + '"'
        : text;
  }

  private String part(ServerType type) {
    return format(type, take(in.getInt()), zone);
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
      return "{"
          + joined(element.separator(), sizes[depth], () -> slice(element, sizes, depth + 1))
          + "}";
    }
    int length = in.getInt();
    if (length < 0) {
      return "NULL";
    }
    String text = format(element, take(length), zone);
    // The types with a separator of their own print nothing else that needs quotes.
    return element.separator().equals(",") ? TextFormat.arrayItem(text) : text;
  }

  static String joined(String separator, int count, Supplier<String> next) {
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
