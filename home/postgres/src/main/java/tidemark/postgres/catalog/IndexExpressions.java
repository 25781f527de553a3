package tidemark.postgres.catalog;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.sql.catalog.KeyForm;

/**
 * Recognises the expressions of an index that the mirror can keep. It reads their parse trees,
 * since {@code pg_get_indexdef} waits for the table's lock. A mistake here could only give an index
 * that no query uses.
 */
public final class IndexExpressions {
  /**
   * One place in an index's key.
   *
   * @param column its number, or 0 for an expression that the mirror cannot keep
   */
  public record Part(int column, KeyForm form) {}

  /** {@code lower(text)} and {@code upper(text)} have these oids, and {@code jsonb ->> text}. */
  private static final Pattern KEPT =
      Pattern.compile(
          "(?<mapsCase>\\{FUNCEXPR :funcid 87[01] [^{}]*)?(\\{RELABELTYPE :arg )?"
              + "(?<isField>\\{OPEXPR :opno 3477 [^{}]*)?\\{VAR :varno 1 :varattno (?<column>\\d+) "
              + "[^{}]*}( \\{CONST [^{}]*:constvalue \\d+ \\[ (?<field>[-\\d ]+) ])?[^{]*");

  /** The length that comes before the bytes of a constant's text. */
  private static final int HEADER_BYTES = 4;

  private IndexExpressions() {}

  /**
   * @param columns with 0 for each expression
   * @param trees {@code pg_index.indexprs}
   */
  static List<Part> parts(List<Integer> columns, @Nullable String trees) {
    Iterator<String> expressions = split(trees == null ? "" : trees).iterator();
    return columns.stream()
        .map(column -> column == 0 ? part(expressions.next()) : new Part(column, KeyForm.PLAIN))
        .toList();
  }

  private static Part part(String tree) {
    Matcher found = KEPT.matcher(tree);
    if (!found.matches() || (found.group("isField") == null) != (found.group("field") == null)) {
      return new Part(0, KeyForm.PLAIN);
    }
    String field = found.group("field") == null ? null : text(found.group("field").split(" "));
    return new Part(
        Integer.parseInt(found.group("column")),
        new KeyForm(field, found.group("mapsCase") != null));
  }

  private static String text(String[] bytes) {
    ByteWriter text = new ByteWriter();
    for (int i = HEADER_BYTES; i < bytes.length; i++) {
      text.int8(Integer.parseInt(bytes[i]));
    }
    return new String(text.toBytes(), StandardCharsets.UTF_8);
  }

  private static List<String> split(String trees) {
    List<String> all = new ArrayList<>();
    for (int i = 0, depth = 0, start = 0; i < trees.length(); i++) {
      char character = trees.charAt(i);
      if (character == '\\') {
        i++;
      } else if (character == '{' && depth++ == 0) {
        start = i;
      } else if (character == '}' && --depth == 0) {
        all.add(trees.substring(start, i + 1));
      }
    }
    return all;
  }
}
