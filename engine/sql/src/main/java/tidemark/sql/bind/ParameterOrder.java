package tidemark.sql.bind;

import java.util.BitSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.sql.syntax.Lexemes;

/**
 * A parameter takes its type from its first use, but some parts of a query are bound in another
 * order than PostgreSQL's. A type that was found out of turn is not settled: the next use finds one
 * anew, and the query is passed through or refused if they differ.
 */
final class ParameterOrder {
  private final String sql;
  private final BitSet settled = new BitSet();
  private @Nullable Boolean mayCompareRows;

  ParameterOrder(String sql) {
    this.sql = sql;
  }

  void settle(int parameter) {
    settled.set(parameter);
  }

  boolean isSettled(int parameter) {
    return settled.get(parameter);
  }

  BitSet mark() {
    return (BitSet) settled.clone();
  }

  /** For a part that PostgreSQL would have read at the mark. */
  void returnTo(BitSet mark) {
    settled.and(mark);
  }

  /** Binds a part that PostgreSQL comes to later. */
  <T> T early(Supplier<T> bind) {
    BitSet before = mark();
    T bound = bind.get();
    returnTo(before);
    return bound;
  }

  /** Rows are compared field by field, but PostgreSQL reads all of the left one first. */
  <T> T rightSide(Supplier<T> bind) {
    if (mayCompareRows == null) {
      Lexemes words = Lexemes.of(sql);
      mayCompareRows = IntStream.range(0, words.size()).anyMatch(i -> mayJoinRows(words, i));
    }
    return mayCompareRows ? early(bind) : bind.get();
  }

  private static boolean mayJoinRows(Lexemes words, int at) {
    boolean isList = words.at(at).is("in");
    return (words.at(at - 1).is(")") || words.at(at - 1).is("not"))
        && (isList || words.at(at).text().matches("[<>=!]+"))
        && words.at(at + (isList ? 2 : 1)).keyword().matches("\\(|row");
  }
}
