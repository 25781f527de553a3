package tidemark.sql.function;

import static tidemark.core.SqlType.BOOLEAN;
import static tidemark.core.SqlType.INTEGER;
import static tidemark.core.SqlType.TEXT;
import static tidemark.core.SqlType.TEXT_ARRAY;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.sql.Errors;

/** The functions on text that no collation affects. They count in code points. */
final class TextFunctions {
  private static final Pattern FORMAT_PART = Pattern.compile("%.?|[^%]+");

  private static final int SHORT_CHARS = 32;

  private TextFunctions() {}

  static void addTo(Library library) {
    List<SqlType> one = List.of(TEXT);
    List<SqlType> two = List.of(TEXT, TEXT);
    List<SqlType> three = List.of(TEXT, TEXT, TEXT);
    List<SqlType> counted = List.of(TEXT, INTEGER);
    for (String name : List.of("substring", "substr")) {
      library.strict(
          name, TEXT, counted, a -> slice(a.text(0), a.integer(1) - 1, Integer.MAX_VALUE));
      library.strict(name, TEXT, List.of(TEXT, INTEGER, INTEGER), TextFunctions::substring);
    }
    for (List<SqlType> withPattern : List.of(two, three)) {
      // These draw a string with no type away from the others.
      library.strict("substring", TEXT, withPattern, Library.LACKING);
    }
    library.strict(
        "left",
        TEXT,
        counted,
        a -> slice(a.text(0), 0, a.integer(1) + (a.integer(1) < 0 ? length(a.text(0)) : 0)));
    library.strict("right", TEXT, counted, TextFunctions::right);
    for (String name : List.of("position", "strpos")) {
      library.strict(name, INTEGER, two, a -> position(a));
    }
    for (List<SqlType> parameters : List.of(one, two)) {
      library.strict("btrim", TEXT, parameters, a -> trim(a, true, true));
      library.strict("ltrim", TEXT, parameters, a -> trim(a, true, false));
      library.strict("rtrim", TEXT, parameters, a -> trim(a, false, true));
    }
    for (List<SqlType> parameters : List.of(counted, List.of(TEXT, INTEGER, TEXT))) {
      library.strict("lpad", TEXT, parameters, a -> padding(a) + slice(a.text(0), 0, a.integer(1)));
      library.strict("rpad", TEXT, parameters, a -> slice(a.text(0), 0, a.integer(1)) + padding(a));
    }
    library.strict("repeat", TEXT, counted, a -> repeat(a.text(0), a.integer(1)));
    library.strict("reverse", TEXT, one, a -> new StringBuilder(a.text(0)).reverse().toString());
    library.strict("replace", TEXT, three, a -> join(split(a), a.text(2)));
    library.strict("split_part", TEXT, List.of(TEXT, TEXT, INTEGER), TextFunctions::splitPart);
    library.strict("starts_with", BOOLEAN, two, a -> a.text(0).startsWith(a.text(1)));
    library.strict(
        "octet_length",
        INTEGER,
        one,
        a -> (long) a.text(0).getBytes(StandardCharsets.UTF_8).length);
    library.strict(
        "ascii", INTEGER, one, a -> a.text(0).isEmpty() ? 0L : (long) a.text(0).codePointAt(0));
    library.strict("translate", TEXT, three, TextFunctions::translate);
    library.strict("md5", TEXT, one, a -> md5(a.text(0)));
    library.variadic(
        "concat", TEXT, List.of(Library.ANY, Library.ANY), a -> join(formatted(a, 0), ""));
    library.variadic(
        "concat_ws",
        TEXT,
        List.of(TEXT, Library.ANY, Library.ANY),
        a -> a.orNull(0) == null ? null : join(formatted(a, 1), a.text(0)));
    library.variadic("format", TEXT, List.of(TEXT, Library.ANY), TextFunctions::format);
    library.lax("string_to_array", TEXT_ARRAY, two, TextFunctions::toArray);
  }

  /** Within the limit on text. */
  static String join(List<String> parts, String separator) {
    Errors.checkTextLength(
        parts.stream().mapToLong(part -> (long) part.length() + separator.length()).sum());
    return String.join(separator, parts);
  }

  private static String right(Arguments a) {
    if (a.integer(1) == Integer.MIN_VALUE) {
      // PostgreSQL's own arithmetic overflows.
      throw Errors.unsupported("right of the most negative integer");
    }
    return slice(
        a.text(0), (a.integer(1) < 0 ? 0 : length(a.text(0))) - a.integer(1), Integer.MAX_VALUE);
  }

