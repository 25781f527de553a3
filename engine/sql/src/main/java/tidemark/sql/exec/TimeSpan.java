package tidemark.sql.exec;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.DateTimes;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;

/**
 * The clock of a transaction that PostgreSQL has yet to begin. Its {@code now()} is only known to
 * lie in a span that starts at the call's time, so these expressions fail unless that is enough.
 */
public interface TimeSpan extends Expr {
  long MICROS = 30_000_000;

  private static SqlException undecided() {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED, "its rows depended on the exact time of its transaction");
  }

  /** The time at one end of the span. */
  record End(boolean isLast) implements TimeSpan {
    @Override
    public SqlType type() {
      return SqlType.TIMESTAMPTZ;
    }

    @Override
    public Object eval(Run run) {
      return DateTimes.fromUnixMicros(run.call.nowMicros() + (isLast ? MICROS : 0));
    }
  }

  /**
   * One end of the span once an interval has been added. Months and days differ in length, so the
   * sum can jump within the span, which then shows in its length.
   */
  record ShiftedEnd(boolean isLast, Expr first, Expr last) implements TimeSpan {
    @Override
    public SqlType type() {
      return SqlType.TIMESTAMPTZ;
    }

    @Override
    public Object eval(Run run) {
      if (first.eval(run) instanceof Long from
          && last.eval(run) instanceof Long to
          && to - from == MICROS) {
        return isLast ? to : from;
      }
      throw undecided();
    }

    @Override
    public List<Expr> operands() {
      return List.of(first, last);
    }
  }

  /** A value that moves only one way with time, and so is constant if both ends give the same. */
  record Throughout(Expr first, Expr last) implements TimeSpan {
    @Override
    public SqlType type() {
      return first.type();
    }

    @Override
    public @Nullable Object eval(Run run) {
      Object value = first.eval(run);
      if (!Objects.equals(value, last.eval(run))) {
        throw undecided();
      }
      return value;
    }

    @Override
    public List<Expr> operands() {
      return List.of(first, last);
    }
  }
}
