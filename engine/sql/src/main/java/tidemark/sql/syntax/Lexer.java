package tidemark.sql.syntax;

import tidemark.core.SqlException;
import tidemark.sql.Errors;
import tidemark.sql.Limits;

/**
 * Walks SQL text by PostgreSQL's lexical rules. It is written by hand, and allocates nothing, since
 * every simple query passes through it.
 */
public final class Lexer {
  public enum Kind {
    WORD,
    QUOTED_NAME,
    NUMBER,
    STRING,
    PARAMETER,
    SYMBOL,
    END
  }

  private static final String OPERATOR_CHARS = "+-*/<>=~!@#%^&|`?";
  private static final int MAX_LONG_DIGITS = 18;

  private final String text;
  private Kind kind = Kind.END;
  private int start;
  private int end;
  private boolean integral;
  private long token;

  public Lexer(String text) {
    if (text.length() > Limits.STATEMENT_CHARS) {
      throw Errors.limit("SQL text is longer than " + Limits.STATEMENT_CHARS + " characters");
    }
    this.text = text;
  }

  public Kind next() {
    int previousEnd = end;
    boolean afterQuotes = kind == Kind.STRING && peek(-1) == '\'';
    skipSpace();
    if (afterQuotes && peek(0) == '\'' && hasLineBreak(previousEnd)) {
      throw Errors.unsupported("a string that is continued on the next line");
    }
    start = end;
    kind = end == text.length() ? Kind.END : scan(text.charAt(end++));
    return kind;
  }

  public int start() {
    return start;
  }

  public int end() {
    return end;
  }

  public String source() {
    return text.substring(start, end);
  }

  public boolean isSymbol(char symbol) {
    return kind == Kind.SYMBOL && end == start + 1 && text.charAt(start) == symbol;
  }

