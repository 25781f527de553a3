package tidemark.sql.syntax;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.grammar.SqlGrammar;

/** Gives the lexer's output the grammar's token types. */
final class Tokens {
  private static final List<String> NILADIC =
      List.of(
          "current_catalog",
          "current_date",
          "current_role",
          "current_schema",
          "current_time",
          "current_timestamp",
          "current_user",
          "localtime",
          "localtimestamp",
          "session_user",
          "user");

  /** If these could be names, an unsupported clause would be read as an alias. */
  private static final String RESERVED =
      "analyse analyze asymmetric authorization binary collation concurrently foreign freeze full grant initially natural overlaps placing references similar symmetric tablesample variadic verbose";

  private static final Map<String, Integer> WORDS = words();

  private Tokens() {}

  static List<Token> of(String sql) {
    List<CommonToken> tokens = new ArrayList<>();
    Lexer lexer = new Lexer(sql);
    int depth = 0;
    for (Lexer.Kind kind = lexer.next(); kind != Lexer.Kind.END; kind = lexer.next()) {
      String source = lexer.source();
      CommonToken token = new CommonToken(type(kind, lexer, source), source);
      token.setStartIndex(lexer.start());
      token.setStopIndex(lexer.end() - 1);
      tokens.add(token);
      depth += lexer.isSymbol('(') ? 1 : lexer.isSymbol(')') ? -1 : 0;
      if (depth > Limits.NESTING) {
        throw Errors.tooDeep();
      }
      if (tokens.size() > Limits.STATEMENT_TOKENS) {
        throw tooMany();
      }
    }
    Lookaround.refine(tokens);
    return List.copyOf(tokens);
  }

  /** The words, in lower case, that must be quoted to be names. */
  static Set<String> keywords() {
    // The grammar lists its reserved words first, and ABORT is the first of the others.
    Set<String> reserved = new TreeSet<>(WORDS.keySet());
    reserved.removeIf(word -> WORDS.getOrDefault(word, 0) >= SqlGrammar.ABORT);
    return reserved;
  }

  static SqlException tooMany() {
    return Errors.limit("statement has more than " + Limits.STATEMENT_TOKENS + " tokens");
  }

  private static int type(Lexer.Kind kind, Lexer lexer, String source) {
    return switch (kind) {
      case WORD -> WORDS.getOrDefault(Comparisons.lower(source), SqlGrammar.NAME);
      case QUOTED_NAME -> SqlGrammar.QUOTED_NAME;
      case NUMBER -> lexer.isIntegral() ? SqlGrammar.INTEGER : SqlGrammar.DECIMAL;
      case STRING -> SqlGrammar.STRING;
      case PARAMETER -> SqlGrammar.PARAMETER;
      case SYMBOL -> symbol(source);
      case END -> Token.EOF;
    };
  }

  private static int symbol(String source) {
    return switch (source) {
      case "(" -> SqlGrammar.OPEN;
      case ")" -> SqlGrammar.CLOSE;
      case "[" -> SqlGrammar.OPEN_BRACKET;
      case "]" -> SqlGrammar.CLOSE_BRACKET;
      case "," -> SqlGrammar.COMMA;
      case "." -> SqlGrammar.DOT;
      case "::" -> SqlGrammar.COLONS;
      case "+" -> SqlGrammar.PLUS;
      case "-" -> SqlGrammar.MINUS;
      case "*" -> SqlGrammar.STAR;
      case "/" -> SqlGrammar.SLASH;
      case "%" -> SqlGrammar.PERCENT;
      case "^" -> SqlGrammar.CARET;
      case "||",
          "->",
          "->>",
          "#>",
          "#>>",
          "@>",
          "<@",
          "&&",
          "?",
          "?|",
          "?&",
          "~",
          "~*",
          "!~",
          "!~*",
          "~~",
          "~~*",
          "!~~",
          "!~~*",
          "@?",
          "@@",
          "&<",
          "&>",
          "-|-",
          "&",
          "|" ->
          SqlGrammar.OPERATOR;
      case "=" -> SqlGrammar.EQUALS;
      case "=>" -> SqlGrammar.ARROW;
      case "<>", "!=", "<", "<=", ">", ">=" -> SqlGrammar.COMPARISON;
      default -> SqlGrammar.OTHER_SYMBOL;
    };
  }

  private static Map<String, Integer> words() {
    Map<String, Integer> words = new HashMap<>();
    int last = SqlGrammar.VOCABULARY.getMaxTokenType();
    for (int type = SqlGrammar.OTHER_SYMBOL + 1; type <= last; type++) {
      words.put(Comparisons.lower(SqlGrammar.VOCABULARY.getSymbolicName(type)), type);
    }
    NILADIC.forEach(word -> words.put(word, SqlGrammar.NILADIC));
    for (String word : RESERVED.split(" ", -1)) {
      words.put(word, SqlGrammar.RESERVED);
    }
    return words;
  }
}
