package tidemark.sql.exec;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.Casts;
import tidemark.core.DateTimes;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.sql.Comparison;
import tidemark.sql.catalog.KeyForm;

/**
 * What a condition says about one column of a table, in a form that can bound an index range.
 *
 * @param form of the keys that it can bound
 * @param value as those keys have it; it does not use the table's row
 * @param exact whether every row within the bound meets the condition, which then need not be
 *     tested
 */
public record Restriction(
    Expr condition, int column, KeyForm form, Kind kind, Expr value, boolean exact) {
  private Restriction(Expr condition, int column, Kind kind, Expr value, boolean exact) {
    this(condition, column, KeyForm.PLAIN, kind, value, exact);
  }

  enum Kind {
    EQUAL,
    IS_NULL,
    /** The value is a {@link ValueSet}. */
    IN,
    AT_LEAST,
    ABOVE,
    AT_MOST,
    BELOW,
    /** The value is a {@link Like}. */
    PREFIX,
    NOT_NULL
  }

  public boolean isList() {
    return kind == Kind.IN;
  }

  public boolean isOneValue() {
    return form.isPlain() && (kind == Kind.EQUAL || kind == Kind.IS_NULL);
  }

  /** The restrictions that a condition puts on a relation, whatever else their values use. */
  public static List<Restriction> of(Expr condition, Relation relation) {
    List<Restriction> found = new ArrayList<>();
    Finder finder = new Finder(condition, relation, found);
    switch (condition) {
      case Condition.Compare(Comparison comparison, Expr left, Expr right) -> {
        finder.compare(left, comparison, right);
        finder.compare(right, comparison.mirrored(), left);
      }
      case Condition.In(Expr operand, Expr set) -> finder.add(operand, Kind.IN, set);
      case Condition.Match(Expr text, Expr pattern) -> finder.add(text, Kind.PREFIX, pattern);
      case Condition.Is(Expr operand, Boolean value) ->
          finder.add(operand, value == null ? Kind.IS_NULL : Kind.EQUAL, truth(value));
      case Condition.Not(Condition.Is(Expr.Slot column, Boolean value)) when value == null ->
          finder.add(column, Kind.NOT_NULL, truth(null));
      case Expr.Slot flag -> finder.add(flag, Kind.EQUAL, truth(true));
      case Condition.Not(Expr.Slot flag) -> finder.add(flag, Kind.EQUAL, truth(false));
      case Condition.Junction either when !either.and() -> finder.alternatives(either.operands());
      default -> {}
    }
    return found;
  }

  private static Expr truth(@Nullable Boolean value) {
    return new Expr.Constant(value, SqlType.BOOLEAN);
  }

  private record Finder(Expr condition, Relation relation, List<Restriction> found) {
    void compare(Expr side, Comparison comparison, Expr value) {
      switch (comparison) {
        case EQUAL -> add(side, Kind.EQUAL, value);
        case LESS -> add(side, Kind.BELOW, value);
        case LESS_OR_EQUAL -> add(side, Kind.AT_MOST, value);
        case GREATER -> add(side, Kind.ABOVE, value);
        case GREATER_OR_EQUAL -> add(side, Kind.AT_LEAST, value);
        case NOT_EQUAL -> {}
      }
    }

    /** {@code a = 1 OR a = 2} is {@code a IN (1, 2)}. */
    void alternatives(List<Expr> options) {
      List<Expr> values = new ArrayList<>();
      int column = -1;
      for (Expr option : options) {
        List<Restriction> each = of(option, relation);
        if (each.size() != 1
            || each.getFirst().kind != Kind.EQUAL
            || !each.getFirst().exact
            || (column >= 0 && each.getFirst().column != column)) {
          return;
        }
        column = each.getFirst().column;
        values.add(each.getFirst().value);
      }
      Expr.Slot slot = relation.slot(column);
      SqlType type = slot.type().array();
      add(slot, Kind.IN, Operation.Unary.TO_SET.of(type, new Scalar.ArrayOf(type, values)));
    }

    void add(Expr side, Kind kind, Expr value) {
      if (value.depends(Expr.ON_CHANCE)
          || Expr.slotsOf(List.of(value)).intersects(relation.slots())) {
        return;
      }
      found.addAll(ComputedKeys.of(condition, relation, side, kind, value));
      Expr inner =
          switch (side) {
            case Scalar.Cast cast
                when cast.modifier().equals(TypeModifier.NONE)
                    && Casts.isImplicit(cast.operand().type(), cast.type()) ->
                cast.operand();
            case Scalar.ComparedTime time -> time.operand();
            default -> side;
          };
      if (!(inner instanceof Expr.Slot(int slot, SqlType type))
          || !relation.hasSlot(slot)
          || !type.isIndexable()) {
        return;
      }
      int column = slot - relation.firstSlot();
      if (kind == Kind.NOT_NULL && relation.requireTable().columns().get(column).notNull()) {
        return;
      }
      if (SqlType.areAlike(type, side.type()) || kind == Kind.IS_NULL) {
        found.add(new Restriction(condition, column, kind, value, kind != Kind.PREFIX));
        return;
      }
      if (type == SqlType.BPCHAR) {
        TypeModifier width = relation.columns().get(column).modifier();
        if (kind == Kind.EQUAL && width.precision() > 0) {
          found.add(
              new Restriction(
                  condition, column, kind, new Scalar.Cast(value, type, width, true), false));
        }
        return;
      }
      if (kind != Kind.AT_MOST && kind != Kind.BELOW) {
        found.add(
            new Restriction(condition, column, Kind.AT_LEAST, new Outward(value, type, -1), false));
      }
      if (kind != Kind.AT_LEAST && kind != Kind.ABOVE) {
        found.add(
            new Restriction(condition, column, Kind.AT_MOST, new Outward(value, type, 1), false));
      }
    }
  }

  /**
   * A bound of a column's own type for a comparison made in a wider one. It errs outward, and the
   * comparison itself then decides.
   *
   * @param direction -1 for a lower bound, 1 for an upper
   */
  private record Outward(Expr value, SqlType type, int direction) implements Expr {
    /** More than any zone's offset. */
    private static final long MARGIN_DAYS = 2;

    private static final BigDecimal BEYOND_DOUBLES = BigDecimal.TEN.pow(309);

    @Override
    public @Nullable Object eval(Run run) {
      Object wide = value.eval(run);
      if (wide instanceof ValueSet set) {
        wide = set.size() == 0 ? null : set.get(direction < 0 ? 0 : set.size() - 1);
      }
      return switch (wide) {
        case null -> null;
        case Long micros -> temporal(micros);
        case Double real -> number(beyond(real));
        default -> number((BigDecimal) wide);
      };
    }

    @Override
    public List<Expr> operands() {
      return List.of(value);
    }

    private long temporal(long micros) {
      if (!DateTimes.isFinite(micros)) {
        return micros;
      }
      return type == SqlType.DATE
          ? Math.floorDiv(micros, DateTimes.MICROS_PER_DAY) + direction * MARGIN_DAYS
          : micros + direction * MARGIN_DAYS * DateTimes.MICROS_PER_DAY;
    }

    /** A number past all of those that round to this double. NaN is above them all. */
    private BigDecimal beyond(double real) {
      double next = direction < 0 ? Math.nextDown(real) : Math.nextUp(real);
      if (Double.isFinite(next)) {
        return new BigDecimal(next);
      }
      return next < 0 ? BEYOND_DOUBLES.negate() : BEYOND_DOUBLES;
    }

    private Object number(BigDecimal bound) {
      if (type == SqlType.NUMERIC) {
        return bound;
      }
      return bound
          .min(BigDecimal.valueOf(Long.MAX_VALUE))
          .max(BigDecimal.valueOf(Long.MIN_VALUE))
          .setScale(0, direction < 0 ? RoundingMode.CEILING : RoundingMode.FLOOR)
          .longValue();
    }
  }
}