  /** Whether this is a keyword, which is given in lower case. */
  public boolean isWord(String keyword) {
    if (end - start != keyword.length() || kind != Kind.WORD) {
      return false;
    }
    for (int i = 0; i < keyword.length(); i++) {
      if ((text.charAt(start + i) | ' ') != keyword.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  /** Whether this number has neither a point nor an exponent. */
  boolean isIntegral() {
    return integral;
  }

  /** This number: a {@code Long} if it is an integer that fits, else a {@code BigDecimal}. */
  Object number() {
    return integral && end - start <= MAX_LONG_DIGITS
        ? Long.valueOf(Long.parseLong(text, start, end, 10))
        : Literals.number(source());
  }

  /** The highest token in the comments passed since the last call, or 0. */
  public long takeToken() {
    long taken = token;
    token = 0;
    return taken;
  }

  static boolean isWordPart(char c) {
    return isWordStart(c) || isDigit(c) || c == '$';
  }

  private Kind scan(char first) {
    if ((first | ' ') == 'e' && peek(0) == '\'') {
      end++;
      return quoted('\'', true, Kind.STRING);
    }
    if ((first | ' ') == 'u' && peek(0) == '&' && (peek(1) == '\'' || peek(1) == '"')) {
      // One symbol, so that the grammar does not take it for a name and an operator.
      end += 2;
      return quoted(peek(-1), false, Kind.SYMBOL);
    }
    if (isWordStart(first)) {
      while (isWordPart(peek(0))) {
        end++;
      }
      return Kind.WORD;
    }
    if (isDigit(first) || (first == '.' && isDigit(peek(0)))) {
      return scanNumber(first);
    }
    return switch (first) {
      case '\'' -> quoted('\'', false, Kind.STRING);
      case '"' -> quoted('"', false, Kind.QUOTED_NAME);
      case '$' -> isDigit(peek(0)) ? scanParameter() : scanDollarQuoted();
      case '(', ')', ',', '.', ';' -> Kind.SYMBOL;
      case ':' -> {
        end += peek(0) == ':' ? 1 : 0;
        yield Kind.SYMBOL;
      }
      default -> scanOperator(first);
    };
  }

  private Kind scanNumber(char first) {
    skipDigits();
    integral = first != '.';
    if (integral && peek(0) == '.') {
      integral = false;
      end++;
      skipDigits();
    }
    int sign = peek(1) == '+' || peek(1) == '-' ? 1 : 0;
    if ((peek(0) | ' ') == 'e' && isDigit(peek(1 + sign))) {
      integral = false;
      end += 1 + sign;
      skipDigits();
    }
    boolean radix = first == '0' && end == start + 1 && "xXoObB".indexOf(peek(0)) >= 0;
    if (radix || peek(0) == '_') {
      throw Errors.unsupported("a number with underscores or in another base");
    }
    refuseJunk("numeric literal");
    return Kind.NUMBER;
  }

  private Kind scanParameter() {
    skipDigits();
    refuseJunk("parameter");
    return Kind.PARAMETER;
  }

  private boolean hasLineBreak(int from) {
    return text.indexOf('\n', from, end) >= 0 || text.indexOf('\r', from, end) >= 0;
  }

  private void refuseJunk(String what) {
    if (isWordStart(peek(0))) {
      throw Errors.syntaxNear("trailing junk after " + what, text.substring(start, end + 1));
    }
  }

  private Kind quoted(char quote, boolean backslashes, Kind result) {
    while (end < text.length()) {
      char c = text.charAt(end++);
      if (c == quote && peek(0) != quote) {
        return result;
      }
      end += c == quote || (backslashes && c == '\\') ? 1 : 0;
    }
    throw unterminated(result == Kind.STRING ? "quoted string" : "quoted identifier");
  }

  private Kind scanDollarQuoted() {
    while (isWordStart(peek(0)) || isDigit(peek(0))) {
      end++;
    }
    if (peek(0) != '$') {
      throw Errors.syntaxNear("syntax error", "$");
    }
    String delimiter = text.substring(start, ++end);
    int close = text.indexOf(delimiter, end);
    if (close < 0) {
      throw unterminated("dollar-quoted string");
    }
    end = close + delimiter.length();
    return Kind.STRING;
  }

  private Kind scanOperator(char first) {
    if (OPERATOR_CHARS.indexOf(first) < 0) {
      return Kind.SYMBOL;
    }
    boolean standard = isStandardOperatorChar(first);
    while (OPERATOR_CHARS.indexOf(peek(0)) >= 0 && !atComment()) {
      standard &= isStandardOperatorChar(text.charAt(end++));
    }
    // So that a=-1 compares with a negative number, only a non-standard operator ends in a sign.
    while (standard && end > start + 1 && (peek(-1) == '+' || peek(-1) == '-')) {
      end--;
    }
    return Kind.SYMBOL;
  }

  private void skipSpace() {
    while (true) {
      char c = peek(0);
      if (c == ' ' || c == '\n' || c == '\t' || c == '\r' || c == '\f') {
        end++;
      } else if (!atComment()) {
        return;
      } else if (c == '/') {
        skipBlockComment();
      } else {
        while (end < text.length() && peek(0) != '\n' && peek(0) != '\r') {
          end++;
        }
      }
    }
  }

  private boolean atComment() {
    char c = peek(0);
    return (c == '-' && peek(1) == '-') || (c == '/' && peek(1) == '*');
  }

  private void skipBlockComment() {
    start = end;
    int depth = 0;
    do {
      if (end >= text.length()) {
        throw unterminated("/* comment");
      }
      if (peek(0) == '/' && peek(1) == '*') {
        depth++;
        end++;
      } else if (peek(0) == '*' && peek(1) == '/') {
        depth--;
        end++;
      }
      end++;
    } while (depth > 0);
    token = GivenToken.higher(token, Literals.tokenInComment(text, start + 2, end - 2));
  }

  private SqlException unterminated(String what) {
    return Errors.syntaxNear("unterminated " + what, text.substring(start));
  }

  private void skipDigits() {
    while (isDigit(peek(0))) {
      end++;
    }
  }

  private char peek(int ahead) {
    return end + ahead < text.length() ? text.charAt(end + ahead) : 0;
  }

  private static boolean isStandardOperatorChar(char c) {
    return "+-*/<>=".indexOf(c) >= 0;
  }

  private static boolean isWordStart(char c) {
    return ((c | ' ') >= 'a' && (c | ' ') <= 'z') || c == '_' || c >= 0x80;
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }
}
