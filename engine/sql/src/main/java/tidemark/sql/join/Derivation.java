package tidemark.sql.join;

import java.util.BitSet;
import java.util.List;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.RowProducer;

/**
 * The rows of a relation that is not a table. They are planned only once the query around them
 * knows its conditions, which an index within may serve. That query still tests them all itself.
 */
public interface Derivation {
  /**
   * A guess, in the units of {@link Ways}.
   *
   * @param cost of reaching the goal
   * @param rows all that there are, whatever the goal
   * @param orderedTerms how many of the goal's terms the rows come sorted by
   */
  record Estimate(double cost, double rows, int orderedTerms) {
    public Estimate(double cost, double rows) {
      this(cost, rows, 0);
    }

    public Estimate plus(Estimate other) {
      return new Estimate(cost + other.cost, rows + other.rows);
    }
  }

  Estimate estimate(List<Expr> conditions, Goal goal);

  /** Those of the conditions that its estimates leave out of account. */
  default List<Expr> unheeded(List<Expr> conditions) {
    return List.of();
  }

  /** Any slot but those that are used may be left null. The order is that of the estimate. */
  RowProducer build(List<Expr> conditions, BitSet used, Goal goal);

  /** Rows that come the same way whatever is asked of them. */
  static Derivation of(RowProducer rows, double count) {
    return new Derivation() {
      @Override
      public Estimate estimate(List<Expr> conditions, Goal goal) {
        return new Estimate(count, count);
      }

      @Override
      public List<Expr> unheeded(List<Expr> conditions) {
        return conditions;
      }

      @Override
      public RowProducer build(List<Expr> conditions, BitSet used, Goal goal) {
        return rows;
      }
    };
  }
}
