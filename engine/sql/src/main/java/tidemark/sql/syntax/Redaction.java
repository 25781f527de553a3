package tidemark.sql.syntax;

import java.util.List;
import java.util.regex.Pattern;
import tidemark.core.SqlException;

/** Makes SQL text fit to show to people who may not see the data. */
public final class Redaction {
  public static final int MAX_SHAPE_CHARS = 2_000;

  /** What {@link #shorten} puts in place of the middle. */
  public static final Pattern GAP = Pattern.compile(" …#\\p{XDigit}{8}… ");

  /** Statements that agree for this long have one shape. */
  private static final int MAX_SCANNED_CHARS = 64 << 10;

  /** In these statements, {@code SET} may give a setting a value. */
  private static final List<String> VERBS_WITH_SET = List.of("set", "alter", "create");

  private static final Pattern LIST = Pattern.compile("\\?(?:, ?\\?)++");
  private static final Pattern ROWS = Pattern.compile("(\\(\\?(?:, \\.{3})?\\))(?:, ?\\1)++");

  private Redaction() {}

  /**
   * What statements have in common that differ only in their values, or in how many a list has. It
   * ends in an ellipsis where the text cannot be read on.
   */
  public static String shapeOf(String sql) {
    String lists = LIST.matcher(withoutValues(sql)).replaceAll("?, ...");
    return shorten(ROWS.matcher(lists).replaceAll("$1, ..."), MAX_SHAPE_CHARS);
  }

  /** Leaves out the middle of a long text. A hash of the whole keeps different texts apart. */
  public static String shorten(String text, int maxChars) {
    if (text.length() <= maxChars) {
      return text;
    }
    String gap = " …#%08x… ".formatted(text.hashCode());
    int kept = (maxChars - gap.length()) / 2;
    return (text.substring(0, kept) + gap + text.substring(text.length() - kept))
        .replaceAll("\\p{Cs}", "");
  }

  /** The statement on one line, with {@code ?} for each value, and no comments. */
  public static String withoutValues(String whole) {
    String sql = whole.substring(0, Math.min(whole.length(), MAX_SCANNED_CHARS));
    StringBuilder shown = new StringBuilder();
    Lexer lexer = new Lexer(sql);
    int lastEnd = 0;
    boolean isFirst = true;
    boolean mayHoldSet = false;
    boolean isInSet = false;
    boolean isInSetValue = false;
    try {
      for (Lexer.Kind kind = lexer.next(); kind != Lexer.Kind.END; kind = lexer.next()) {
        if (lexer.start() > lastEnd && !shown.isEmpty()) {
          shown.append(' ');
        }
        switch (kind) {
          case STRING, NUMBER, PARAMETER -> shown.append('?');
          case WORD, QUOTED_NAME -> shown.append(isInSetValue ? "?" : lexer.source());
          // The lexer gives a string with Unicode escapes as a symbol.
          default -> {
            String symbol = lexer.source();
            boolean isValue = symbol.endsWith("'") || (isInSetValue && symbol.endsWith("\""));
            shown.append(isValue ? "?" : symbol);
          }
        }
        // A setting takes a bare word as its value too.
        mayHoldSet = isFirst ? VERBS_WITH_SET.stream().anyMatch(lexer::isWord) : mayHoldSet;
        isInSet = mayHoldSet && (lexer.isWord("set") || (isInSet && !isFirst));
        isFirst = lexer.isSymbol(';');
        isInSetValue =
            !isFirst
                && (isInSetValue
                    || (isInSet
                        && (lexer.isWord("to") || lexer.isWord("zone") || lexer.isSymbol('='))));
        lastEnd = lexer.end();
      }
    } catch (SqlException _) {
      return shown.append(" …").toString();
    }
    boolean endsInSemicolon = !shown.isEmpty() && shown.charAt(shown.length() - 1) == ';';
    return shown.substring(0, shown.length() - (endsInSemicolon ? 1 : 0)).stripTrailing();
  }
}
