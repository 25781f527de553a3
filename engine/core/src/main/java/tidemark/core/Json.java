package tidemark.core;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON where it lies, since a part of a {@code json} value keeps its exact text. A value is
 * its text, perhaps with space around it.
 */
public final class Json {
  /** An entry of an object, with the value as its text. */
  public record Member(String key, String value) {}

  private static final int MAX_DEPTH = 100;
  private static final Pattern NUMBER =
      Pattern.compile("-?(?:0|[1-9]\\d*+)(?:\\.\\d++)?(?:[eE][+-]?\\d++)?");
  private static final String ESCAPED = "\"\\\b\f\n\r\t/";
  private static final String ESCAPES = "\"\\bfnrt/";

  private final String text;
  private int position;

  private Json(String text) {
    this.text = text;
  }

  /** Throws 22P02 unless the text is one JSON value. */
  static String checked(String text) {
    Json in = new Json(text);
    in.skipValue(0);
    in.peek();
    in.require(in.position == text.length());
    return text;
  }

  /** As {@code json_typeof} gives it. */
  public static String typeOf(String json) {
    return switch (new Json(json).peek()) {
      case '{' -> "object";
      case '[' -> "array";
      case '"' -> "string";
      case 't', 'f' -> "boolean";
      case 'n' -> "null";
      default -> "number";
    };
  }

  public static boolean isNumber(String text) {
    return NUMBER.matcher(text).matches();
  }

  /** Those of an object, repeated keys too. Anything else has none. */
  public static List<Member> members(String json) {
    List<Member> members = new ArrayList<>();
    Json in = new Json(json);
    if (in.take('{') && !in.take('}')) {
      do {
        String key = unquote(in.value());
        in.take(':');
        members.add(new Member(key, in.value()));
        checkSize(members);
      } while (in.take(','));
    }
    return members;
  }

  /**
   * One member's value, or null. Of a repeated key, the last counts. It takes any depth, since the
   * keys of indexes are made with it.
   */
  public static @Nullable String member(String json, String key) {
    List<String> values = valuesOf(json, key);
    return values.isEmpty() ? null : values.getLast();
  }

  public static boolean repeatsKey(String json, String key) {
    return valuesOf(json, key).size() > 1;
  }

  private static List<String> valuesOf(String json, String key) {
    List<String> found = new ArrayList<>(1);
    Json in = new Json(json);
    if (in.take('{') && !in.take('}')) {
      do {
        boolean isWanted = unquote(in.value()).equals(key);
        in.take(':');
        String value = in.valueOfAnyDepth();
        if (isWanted) {
          found.add(value);
        }
      } while (in.take(','));
    }
    return found;
  }

  /** Those of an array. Anything else has none. */
  public static List<String> elements(String json) {
    List<String> elements = new ArrayList<>();
    Json in = new Json(json);
    if (in.take('[') && !in.take(']')) {
      do {
        elements.add(in.value());
        checkSize(elements);
      } while (in.take(','));
    }
    return elements;
  }

  /** A string's characters, null for null, and the text of anything else. */
  public static @Nullable String asText(String json) {
    String value = json.strip();
    return value.equals("null") ? null : value.startsWith("\"") ? unquote(value) : value;
  }

  public static String quote(String string) {
    StringBuilder out = new StringBuilder(string.length() + 2).append('"');
    for (int i = 0; i < string.length(); i++) {
      char c = string.charAt(i);
      int escape = c == '/' ? -1 : ESCAPED.indexOf(c);
      if (escape >= 0) {
        out.append('\\').append(ESCAPES.charAt(escape));
      } else if (c < ' ') {
        out.append("\\u").append(HexFormat.of().toHexDigits(c));
      } else {
        out.append(c);
      }
    }
    return out.append('"').toString();
  }

  static String unquote(String quoted) {
    if (quoted.indexOf('\\') < 0) {
      return quoted.substring(1, quoted.length() - 1);
    }
    StringBuilder out = new StringBuilder();
    for (int i = 1; i < quoted.length() - 1; i++) {
      char c = quoted.charAt(i);
      if (c != '\\') {
        out.append(c);
      } else if (quoted.charAt(++i) == 'u') {
        out.append((char) HexFormat.fromHexDigits(quoted, i + 1, i + 5));
        i += 4;
      } else {
        out.append(ESCAPED.charAt(ESCAPES.indexOf(quoted.charAt(i))));
      }
    }
    if (out.indexOf("\0") >= 0) {
      throw new SqlException("22P05", "unsupported Unicode escape sequence");
    }
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(out)) {
      throw ValueErrors.syntax(SqlType.JSON, quoted);
    }
    return out.toString();
  }

  /** Parts are many times the size of their text. */
  private static void checkSize(List<?> parts) {
    ValueErrors.checkArrayLength(parts.size());
  }

  private String value() {
    peek();
    int start = position;
    skipValue(0);
    return text.substring(start, position);
  }

  /** It only counts brackets, so the text must have been checked. */
  private String valueOfAnyDepth() {
    if (peek() != '{' && peek() != '[') {
      return value();
    }
    int start = position;
    int depth = 0;
    do {
      if (peek() == '"') {
        skipString();
      } else {
        char c = next();
        depth += c == '{' || c == '[' ? 1 : c == '}' || c == ']' ? -1 : 0;
      }
    } while (depth > 0);
    return text.substring(start, position);
  }

  private void skipValue(int depth) {
    if (depth > MAX_DEPTH) {
      throw ValueErrors.unsupported("JSON that is nested over " + MAX_DEPTH + " deep");
    }
    char first = peek();
    if (first == '{' || first == '[') {
      char last = first == '{' ? '}' : ']';
      position++;
      if (!take(last)) {
        do {
          if (first == '{') {
            skipString();
            require(take(':'));
          }
          skipValue(depth + 1);
        } while (take(','));
        require(take(last));
      }
    } else if (first == '"') {
      skipString();
    } else if (!takeWord("true") && !takeWord("false") && !takeWord("null")) {
      Matcher number = NUMBER.matcher(text).region(position, text.length());
      require(number.lookingAt());
      position = number.end();
    }
  }

  private void skipString() {
    require(take('"'));
    for (char c = next(); c != '"'; c = next()) {
      require(c >= ' ');
      if (c == '\\') {
        char escape = next();
        require(escape == 'u' || ESCAPES.indexOf(escape) >= 0);
        for (int i = 0; escape == 'u' && i < 4; i++) {
          require(HexFormat.isHexDigit(next()));
        }
      }
    }
  }

  private char next() {
    require(position < text.length());
    return text.charAt(position++);
  }

  /** The next character that is not space, or zero at the end. */
  private char peek() {
    while (position < text.length() && " \t\n\r".indexOf(text.charAt(position)) >= 0) {
      position++;
    }
    return position < text.length() ? text.charAt(position) : 0;
  }

  private boolean take(char expected) {
    boolean found = peek() == expected;
    position += found ? 1 : 0;
    return found;
  }

  private boolean takeWord(String word) {
    boolean found = text.startsWith(word, position);
    position += found ? word.length() : 0;
    return found;
  }

  private void require(boolean wellFormed) {
    if (!wellFormed) {
      throw ValueErrors.syntax(SqlType.JSON, text);
    }
  }
}
