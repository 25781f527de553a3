package tidemark.sql;

import java.util.List;
import java.util.stream.Collectors;

/** Writes names into SQL text and into messages. */
final class Names {
  private Names() {}

  static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  static String quoteAll(List<String> names) {
    return names.stream().map(Names::quote).collect(Collectors.joining(", "));
  }
}
