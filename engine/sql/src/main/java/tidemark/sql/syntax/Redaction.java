package tidemark.sql.syntax;

/** Makes SQL text fit to show to people who may not see the data. */
public final class Redaction {
  private Redaction() {}

  /** The statement on one line, with {@code ?} for each string and number, and no comments. */
  public static String withoutValues(String sql) {
    StringBuilder shown = new StringBuilder();
    Lexer lexer = new Lexer(sql);
    int lastEnd = 0;
    for (Lexer.Kind kind = lexer.next(); kind != Lexer.Kind.END; kind = lexer.next()) {
      if (lexer.start() > lastEnd && !shown.isEmpty()) {
        shown.append(' ');
      }
      shown.append(kind == Lexer.Kind.STRING || kind == Lexer.Kind.NUMBER ? "?" : lexer.source());
      lastEnd = lexer.end();
    }
    return shown.toString();
  }
}
