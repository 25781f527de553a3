package tidemark.core;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The text of a one-dimensional array, such as <code>{1,"two words",NULL}</code>. */
final class ArrayText {
  private final String text;
  private int position;

  private ArrayText(String text) {
    this.text = text;
  }

  static List<@Nullable Object> parse(SqlType element, String text, ZoneId zone) {
    List<@Nullable Object> values = new ArrayList<>();
    ArrayText in = new ArrayText(text);
    if (in.take('[')) {
      throw ValueErrors.unsupported("an array with explicit bounds");
    }
    in.require(in.take('{'));
    if (!in.take('}')) {
      do {
        ValueErrors.checkArrayLength(values.size() + 1);
        String item = in.item();
        values.add(item == null ? null : TextFormat.parse(element, item, zone));
      } while (in.take(','));
      in.require(in.take('}'));
    }
    in.skipSpace();
    in.require(in.position == text.length());
    return values;
  }

  static void write(ByteWriter out, SqlType element, List<?> values, ZoneId zone) {
    out.int8('{');
    for (int i = 0; i < values.size(); i++) {
      if (i > 0) {
        out.int8(',');
      }
      Object value = values.get(i);
      TextFormat.write(
          out, value == null ? "NULL" : quoted(TextFormat.format(element, value, zone)));
    }
    out.int8('}');
  }

  static String quoted(String item) {
    boolean plain =
        !item.isEmpty()
            && !item.equalsIgnoreCase("null")
            && item.chars().noneMatch(c -> TextFormat.isSpace(c) || "{},\"\\".indexOf(c) >= 0);
    return plain ? item : '"' + item.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  private @Nullable String item() {
    if (take('{')) {
      throw ValueErrors.unsupported("an array of arrays");
    }
    StringBuilder item = new StringBuilder();
    if (take('"')) {
      for (char next = next(); next != '"'; next = next()) {
        item.append(next == '\\' ? next() : next);
      }
      return item.toString();
    }
    int kept = 0;
    boolean escaped = false;
    for (char next = next(); next != ',' && next != '}'; next = next()) {
      require(next != '"' && next != '{');
      escaped |= next == '\\';
      item.append(next == '\\' ? next() : next);
      if (!TextFormat.isSpace(next)) {
        kept = item.length();
      }
    }
    position--;
    require(kept > 0);
    String bare = item.substring(0, kept);
    return !escaped && bare.equalsIgnoreCase("null") ? null : bare;
  }

  private char next() {
    require(position < text.length());
    return text.charAt(position++);
  }

  private boolean take(char expected) {
    skipSpace();
    boolean found = position < text.length() && text.charAt(position) == expected;
    if (found) {
      position++;
    }
    return found;
  }

  private void skipSpace() {
    while (position < text.length() && TextFormat.isSpace(text.charAt(position))) {
      position++;
    }
  }

  private void require(boolean wellFormed) {
    if (!wellFormed) {
      throw new SqlException("22P02", "malformed array literal: " + ValueErrors.quote(text));
    }
  }
}
