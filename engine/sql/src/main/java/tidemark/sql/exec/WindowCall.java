package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.sql.syntax.Node;

/**
 * A window function, or an aggregate over a window.
 *
 * @param aggregate null unless the function is {@link Kind#AGGREGATE}
 * @param order by the partition's keys, and then by the window's own
 * @param written PostgreSQL takes two windows for one only if they are written alike
 */
public record WindowCall(
    Kind kind,
    List<Expr> arguments,
    @Nullable Aggregate aggregate,
    List<Expr> partitionBy,
    Ordering order,
    Frame frame,
    Node.Window written) {
  public enum Kind {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE,
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    NTH_VALUE,
    AGGREGATE
  }

  /** It is counted in rows, or else in groups of rows that tie. */
  public record Frame(boolean rows, Bound start, Bound end) {}

  /**
   * An end of a frame.
   *
   * @param direction -1 before the current row, 0 at it and 1 after it
   * @param offset null for the partition's ends
   */
  public record Bound(int direction, @Nullable Expr offset) {
    /** How far it is after the current row. No partition has as many rows as an int counts. */
    long distance(Run run) {
      if (offset == null) {
        return direction * (long) Integer.MAX_VALUE;
      }
      if (!(offset.eval(run) instanceof Long rows)) {
        throw new SqlException("22004", "frame offset must not be null");
      }
      if (rows < 0) {
        throw new SqlException("22013", "frame offset must not be negative");
      }
      return direction * Math.min(rows, Integer.MAX_VALUE);
    }
  }

  /** All that it computes from a row. */
  public List<Expr> operands() {
    List<Expr> operands = new ArrayList<>(arguments);
    operands.addAll(order.values());
    if (aggregate != null) {
      operands.add(aggregate.argument());
    }
    return operands;
  }
}
