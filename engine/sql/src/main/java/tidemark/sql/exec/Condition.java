package tidemark.sql.exec;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.Like;
import tidemark.core.SqlType;
import tidemark.sql.Comparison;

/** The boolean expressions, in SQL's logic of three values. */
public interface Condition extends Expr {
  @Override
  default SqlType type() {
    return SqlType.BOOLEAN;
  }

  /** Both sides have one representation. */
  record Compare(Comparison comparison, Expr left, Expr right) implements Condition {
    @Override
    public @Nullable Object eval(Run run) {
      Object a = left.eval(run);
      Object b = right.eval(run);
      return (a == null || b == null) ? null : comparison.holds(Comparisons.compare(a, b));
    }

    @Override
    public List<Expr> operands() {
      return List.of(left, right);
    }
  }

  /** {@code AND} or {@code OR}. */
  record Junction(boolean and, List<Expr> operands) implements Condition {
    @Override
    public @Nullable Object eval(Run run) {
      boolean unknown = false;
      for (int i = 0; i < operands.size(); i++) {
        Object value = operands.get(i).eval(run);
        if (value == null) {
          unknown = true;
        } else if ((Boolean) value != and) {
          return value;
        }
      }
      return unknown ? null : and;
    }
  }

  record Not(Expr operand) implements Condition {
    @Override
    public @Nullable Object eval(Run run) {
      return operand.eval(run) instanceof Boolean truth ? !truth : null;
    }

    @Override
    public List<Expr> operands() {
      return List.of(operand);
    }
  }

  /** {@code IS TRUE}, {@code IS FALSE} or {@code IS NULL}. */
  record Is(Expr operand, @Nullable Boolean value) implements Condition {
    @Override
    public Object eval(Run run) {
      return Objects.equals(operand.eval(run), value);
    }

    @Override
    public List<Expr> operands() {
      return List.of(operand);
    }
  }

  record IsDistinct(Expr left, Expr right) implements Condition {
    @Override
    public Object eval(Run run) {
      Object a = left.eval(run);
      Object b = right.eval(run);
      return (a == null || b == null) ? (a == null) != (b == null) : Comparisons.compare(a, b) != 0;
    }

    @Override
    public List<Expr> operands() {
      return List.of(left, right);
    }
  }

  /** {@code IN} and {@code = ANY}, whose right side gives a {@link ValueSet}. */
  record In(Expr operand, Expr set) implements Condition {
    @Override
    public @Nullable Object eval(Run run) {
      return set.eval(run) instanceof ValueSet values ? values.contains(operand.eval(run)) : null;
    }

    @Override
    public List<Expr> operands() {
      return List.of(operand, set);
    }
  }

  /** Any other comparison with {@code ANY} or {@code ALL} of a {@link ValueSet}. */
  record Quantified(Comparison comparison, boolean all, Expr operand, Expr set)
      implements Condition {
    @Override
    public @Nullable Object eval(Run run) {
      return set.eval(run) instanceof ValueSet values
          ? values.compare(operand.eval(run), comparison, all)
          : null;
    }

    @Override
    public List<Expr> operands() {
      return List.of(operand, set);
    }
  }

  /** {@code LIKE}, whose right side gives a compiled {@link Like}. */
  record Match(Expr text, Expr pattern) implements Condition {
    @Override
    public @Nullable Object eval(Run run) {
      Object matched = text.eval(run);
      // A wrong escape character fails even beside a null.
      return pattern.eval(run) instanceof Like like && matched instanceof String value
          ? run.made(this, like.matches(value, run::spend))
          : null;
    }

    @Override
    public List<Expr> operands() {
      return List.of(text, pattern);
    }
  }

  /**
   * {@code LIKE} with {@code ANY} or {@code ALL} of an array.
   *
   * @param slot takes each pattern in turn
   * @param pattern makes the slot's value what the text is matched with
   */
  record MatchAny(Expr text, Expr patterns, boolean all, int slot, Expr pattern)
      implements Condition {
    @Override
    public @Nullable Object eval(Run run) {
      Object value = text.eval(run);
      if (!(patterns.eval(run) instanceof List<?> elements)) {
        return null;
      }
      boolean unknown = false;
      for (Object element : elements) {
        run.visitRow();
        run.slots[slot] = element;
        if (!(value instanceof String own && pattern.eval(run) instanceof String like)) {
          unknown = true;
        } else if (Like.compile(like, "\\").matches(own, run::spend) != all) {
          return !all;
        }
      }
      return unknown ? null : all;
    }

    @Override
    public List<Expr> operands() {
      return List.of(text, patterns);
    }
  }
}
