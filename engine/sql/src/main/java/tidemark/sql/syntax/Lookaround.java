package tidemark.sql.syntax;

import static tidemark.sql.grammar.SqlGrammar.ALL;
import static tidemark.sql.grammar.SqlGrammar.AS;
import static tidemark.sql.grammar.SqlGrammar.CLOSE;
import static tidemark.sql.grammar.SqlGrammar.COPY;
import static tidemark.sql.grammar.SqlGrammar.DISTINCT;
import static tidemark.sql.grammar.SqlGrammar.DOT;
import static tidemark.sql.grammar.SqlGrammar.EXCEPT;
import static tidemark.sql.grammar.SqlGrammar.EXISTS;
import static tidemark.sql.grammar.SqlGrammar.FETCH;
import static tidemark.sql.grammar.SqlGrammar.INTERSECT;
import static tidemark.sql.grammar.SqlGrammar.INTO;
import static tidemark.sql.grammar.SqlGrammar.LIMIT;
import static tidemark.sql.grammar.SqlGrammar.NAME;
import static tidemark.sql.grammar.SqlGrammar.OFFSET;
import static tidemark.sql.grammar.SqlGrammar.ON;
import static tidemark.sql.grammar.SqlGrammar.OPEN;
import static tidemark.sql.grammar.SqlGrammar.ORDER;
import static tidemark.sql.grammar.SqlGrammar.ROW;
import static tidemark.sql.grammar.SqlGrammar.SELECT;
import static tidemark.sql.grammar.SqlGrammar.TABLE;
import static tidemark.sql.grammar.SqlGrammar.UNION;
import static tidemark.sql.grammar.SqlGrammar.VALUES;
import static tidemark.sql.grammar.SqlGrammar.VALUE_LIST;
import static tidemark.sql.grammar.SqlGrammar.WITH;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;
import tidemark.core.Comparisons;
import tidemark.sql.grammar.SqlGrammar;

/**
 * Retypes the tokens whose meaning depends on their neighbours, so that the grammar looks ahead
 * little.
 */
final class Lookaround {
  private static final Map<String, Integer> BEFORE_PARENTHESIS =
      Map.of(
          "values", VALUE_LIST,
          "row", SqlGrammar.ROW_CALL,
          "extract", SqlGrammar.EXTRACT_CALL,
          "position", SqlGrammar.POSITION_CALL,
          "substring", SqlGrammar.SUBSTRING_CALL,
          "trim", SqlGrammar.TRIM_CALL);

  /** After these, a word before a parenthesis names a table. */
  private static final Set<Integer> BEFORE_TABLE = Set.of(DOT, AS, INTO, TABLE, EXISTS, COPY);

  private static final Set<Integer> SET_OPERATORS = Set.of(UNION, INTERSECT, EXCEPT);
  private static final Set<Integer> QUERY_ENDINGS = Set.of(ORDER, LIMIT, OFFSET, FETCH);

  private static final Set<Integer> OPERATORS =
      Set.of(SqlGrammar.OPERATOR, SqlGrammar.EQUALS, SqlGrammar.COMPARISON);

  private final List<CommonToken> tokens;

  private Lookaround(List<CommonToken> tokens) {
    this.tokens = tokens;
  }

  static void refine(List<CommonToken> tokens) {
    Lookaround text = new Lookaround(tokens);
    text.unwrapOperators();
    Deque<Integer> open = new ArrayDeque<>();
    for (int i = 0; i < tokens.size(); i++) {
      if (text.type(i) == OPEN) {
        text.refineWord(i - 1);
        open.push(i);
      } else if (text.type(i) == CLOSE && !open.isEmpty()) {
        int start = open.pop();
        if (text.isOperand(start, i) && text.holdsQuery(start)) {
          tokens.get(start).setType(SqlGrammar.OPEN_QUERY);
        }
      }
    }
  }

  /**
   * {@code OPERATOR(pg_catalog.~)} becomes one token. Written so, even {@code =} binds as {@code ~}
   * does. An equality of any other schema keeps that before its symbol.
   */
  private void unwrapOperators() {
    int kept = 0;
    for (int i = 0; i < tokens.size(); i++) {
      boolean isWrapped =
          type(i + 1) == OPEN
              && type(i + 3) == DOT
              && OPERATORS.contains(type(i + 4))
              && type(i + 5) == CLOSE
              && tokens.get(i).getText().equalsIgnoreCase("operator")
              && takeSchema(tokens.get(i + 2), tokens.get(i + 4));
      tokens.set(kept++, tokens.get(isWrapped ? i + 4 : i));
      i += isWrapped ? 5 : 0;
    }
    tokens.subList(kept, tokens.size()).clear();
  }

  private static boolean takeSchema(Token schema, CommonToken operator) {
    if (!schema.getText().equalsIgnoreCase("pg_catalog")) {
      if (schema.getType() != NAME || !operator.getText().matches("=|<>")) {
        return false;
      }
      operator.setText(Literals.name(schema.getText()) + "." + operator.getText());
    }
    operator.setType(SqlGrammar.OPERATOR);
    return true;
  }

  private void refineWord(int at) {
    boolean namesTable =
        BEFORE_TABLE.contains(type(at - 1)) || (type(at - 1) == ON && type(0) == SqlGrammar.CREATE);
    if (!namesTable && (type(at) == NAME || type(at) == VALUES || type(at) == ROW)) {
      CommonToken word = tokens.get(at);
      word.setType(
          BEFORE_PARENTHESIS.getOrDefault(Comparisons.lower(word.getText()), word.getType()));
    }
  }

  /**
   * Whether a query in these parentheses would be part of a larger one, and not a value or table.
   */
  private boolean isOperand(int open, int close) {
    int before = type(open - 1);
    int after = type(close + 1);
    boolean first = before == OPEN;
    return open == 0
        || SET_OPERATORS.contains(before == ALL || before == DISTINCT ? type(open - 2) : before)
        || ((first || before == CLOSE) && SET_OPERATORS.contains(after))
        || (first && QUERY_ENDINGS.contains(after));
  }

  private boolean holdsQuery(int open) {
    int first = open;
    while (type(first) == OPEN || type(first) == SqlGrammar.OPEN_QUERY) {
      first++;
    }
    return type(first) == SELECT || type(first) == WITH || type(first) == VALUE_LIST;
  }

  private int type(int index) {
    return index < 0 || index >= tokens.size() ? Token.EOF : tokens.get(index).getType();
  }
}