  private static long length(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Either end may lie outside the text. */
  private static String slice(String text, long from, long to) {
    int length = (int) length(text);
    int first = Math.clamp(from, 0, length);
    int start = text.offsetByCodePoints(0, first);
    return text.substring(
        start, text.offsetByCodePoints(start, Math.clamp(to, first, length) - first));
  }

  private static String substring(Arguments a) {
    if (a.integer(2) < 0) {
      throw new SqlException("22011", "negative substring length not allowed");
    }
    return slice(a.text(0), a.integer(1) - 1, a.integer(1) - 1 + a.integer(2));
  }

  private static long position(Arguments a) {
    int at = search(a, 0);
    return at < 0 ? 0 : a.text(0).codePointCount(0, at) + 1L;
  }

  /** Finds the second argument in the first, which may take the product of their lengths. */
  private static int search(Arguments a, int from) {
    String text = a.text(0);
    String part = a.text(1);
    if (part.length() <= SHORT_CHARS) {
      return text.indexOf(part, from);
    }
    String head = part.substring(0, SHORT_CHARS);
    int at = text.indexOf(head, from);
    while (at >= 0 && !text.startsWith(part, at)) {
      a.work().accept(part.length());
      at = text.indexOf(head, at + 1);
    }
    return at;
  }

  private static String trim(Arguments a, boolean leading, boolean trailing) {
    String text = a.text(0);
    BitSet unwanted = new BitSet();
    (a.size() > 1 ? a.text(1) : " ").codePoints().forEach(unwanted::set);
    int start = 0;
    int end = text.length();
    while (leading && start < end && unwanted.get(text.codePointAt(start))) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (trailing && start < end && unwanted.get(text.codePointBefore(end))) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  private static String padding(Arguments a) {
    String fill = a.size() > 2 ? a.text(2) : " ";
    long missing = a.integer(1) - length(a.text(0));
    return fill.isEmpty()
        ? ""
        : slice(repeat(fill, Math.ceilDiv(missing, length(fill))), 0, missing);
  }

  private static String repeat(String text, long times) {
    Errors.checkTextLength(text.length() * times);
    return text.repeat((int) Math.max(0, times));
  }

  private static List<String> split(Arguments a) {
    String text = a.text(0);
    String separator = a.text(1);
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int at;
        !separator.isEmpty() && (at = search(a, start)) >= 0;
        start = at + separator.length()) {
      parts.add(text.substring(start, at));
      Errors.checkArrayLength(parts.size());
    }
    parts.add(text.substring(start));
    return parts;
  }

  private static String splitPart(Arguments a) {
    if (a.integer(2) == 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    List<String> parts = split(a);
    long index = a.integer(2) + (a.integer(2) < 0 ? parts.size() : -1);
    return index >= 0 && index < parts.size() ? parts.get((int) index) : "";
  }

  private static @Nullable Object toArray(Arguments a) {
    if (!(a.orNull(0) instanceof String text)) {
      return null;
    }
    if (a.orNull(1) != null) {
      return text.isEmpty() ? List.of() : split(a);
    }
    Errors.checkArrayLength(length(text));
    return text.codePoints().mapToObj(Character::toString).toList();
  }

  private static List<String> formatted(Arguments a, int first) {
    return IntStream.range(first, a.size())
        .filter(i -> a.orNull(i) != null)
        .mapToObj(a::formatted)
        .toList();
  }

  private static @Nullable String format(Arguments a) {
    if (!(a.orNull(0) instanceof String pattern)) {
      return null;
    }
    List<String> parts = new ArrayList<>();
    int next = 1;
    for (Matcher part = FORMAT_PART.matcher(pattern); part.find(); ) {
      if (part.group().equals("%s") && next < a.size()) {
        parts.add(a.orNull(next) == null ? "" : a.formatted(next));
        next++;
      } else if (part.group().equals("%%") || !part.group().startsWith("%")) {
        parts.add(part.group().replace("%%", "%"));
      } else {
        throw Errors.unsupported("format with anything but a %s for each argument");
      }
      Errors.checkArrayLength(parts.size());
    }
    return join(parts, "");
  }

  private static String translate(Arguments a) {
    int[] from = a.text(1).codePoints().toArray();
    int[] to = a.text(2).codePoints().toArray();
    Map<Integer, Integer> replacements = new HashMap<>();
    for (int i = 0; i < from.length; i++) {
      replacements.putIfAbsent(from[i], i < to.length ? to[i] : -1);
    }
    StringBuilder text = new StringBuilder();
    a.text(0)
        .codePoints()
        .map(c -> replacements.getOrDefault(c, c))
        .filter(c -> c >= 0)
        .forEach(text::appendCodePoint);
    return text.toString();
  }

  private static String md5(String text) {
    try {
      return HexFormat.of()
          .formatHex(
              MessageDigest.getInstance("MD5").digest(text.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException _) {
      throw Errors.unsupported("md5 in this JDK");
    }
  }
}
