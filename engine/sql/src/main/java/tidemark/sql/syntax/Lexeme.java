package tidemark.sql.syntax;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import tidemark.sql.Errors;
import tidemark.sql.Names;
import tidemark.sql.syntax.Lexer.Kind;

/**
 * A word or symbol of SQL text, for those who look at a text without parsing it.
 *
 * @param text a name folded as SQL folds it, a string's contents, or else the text itself
 * @param keyword the text of a symbol, or of a word that can be a keyword; otherwise empty
 */
public record Lexeme(Kind kind, String text, String keyword) {
  public static final Lexeme END = new Lexeme(Kind.END, "", "");

  private static final Set<String> RESERVED_WORDS = Set.copyOf(Tokens.keywords());

  /** These can be names, but PostgreSQL writes them in quotes. */
  private static final Set<String> TYPE_WORDS =
      Set.of(
          "bigint bit boolean char character coalesce dec decimal exists extract float greatest grouping inout int integer interval least national nchar none nullif numeric out overlay position precision real row setof smallint substring time timestamp treat trim values varchar"
              .split(" ", -1));

  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

  static Lexeme of(Kind kind, String source) {
    String text =
        switch (kind) {
          case WORD, QUOTED_NAME -> Literals.name(source);
          case STRING -> Literals.string(source);
          case NUMBER, PARAMETER, SYMBOL, END -> source;
        };
    return new Lexeme(kind, text, kind == Kind.WORD || kind == Kind.SYMBOL ? text : "");
  }

  public boolean isName() {
    return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
  }

  public boolean isString() {
    return kind == Kind.STRING;
  }

  /** The words that must be quoted to be names. */
  public static Set<String> reservedWords() {
    return RESERVED_WORDS;
  }

  /** Whether it is this keyword, given in lower case, or this symbol. */
  public boolean is(String word) {
    return keyword.equals(word);
  }

  /** A name, in quotes if it needs them. */
  public static String written(String name) {
    return PLAIN_NAME.matcher(name).matches()
            && !RESERVED_WORDS.contains(name)
            && !TYPE_WORDS.contains(name)
        ? name
        : Names.quote(name);
  }

  /** The name in a string such as {@code public."Orders"}, which stands for a relation. */
  public static String relationName(String written) {
    List<Lexeme> parts = Lexemes.of(written).all();
    boolean hasSchema =
        parts.size() == 3 && parts.get(0).text.matches("public|pg_catalog") && parts.get(1).is(".");
    if (parts.size() != (hasSchema ? 3 : 1) || !parts.getLast().isName()) {
      throw Errors.unsupported("this way to name a relation");
    }
    return parts.getLast().text;
  }
}
