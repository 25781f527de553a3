package tidemark.sql.bind;

import java.util.BitSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Lexer;

/**
 * A parameter takes its type from its first use, but some parts of a query are bound in another
 * order than PostgreSQL's. A type that was found out of turn is not settled: the next use finds one
 * anew, and the query is passed through or refused if they differ.
 */
final class ParameterOrder {
  private final String sql;
  private final boolean isMirror;
  private final BitSet settled = new BitSet();

  /** Those that have been given a type within the innermost {@link #whole}. */
  private BitSet found = new BitSet();

  private @Nullable Boolean mayCompareRows;

  ParameterOrder(String sql, boolean isMirror) {
    this.isMirror = isMirror;
    this.sql = sql;
  }

  void settle(int parameter) {
    settled.set(parameter);
    found.set(parameter);
  }

  boolean isSettled(int parameter) {
    return settled.get(parameter);
  }

  BitSet mark() {
    return (BitSet) settled.clone();
  }

  /** Binds a part that PostgreSQL would have read at the mark, and adds its types to that. */
  <T> T at(BitSet mark, Supplier<T> bind) {
    BitSet since = mark();
    settled.and(mark);
    T bound = whole(bind);
    mark.or(settled);
    settled.or(since);
    return bound;
  }

  /** Binds a part that is in its turn, in whatever order its own parts are bound. */
  <T> T whole(Supplier<T> bind) {
    BitSet outer = found;
    found = new BitSet();
    T bound = bind.get();
    settled.or(found);
    found.or(outer);
    return bound;
  }

  /** Binds a part that PostgreSQL comes to later. */
  <T> T early(Supplier<T> bind) {
    BitSet before = mark();
    T bound = bind.get();
    settled.and(before);
    return bound;
  }

  /** Rows are compared field by field, but PostgreSQL reads all of the left one first. */
  <T> T rightSide(Supplier<T> bind) {
    if (mayCompareRows == null) {
      Lexemes words = Lexemes.of(sql);
      mayCompareRows =
          IntStream.range(0, words.size())
              .anyMatch(i -> mayJoinRows(words, i) && (isMirror || followsParameter(words, i)));
    }
    return mayCompareRows ? early(bind) : bind.get();
  }

  /** Whether the parentheses before an operator hold a parameter. */
  private static boolean followsParameter(Lexemes words, int operator) {
    int at = words.at(operator - 1).is("not") ? operator - 2 : operator - 1;
    int depth = 0;
    do {
      depth += words.at(at).is(")") ? 1 : words.at(at).is("(") ? -1 : 0;
      at--;
    } while (depth > 0 && at >= 0 && words.at(at).kind() != Lexer.Kind.PARAMETER);
    return depth > 0;
  }

  private static boolean mayJoinRows(Lexemes words, int at) {
    boolean isList = words.at(at).is("in");
    return (words.at(at - 1).is(")") || words.at(at - 1).is("not"))
        && (isList || words.at(at).text().matches("[<>=!]+"))
        && words.at(at + (isList ? 2 : 1)).keyword().matches("\\(|row");
  }
}
