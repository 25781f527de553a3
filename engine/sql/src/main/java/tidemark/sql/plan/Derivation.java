package tidemark.sql.plan;

import java.util.BitSet;
import java.util.List;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.RowProducer;

/**
 * The rows of a relation that is not a table. They are planned only once the query around them
 * knows its conditions, which an index within may serve. That query still tests them all itself.
 */
interface Derivation {
  /** A guess, in the units of {@link JoinOrder}. */
  record Estimate(double cost, double rows) {
    Estimate plus(Estimate other) {
      return new Estimate(cost + other.cost, rows + other.rows);
    }
  }

  Estimate estimate(List<Expr> conditions);

  /** Called once. Any slot but those that are used may be left null. */
  RowProducer build(List<Expr> conditions, BitSet used);

  /** Rows that come the same way whatever is asked of them. */
  static Derivation of(RowProducer rows, double count) {
    return new Derivation() {
      @Override
      public Estimate estimate(List<Expr> conditions) {
        return new Estimate(count, count);
      }

      @Override
      public RowProducer build(List<Expr> conditions, BitSet used) {
        return rows;
      }
    };
  }
}
