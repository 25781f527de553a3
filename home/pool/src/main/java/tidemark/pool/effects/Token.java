package tidemark.pool.effects;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import tidemark.core.SqlException;
import tidemark.sql.syntax.Lexer;

/**
 * A piece of SQL text.
 *
 * @param text a name as the catalog spells it, or a string's value
 */
record Token(Lexer.Kind kind, String text) {
  static final Token END = new Token(Lexer.Kind.END, "");

  private static final int MAX_NAME_BYTES = 63;

  /** Notes in {@code code} if PostgreSQL may read the text otherwise. */
  static List<Token> split(String sql, Code code) {
    List<Token> tokens = new ArrayList<>();
    Lexer lexer = new Lexer(sql);
    while (lexer.end() < sql.length()) {
      try {
        Lexer.Kind kind = lexer.next();
        if (kind != Lexer.Kind.END) {
          tokens.add(of(kind, lexer.source()));
        }
      } catch (SqlException _) {
        // The lexer has moved on. Only a backslash can make it lose track of the quotes.
        if (sql.indexOf('\\') >= 0) {
          code.effects.add(Effect.RUNS_UNREAD_CODE);
        }
      }
    }
    return tokens;
  }

  private static Token of(Lexer.Kind kind, String source) {
    return switch (kind) {
      case WORD -> new Token(kind, shorten(Code.fold(source)));
      case QUOTED_NAME -> new Token(kind, shorten(unquote(source, 0, "\"")));
      case STRING -> new Token(kind, valueOf(source));
      case SYMBOL ->
          source.regionMatches(true, 0, "u&\"", 0, 3)
              ? new Token(Lexer.Kind.QUOTED_NAME, Code.ANY_NAME)
              : source.regionMatches(true, 0, "u&'", 0, 3)
                  ? new Token(Lexer.Kind.STRING, "\\")
                  : new Token(kind, source);
      case NUMBER, PARAMETER, END -> new Token(kind, source);
    };
  }

  /** An escape that matters to no reader of code is undone. Any other keeps its backslash. */
  private static String valueOf(String source) {
    if (source.charAt(0) == '$') {
      int tag = source.indexOf('$', 1) + 1;
      return source.substring(tag, source.length() - tag);
    }
    if (source.charAt(0) == '\'') {
      return unquote(source, 0, "'");
    }
    return source.contains("\\\\")
        ? source
        : unquote(source.replace("\\'", "''").replace("\\n", "\n").replace("\\t", " "), 1, "'");
  }

  private static String unquote(String source, int start, String quote) {
    return source.substring(start + 1, source.length() - 1).replace(quote + quote, quote);
  }

  private static String shorten(String name) {
    if (name.length() <= MAX_NAME_BYTES / 3) {
      return name;
    }
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    int end = Math.min(bytes.length, MAX_NAME_BYTES);
    while (end < bytes.length && (bytes[end] & 0xC0) == 0x80) {
      end--;
    }
    return new String(bytes, 0, end, StandardCharsets.UTF_8);
  }

  boolean isName() {
    return kind == Lexer.Kind.WORD || kind == Lexer.Kind.QUOTED_NAME;
  }

  boolean isString() {
    return kind == Lexer.Kind.STRING;
  }

  /** The keyword or symbol that it is, or else empty. */
  String syntax() {
    return kind == Lexer.Kind.WORD || kind == Lexer.Kind.SYMBOL ? text : "";
  }

  boolean is(String keywordOrSymbol) {
    return syntax().equals(keywordOrSymbol);
  }
}
