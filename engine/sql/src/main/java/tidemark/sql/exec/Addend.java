package tidemark.sql.exec;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.Errors;

/**
 * A double that is added up in PostgreSQL's place. Its plan may take the rows in any order, so the
 * sum counts only if every order gives the same.
 */
public record Addend(Expr operand) implements Expr {
  @Override
  public SqlType type() {
    return SqlType.DOUBLE;
  }

  @Override
  public @Nullable Object eval(Run run) {
    return operand.eval(run);
  }

  @Override
  public List<Expr> operands() {
    return List.of(operand);
  }

  /**
   * Watches the terms of one sum. Two may be swapped. More may be reordered if no partial sum is
   * rounded: if all are multiples of one power of two, and together below 2^53 times it.
   */
  static final class Terms {
    private static final int FRACTION_BITS = Double.PRECISION - 1;

    private long count;
    private double magnitude;
    private int lowestBit = Double.MAX_EXPONENT;

    /** Throws 0A000 once the order matters. */
    void add(double term) {
      magnitude += Math.abs(term);
      if (term != 0) {
        int zeros = Long.numberOfTrailingZeros(Double.doubleToLongBits(term) | 1L << FRACTION_BITS);
        lowestBit = Math.min(lowestBit, Math.getExponent(term) - FRACTION_BITS + zeros);
      }
      // Near the top of the range, whether an average overflows depends on the order too.
      boolean isExact = Math.getExponent(magnitude) < Math.min(lowestBit + Double.PRECISION, 256);
      if (++count > 2 && !isExact) {
        throw Errors.unsupported("a sum of doubles that depends on the order of its rows");
      }
    }
  }
}
