package tidemark.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A word or symbol of SQL text, for parsers outside this module.
 *
 * @param value a name folded as SQL folds it, a string's contents, or else the text itself
 */
public record Lexeme(Kind kind, String value) {
  private static final Set<String> RESERVED_WORDS = Set.copyOf(Tokens.keywords());

  /** What a lexeme is. */
  public enum Kind {
    WORD,
    QUOTED_NAME,
    NUMBER,
    STRING,
    PARAMETER,
    SYMBOL
  }

  public static List<Lexeme> of(String sql) {
    List<Lexeme> lexemes = new ArrayList<>();
    Lexer lexer = new Lexer(sql);
    for (Lexer.Kind next = lexer.next(); next != Lexer.Kind.END; next = lexer.next()) {
      String value =
          switch (next) {
            case WORD, QUOTED_NAME -> Literals.name(lexer.source());
            case STRING -> Literals.string(lexer.source());
            default -> lexer.source();
          };
      lexemes.add(new Lexeme(Kind.valueOf(next.name()), value));
    }
    return lexemes;
  }

  /** The words that must be quoted to be names. */
  public static Set<String> reservedWords() {
    return RESERVED_WORDS;
  }

  /** Whether it is this keyword, given in lower case, or this symbol. */
  public boolean is(String word) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && value.equals(word);
  }
}
