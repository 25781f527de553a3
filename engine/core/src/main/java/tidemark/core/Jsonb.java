package tidemark.core;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * A {@code jsonb} value, held as the text that PostgreSQL writes for it. So is each part of that
 * text.
 */
public record Jsonb(String text) {
  /** The first byte of its binary form. */
  static final int VERSION = 1;

  /** Short numbers such as {@code 1e400} grow when they are written out. */
  private static final int MAX_CHARS = 16 << 20;

  private static final Comparator<String> KEY_ORDER =
      Comparator.<String>comparingInt(key -> key.getBytes(StandardCharsets.UTF_8).length)
          .thenComparing(Comparisons::compareText);

  /** From text that is known to be JSON. */
  public static Jsonb of(String json) {
    StringBuilder out = new StringBuilder(json.length());
    write(json.strip(), false, out);
    return new Jsonb(out.toString());
  }

  /** Text that is equal just where the values are: {@code 1.0} equals {@code 1}. */
  String identity() {
    if (text.indexOf('.') < 0) {
      return text;
    }
    StringBuilder out = new StringBuilder(text.length());
    write(text, true, out);
    return out.toString();
  }

  /**
   * The operator {@code @>}. It may compare every pair of parts, and tells {@code work} their
   * lengths.
   */
  public boolean contains(Jsonb other, LongConsumer work) {
    boolean findsScalar = text.startsWith("[") && !isContainer(other.text);
    return contains(text, findsScalar ? "[" + other.text + "]" : other.text, work);
  }

  /** The operator {@code ?}: whether a key, an element or the whole is this string. */
  public boolean has(String string) {
    String quoted = Json.quote(string);
    return text.equals(quoted)
        || Json.elements(text).contains(quoted)
        || Json.members(text).stream().anyMatch(member -> member.key().equals(string));
  }

  /** A number or a boolean as a value of SQL. */
  Object scalar(SqlType type) {
    if (!Json.typeOf(text).equals(type == SqlType.BOOLEAN ? "boolean" : "number")) {
      throw ValueErrors.unsupported(
          "a cast of jsonb " + Json.typeOf(text) + " to " + type.sqlName());
    }
    return type == SqlType.BOOLEAN
        ? (Object) text.equals("true")
        : Casts.cast(NumberText.parseNumeric(text), SqlType.NUMERIC, type, ZoneOffset.UTC);
  }

  private static boolean contains(String whole, String part, LongConsumer work) {
    work.accept((long) whole.length() + part.length());
    if (!isContainer(whole) || whole.charAt(0) != part.charAt(0)) {
      return !isContainer(part)
          && !isContainer(whole)
          && new Jsonb(whole).identity().equals(new Jsonb(part).identity());
    }
    if (whole.startsWith("[")) {
      List<String> elements = Json.elements(whole);
      List<String> wanted = Json.elements(part);
      if ((long) elements.size() * wanted.size() > MAX_CHARS) {
        throw ValueErrors.unsupported("containment between such long arrays");
      }
      return wanted.stream()
          .allMatch(each -> elements.stream().anyMatch(element -> contains(element, each, work)));
    }
    Map<String, String> values = new HashMap<>();
    Json.members(whole).forEach(member -> values.put(member.key(), member.value()));
    return Json.members(part).stream()
        .allMatch(
            member ->
                values.containsKey(member.key())
                    && contains(values.getOrDefault(member.key(), ""), member.value(), work));
  }

  private static boolean isContainer(String json) {
    return json.startsWith("{") || json.startsWith("[");
  }

  private static void write(String json, boolean withoutZeros, StringBuilder out) {
    if (out.length() > MAX_CHARS) {
      throw ValueErrors.unsupported("a jsonb value of over " + MAX_CHARS + " characters");
    }
    String separator = "";
    switch (Json.typeOf(json)) {
      case "object" -> {
        Map<String, String> sorted = new TreeMap<>(KEY_ORDER);
        for (Json.Member member : Json.members(json)) {
          String replaced = sorted.put(member.key(), member.value());
          if (replaced != null) {
            // PostgreSQL reads that value too, and may fail on it.
            write(replaced, withoutZeros, new StringBuilder());
          }
        }
        out.append('{');
        for (Map.Entry<String, String> member : sorted.entrySet()) {
          write(
              member.getValue(),
              withoutZeros,
              out.append(separator).append(Json.quote(member.getKey())).append(": "));
          separator = ", ";
        }
        out.append('}');
      }
      case "array" -> {
        out.append('[');
        for (String element : Json.elements(json)) {
          write(element, withoutZeros, out.append(separator));
          separator = ", ";
        }
        out.append(']');
      }
      case "string" -> out.append(Json.quote(Json.unquote(json)));
      case "number" -> {
        BigDecimal number = NumberText.parseNumeric(json);
        out.append((withoutZeros ? number.stripTrailingZeros() : number).toPlainString());
      }
      default -> out.append(json);
    }
  }
}
