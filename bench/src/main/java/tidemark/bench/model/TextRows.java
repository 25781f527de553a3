package tidemark.bench.model;

import java.nio.charset.StandardCharsets;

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

  /** Returns the rows and starts afresh. */
  public byte[] take() {
    byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
    text.setLength(0);
    return bytes;
  }
}
