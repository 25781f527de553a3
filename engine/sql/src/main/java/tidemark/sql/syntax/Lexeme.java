package tidemark.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import tidemark.sql.Errors;
import tidemark.sql.Names;

/**
 * A word or symbol of SQL text, for those who look at a text without parsing it.
 *
 * @param value a name folded as SQL folds it, a string's contents, or else the text itself
 */
public record Lexeme(Kind kind, String value) {
  private static final Set<String> RESERVED_WORDS = Set.copyOf(Tokens.keywords());

  /** These can be names, but PostgreSQL writes them in quotes. */
  private static final Set<String> TYPE_WORDS =
      Set.of(
          "bigint bit boolean char character coalesce dec decimal exists extract float greatest grouping inout int integer interval least national nchar none nullif numeric out overlay position precision real row setof smallint substring time timestamp treat trim values varchar"
              .split(" ", -1));

  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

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
    List<Lexeme> parts = of(written);
    boolean hasSchema =
        parts.size() == 3
            && parts.get(0).value.matches("public|pg_catalog")
            && parts.get(1).is(".");
    if (parts.size() != (hasSchema ? 3 : 1)
        || (parts.getLast().kind != Kind.WORD && parts.getLast().kind != Kind.QUOTED_NAME)) {
      throw Errors.unsupported("this way to name a relation");
    }
    return parts.getLast().value;
  }
}
