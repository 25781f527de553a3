package tidemark.sql.join;

import java.util.List;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.SortKey;

/**
 * What is wanted of a query's rows.
 *
 * @param rows about how many will be read, if they come in that order
 * @param isBinding whether an enclosing query relies on the order that an estimate promises
 */
public record Goal(List<Term> order, double rows, boolean isBinding) {
  public static final Goal ALL = new Goal(List.of(), Double.POSITIVE_INFINITY);
  public static final Goal ONE_ROW = new Goal(List.of(), 1);

  public Goal(List<Term> order, double rows) {
    this(order, rows, false);
  }

  /** A term of the {@code ORDER BY}. */
  public record Term(Expr value, SortKey key) {}
}
