package tidemark.bench.model;

import java.nio.charset.StandardCharsets;
import java.util.StringJoiner;

/** Rows in COPY's text format. Values must hold no tab, newline or backslash. */
public final class TextRows {
  public static final String NULL = "\\N";

  private final StringBuilder text = new StringBuilder();

  public void add(Object... values) {
    for (Object value : values) {
      switch (value) {
        case Integer number -> text.append(number.intValue());
        case Long number -> text.append(number.longValue());
        default -> text.append(value);
      }
      text.append('\t');
    }
    text.setCharAt(text.length() - 1, '\n');
  }

  /** The values from {@code first} on, as one value that {@link #add} writes the same way. */
  static String join(Object[] values, int first) {
    var joined = new StringJoiner("\t");
    for (int i = first; i < values.length; i++) {
      joined.add(values[i].toString());
    }
    return joined.toString();
  }

  /** Returns the rows and starts afresh. */
  public byte[] take() {
    byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
    text.setLength(0);
    return bytes;
  }
}
