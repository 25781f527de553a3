package tidemark.sql;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** Writes names into SQL text, and keeps them to their length. */
public final class Names {
  private Names() {}

  public static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String quoteAll(List<String> names) {
    return names.stream().map(Names::quote).collect(Collectors.joining(", "));
  }

  /** The whole characters that fit in so many bytes of UTF-8. */
  public static String truncate(String name, int maxBytes) {
    byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
    if (utf8.length <= maxBytes) {
      return name;
    }
    int length = maxBytes;
    while ((utf8[length] & 0xC0) == 0x80) {
      length--;
    }
    return new String(utf8, 0, length, StandardCharsets.UTF_8);
  }
}
