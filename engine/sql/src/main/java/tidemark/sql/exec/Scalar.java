package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.Casts;
import tidemark.core.Comparisons;
import tidemark.core.DateTimes;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.sql.Comparison;
import tidemark.sql.Errors;
import tidemark.sql.SessionFunctions;
import tidemark.sql.syntax.Node;

/** The expressions that are neither leaves, conditions nor plain operations. */
public interface Scalar extends Expr {
  record Cast(Expr operand, SqlType type, TypeModifier modifier, boolean explicit)
      implements Scalar {
    @Override
    public @Nullable Object eval(Run run) {
      Object value = operand.eval(run);
      if (value == null) {
        return null;
      }
      run.beginOn(this, LargeValues.weigh(value));
      if (type.scalar().isTemporal() && !operand.type().scalar().isTemporal()) {
        run.zones.requireNoneIn(value.toString());
      }
      if (!run.readsNewerForms
          && (value instanceof String || value instanceof List)
          && NewerForms.mayBeIn(value.toString(), type.scalar())) {
        throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, NewerForms.REASON);
      }
      return run.made(
          this,
          modifier.apply(Casts.cast(value, operand.type(), type, run.zone()), type, explicit));
    }

    @Override
    public List<Expr> operands() {
      return List.of(operand);
    }
  }

  /**
   * A date or timestamp that is compared in a wider type, even if it is beyond that one's range.
   */
  record ComparedTime(Expr operand, SqlType type) implements Scalar {
    @Override
    public @Nullable Object eval(Run run) {
      if (!(operand.eval(run) instanceof Long time)) {
        return null;
      }
      try {
        return Casts.cast(time, operand.type(), type, run.zone());
      } catch (SqlException _) {
        // Between the finite timestamps and infinity.
        return time > 0 ? Long.MAX_VALUE - 1 : Long.MIN_VALUE + 1;
      }
    }

    @Override
    public List<Expr> operands() {
      return List.of(operand);
    }
  }

  /** An operation that is not evaluated, but whose columns still count for {@code GROUP BY}. */
  record KnownNull(Expr operation) implements Scalar {
    @Override
    public SqlType type() {
      return operation.type();
    }

    @Override
    public @Nullable Object eval(Run run) {
      return null;
    }

    @Override
    public List<Expr> operands() {
      return List.of(operation);
    }
  }

  /** Its operands are each condition with its result, and lastly the result if none holds. */
  record Case(SqlType type, List<Expr> operands) implements Scalar {
    @Override
    public @Nullable Object eval(Run run) {
      for (int i = 0; i + 1 < operands.size(); i += 2) {
        if (operands.get(i).holds(run)) {
          return operands.get(i + 1).eval(run);
        }
      }
      return operands.getLast().eval(run);
    }
  }

  record Coalesce(SqlType type, List<Expr> operands) implements Scalar {
    @Override
    public @Nullable Object eval(Run run) {
      Object value = null;
      for (int i = 0; i < operands.size() && value == null; i++) {
        value = operands.get(i).eval(run);
      }
      return value;
    }
  }

  /** {@code GREATEST} or {@code LEAST}, which pass over nulls. */
  record Extreme(Comparison beats, SqlType type, List<Expr> operands) implements Scalar {
    @Override
    public @Nullable Object eval(Run run) {
      Object best = null;
      for (Expr operand : operands) {
        Object value = operand.eval(run);
        if (value != null && (best == null || beats.holds(Comparisons.compare(value, best)))) {
          best = value;
        }
      }
      return best;
    }
  }

  record NullIf(SqlType type, Expr left, Expr right) implements Scalar {
    @Override
    public @Nullable Object eval(Run run) {
      Object a = left.eval(run);
      Object b = right.eval(run);
      return a != null && b != null && Comparisons.compare(a, b) == 0 ? null : a;
    }

    @Override
    public List<Expr> operands() {
      return List.of(left, right);
    }
  }

  record ArrayOf(SqlType type, List<Expr> operands) implements Scalar {
    @Override
    public @Nullable Object eval(Run run) {
      return run.made(this, evalAll(operands, run));
    }
  }

  /** The time of the transaction, which is part of the call. */
  record Now() implements Scalar {
    @Override
    public SqlType type() {
      return SqlType.TIMESTAMPTZ;
    }

    @Override
    public Object eval(Run run) {
      return DateTimes.fromUnixMicros(run.call.nowMicros());
    }
  }

  /** An expression that must be evaluated exactly as often as it is reached. */
  interface Volatile extends Scalar {
    @Override
    default boolean depends(int ways) {
      return (ways & ON_CHANCE) != 0 || Scalar.super.depends(ways);
    }
  }

  record RandomUuid() implements Volatile {
    @Override
    public SqlType type() {
      return SqlType.UUID;
    }

    @Override
    public Object eval(Run run) {
      return UUID.randomUUID();
    }
  }

  record NextValue(int sequenceId, SqlType type) implements Volatile {
    @Override
    public Object eval(Run run) {
      long value = run.workspace().nextValue(sequenceId);
      long most = SequenceCall.highest(type);
      if (value < 1 || value > most) {
        throw Errors.of("2200H", "reached maximum value of sequence (%d)", most);
      }
      return value;
    }
  }

  record SessionCall(SessionFunctions.Name name, SqlType type, List<Expr> operands)
      implements Volatile {
    @Override
    public @Nullable Object eval(Run run) {
      return run.session().call(name, evalAll(operands, run));
    }
  }

  /** Its operands are the columns of enclosing queries that it uses. */
  record Subquery(
      Selection selection,
      Node.Subquery.Use use,
      SqlType type,
      List<Expr> operands,
      boolean isCostly)
      implements Scalar {
    @Override
    public @Nullable Object eval(Run run) {
      if (use == Node.Subquery.Use.EXISTS) {
        return !selection.forEach(run, row -> false);
      }
      List<@Nullable Object> values = new ArrayList<>();
      Run.Memory memory = run.memory();
      selection.forEach(
          run,
          row -> {
            if (use == Node.Subquery.Use.SCALAR && !values.isEmpty()) {
              throw new SqlException(
                  "21000", "more than one row returned by a subquery used as an expression");
            }
            memory.hold(row);
            return values.add(row[0]);
          });
      memory.release();
      if (use != Node.Subquery.Use.SCALAR) {
        return run.made(this, values);
      }
      return values.isEmpty() ? null : run.made(this, values.getFirst());
    }

    @Override
    public boolean depends(int ways) {
      return (ways & ON_TABLES) != 0 || Scalar.super.depends(ways);
    }
  }

  private static List<@Nullable Object> evalAll(List<Expr> operands, Run run) {
    List<@Nullable Object> values = new ArrayList<>(operands.size());
    for (Expr operand : operands) {
      values.add(operand.eval(run));
    }
    return values;
  }
}
