package tidemark.core;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shows an index key, or the bound of a range, as users write its values. */
public final class KeyText {
  private KeyText() {}

  /**
   * The whole columns that the bytes start with, then the start of a text that {@code LIKE} gave.
   */
  public static List<String> of(byte[] key, List<SqlType> types, ZoneId zone) {
    List<String> literals = new ArrayList<>();
    List<@Nullable Object> values = Keys.decode(key);
    for (int i = 0; i < Math.min(values.size(), types.size()); i++) {
      literals.add(literal(values.get(i), types.get(i), zone));
    }
    String prefix = Keys.trailingTextPrefix(key);
    if (prefix != null) {
      literals.add(quoted(prefix) + "...");
    }
    return literals;
  }

  private static String literal(@Nullable Object value, SqlType type, ZoneId zone) {
    if (value == null || value instanceof Boolean) {
      return String.valueOf(value);
    }
    String text = value instanceof String own ? own : TextFormat.format(type, value, zone);
    return type.isNumber() ? text : quoted(text);
  }

  private static String quoted(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}
