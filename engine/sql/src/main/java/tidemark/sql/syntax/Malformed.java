package tidemark.sql.syntax;

import static tidemark.sql.grammar.SqlGrammar.ALL;
import static tidemark.sql.grammar.SqlGrammar.AND;
import static tidemark.sql.grammar.SqlGrammar.AS;
import static tidemark.sql.grammar.SqlGrammar.CLOSE;
import static tidemark.sql.grammar.SqlGrammar.COMMA;
import static tidemark.sql.grammar.SqlGrammar.COMPARISON;
import static tidemark.sql.grammar.SqlGrammar.DECIMAL;
import static tidemark.sql.grammar.SqlGrammar.DISTINCT;
import static tidemark.sql.grammar.SqlGrammar.DOT;
import static tidemark.sql.grammar.SqlGrammar.EQUALS;
import static tidemark.sql.grammar.SqlGrammar.FROM;
import static tidemark.sql.grammar.SqlGrammar.GROUP;
import static tidemark.sql.grammar.SqlGrammar.HAVING;
import static tidemark.sql.grammar.SqlGrammar.INTEGER;
import static tidemark.sql.grammar.SqlGrammar.LIMIT;
import static tidemark.sql.grammar.SqlGrammar.MINUS;
import static tidemark.sql.grammar.SqlGrammar.NAME;
import static tidemark.sql.grammar.SqlGrammar.NILADIC;
import static tidemark.sql.grammar.SqlGrammar.OFFSET;
import static tidemark.sql.grammar.SqlGrammar.OPEN;
import static tidemark.sql.grammar.SqlGrammar.OPEN_QUERY;
import static tidemark.sql.grammar.SqlGrammar.OR;
import static tidemark.sql.grammar.SqlGrammar.ORDER;
import static tidemark.sql.grammar.SqlGrammar.PERCENT;
import static tidemark.sql.grammar.SqlGrammar.PLUS;
import static tidemark.sql.grammar.SqlGrammar.RESERVED;
import static tidemark.sql.grammar.SqlGrammar.RETURNING;
import static tidemark.sql.grammar.SqlGrammar.SELECT;
import static tidemark.sql.grammar.SqlGrammar.SLASH;
import static tidemark.sql.grammar.SqlGrammar.STAR;
import static tidemark.sql.grammar.SqlGrammar.WHERE;

import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.Token;

/**
 * Recognizes common slips that no version of PostgreSQL takes. It may miss any, but must never
 * claim valid SQL.
 */
final class Malformed {
  private static final Set<Integer> NUMBERS = Set.of(INTEGER, DECIMAL);
  private static final Set<Integer> OPERATORS =
      Set.of(PLUS, MINUS, SLASH, PERCENT, EQUALS, COMPARISON);

  /** What ends an expression, and so cannot begin one. */
  private static final Set<Integer> CLOSERS =
      Set.of(COMMA, CLOSE, FROM, WHERE, GROUP, HAVING, ORDER, LIMIT, AND, OR);

  /** Words that must be followed by something, and cannot be a label without {@code AS}. */
  private static final Set<Integer> OPENERS = Set.of(FROM, WHERE, HAVING, LIMIT, OFFSET);

  private static final Set<Integer> CLAUSES = Set.of(SELECT, RETURNING, FROM, WHERE);

  private final List<Token> tokens;

  private Malformed(List<Token> tokens) {
    this.tokens = tokens;
  }

  /** The grammar has taken all the tokens before {@code at}, which is past the last at the end. */
  static boolean isCertain(List<Token> tokens, int at) {
    Malformed text = new Malformed(tokens);
    return text.isUnbalanced() || (at == tokens.size() ? text.isCutShort() : text.isSlip(at));
  }

  private boolean isUnbalanced() {
    int depth = 0;
    for (int i = 0; i < tokens.size() && depth >= 0; i++) {
      depth += nesting(i);
    }
    return depth != 0;
  }

  /**
   * Only a select list can end where the grammar wants more: it can be empty, or end in a label.
   */
  private boolean isCutShort() {
    int last = tokens.size() - 1;
    boolean endsInWord = type(last) == NILADIC || type(last) == RESERVED || type(last) >= ALL;
    int depth = 0;
    for (int i = last; i >= 0 && endsInWord; i--) {
      depth += nesting(i);
      if (depth == 0 && isKeyword(i, CLAUSES) && type(i - 1) != DISTINCT) {
        return type(i) != SELECT && type(i) != RETURNING;
      }
    }
    return true;
  }

  private boolean isSlip(int at) {
    int before = type(at - 1);
    int here = type(at);
    boolean wantsValue =
        before == COMMA
            || OPERATORS.contains(before)
            || (at > 0 && tokens.get(at - 1).getText().equals("||"))
            || isKeyword(at - 1, OPENERS);
    boolean isPlaceholder =
        tokens.get(at).getText().equals("?")
            && (at + 1 == tokens.size() || CLOSERS.contains(type(at + 1)));
    return (NUMBERS.contains(before) && NUMBERS.contains(here))
        || (wantsValue && (CLOSERS.contains(here) || isPlaceholder))
        || (before == STAR && isKeyword(at - 2, Set.of(SELECT)) && here == NAME)
        || chainsComparisons(at);
  }

  /** As in {@code a < b < c}. */
  private boolean chainsComparisons(int at) {
    return type(at) == COMPARISON
        && type(at - 2) == COMPARISON
        && (NUMBERS.contains(type(at - 1)) || type(at - 1) == NAME);
  }

  /** After {@code AS} or a dot, a keyword is a name. */
  private boolean isKeyword(int index, Set<Integer> keywords) {
    return keywords.contains(type(index)) && type(index - 1) != AS && type(index - 1) != DOT;
  }

  private int nesting(int index) {
    return type(index) == OPEN || type(index) == OPEN_QUERY ? 1 : type(index) == CLOSE ? -1 : 0;
  }

  private int type(int index) {
    return index < 0 ? Token.EOF : tokens.get(index).getType();
  }
}
