package tidemark.sql.exec;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.Opaque;
import tidemark.core.SqlType;
import tidemark.core.opaque.Range;
import tidemark.core.opaque.ServerType;
import tidemark.sql.Errors;

/** An operation on the values of one of PostgreSQL's own range types, which stay in binary. */
public record RangeCall(Kind kind, ServerType rangeType, List<Expr> operands) implements Expr {
  public enum Kind {
    /** Of two values and the brackets. */
    MAKE,
    PARSE,
    LOWER,
    UPPER,
    IS_EMPTY,
    HAS_LOWER,
    HAS_UPPER,
    FROM_INFINITY,
    TO_INFINITY,
    CONTAINS_VALUE,
    VALUE_WITHIN,
    CONTAINS,
    WITHIN,
    EQUALS,
    DIFFERS,
    OVERLAPS,
    BEFORE,
    AFTER,
    ENDS_NO_LATER,
    STARTS_NO_EARLIER,
    ADJACENT
  }

  @Override
  public SqlType type() {
    return switch (kind) {
      case MAKE, PARSE -> SqlType.OPAQUE;
      case LOWER, UPPER -> element();
      default -> SqlType.BOOLEAN;
    };
  }

  public SqlType element() {
    return rangeType.printedAs();
  }

  @Override
  public @Nullable Object eval(Run run) {
    Object first = operands.getFirst().eval(run);
    Object second = operands.size() > 1 ? operands.get(1).eval(run) : first;
    if (kind == Kind.MAKE) {
      String brackets = String.valueOf(operands.getLast().eval(run));
      return Range.of(element(), first, second, brackets).encode();
    }
    if (kind == Kind.CONTAINS_VALUE) {
      requireOneAnswer(first, second);
    } else if (kind == Kind.VALUE_WITHIN) {
      requireOneAnswer(second, first);
    }
    return first == null || second == null ? null : apply(first, second, run);
  }

  /**
   * A plan of PostgreSQL's that knows the range compares the value with its ends instead. With no
   * end to compare, that plan gives true or false for a null, and any other plan gives null.
   */
  private void requireOneAnswer(@Nullable Object range, @Nullable Object value) {
    if (value == null && range != null && !range(range).hasBound()) {
      throw Errors.unsupported("looking for a null in a range that is empty or has no ends");
    }
  }

  private @Nullable Object apply(Object first, Object second, Run run) {
    if (kind == Kind.PARSE) {
      return Range.parse(element(), (String) first, run.zone()).encode();
    }
    Range one = range(kind == Kind.VALUE_WITHIN ? second : first);
    Range.End lower = one.lower();
    Range.End upper = one.upper();
    return switch (kind) {
      case MAKE, PARSE -> throw new IllegalStateException(kind + " takes no range");
      case LOWER -> lower == null ? null : lower.value();
      case UPPER -> upper == null ? null : upper.value();
      case IS_EMPTY -> one.isEmpty();
      case HAS_LOWER -> lower != null && lower.isInclusive();
      case HAS_UPPER -> upper != null && upper.isInclusive();
      case FROM_INFINITY -> lower != null && lower.value() == null;
      case TO_INFINITY -> upper != null && upper.value() == null;
      case CONTAINS_VALUE -> one.containsValue(second);
      case VALUE_WITHIN -> one.containsValue(first);
      case CONTAINS -> one.contains(range(second));
      case WITHIN -> range(second).contains(one);
      case EQUALS, DIFFERS ->
          (one.contains(range(second)) && range(second).contains(one)) == (kind == Kind.EQUALS);
      case OVERLAPS -> one.overlaps(range(second));
      case BEFORE -> one.isBefore(range(second));
      case AFTER -> range(second).isBefore(one);
      case ENDS_NO_LATER -> one.endsNoLaterThan(range(second));
      case STARTS_NO_EARLIER -> one.startsNoEarlierThan(range(second));
      case ADJACENT -> one.meets(range(second)) || range(second).meets(one);
    };
  }

  private Range range(Object value) {
    return Range.decode(element(), (Opaque) value);
  }
}
