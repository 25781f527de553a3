package tidemark.sql.exec;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlType;

/**
 * An expression with its names and types resolved. Implementations are records, so that two which
 * were written alike are equal, as {@code GROUP BY} requires.
 */
public interface Expr {
  /** It depends on a current row. */
  int ON_ROW = 1;

  /** It has a subquery. */
  int ON_TABLES = 2;

  /** It may give another value, or have an effect, each time. */
  int ON_CHANCE = 4;

  SqlType type();

  @Nullable Object eval(Run run);

  default List<Expr> operands() {
    return List.of();
  }

  /** Whether a condition is true, as opposed to false or null. */
  default boolean holds(Run run) {
    return eval(run) instanceof Boolean truth && truth;
  }

  /** Whether it depends on more than the call, in any of the ways given. */
  default boolean depends(int ways) {
    for (Expr operand : operands()) {
      if (operand.depends(ways)) {
        return true;
      }
    }
    return false;
  }

  /** Adds the slots that it reads. */
  default void addSlots(BitSet slots) {
    for (Expr operand : operands()) {
      operand.addSlots(slots);
    }
  }

  static BitSet slotsOf(Collection<Expr> expressions) {
    BitSet slots = new BitSet();
    expressions.forEach(expression -> expression.addSlots(slots));
    return slots;
  }

  static @Nullable Object[] evalAll(Expr[] expressions, Run run) {
    @Nullable Object[] values = new Object[expressions.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = expressions[i].eval(run);
    }
    return values;
  }

  /**
   * PostgreSQL reorders conditions, so any of them may guard another. A bad value is therefore an
   * error only if no other condition discards the row.
   */
  static boolean allHold(Expr[] conditions, Run run) {
    SqlException failure = null;
    for (Expr condition : conditions) {
      try {
        if (!condition.holds(run)) {
          return false;
        }
      } catch (SqlException e) {
        if (!e.state().startsWith("22") && !e.state().equals("21000")) {
          throw e;
        }
        failure = failure == null ? e : failure;
      }
    }
    if (failure != null) {
      throw failure;
    }
    return true;
  }

  record Constant(@Nullable Object value, SqlType type) implements Expr {
    @Override
    public @Nullable Object eval(Run run) {
      return value;
    }
  }

  record Argument(int index, SqlType type) implements Expr {
    @Override
    public @Nullable Object eval(Run run) {
      return run.arguments[index];
    }
  }

  /** A column of a current row, or an aggregate of the current group. */
  record Slot(int index, SqlType type) implements Expr {
    @Override
    public @Nullable Object eval(Run run) {
      return run.slots[index];
    }

    @Override
    public boolean depends(int ways) {
      return (ways & ON_ROW) != 0;
    }

    @Override
    public void addSlots(BitSet slots) {
      slots.set(index);
    }
  }

  /** An expression that is the same for every row, and so is kept in a slot once it is needed. */
  record Once(int slot, Expr operand) implements Expr {
    private static final Object NULL = new Object();

    @Override
    public SqlType type() {
      return operand.type();
    }

    @Override
    public @Nullable Object eval(Run run) {
      Object value = run.slots[slot];
      if (value == null) {
        value = Objects.requireNonNullElse(operand.eval(run), NULL);
        run.slots[slot] = value;
      }
      return value == NULL ? null : value;
    }

    @Override
    public List<Expr> operands() {
      return List.of(operand);
    }
  }
}
