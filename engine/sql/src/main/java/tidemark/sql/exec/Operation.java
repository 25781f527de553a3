package tidemark.sql.exec;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.Arithmetic;
import tidemark.core.Comparisons;
import tidemark.core.Like;
import tidemark.core.SqlType;
import tidemark.sql.Errors;

/** The operators and functions that give null whenever an operand is null. */
public final class Operation {
  private Operation() {}

  public enum Unary {
    NEGATE,
    ABS,
    ROUND,
    FLOOR,
    CEILING,
    LOWER,
    UPPER,
    LENGTH,
    TO_SET;

    public Expr of(SqlType type, Expr operand) {
      return new OfOne(this, type, operand);
    }
  }

  public enum Binary {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    MODULO,
    DAYS_BETWEEN,
    CONCATENATE,
    ROUND,
    ESCAPE_LIKE,
    COMPILE_LIKE;

    public Expr of(SqlType type, Expr left, Expr right) {
      return new OfTwo(this, type, left, right);
    }
  }

  private record OfOne(Unary function, SqlType type, Expr operand) implements Expr {
    @Override
    public @Nullable Object eval(Run run) {
      Object value = operand.eval(run);
      if (value == null) {
        return null;
      }
      if (!(value instanceof String) && function != Unary.TO_SET) {
        return apply(value);
      }
      run.beginOn(this, LargeValues.weigh(value));
      return run.made(this, apply(value));
    }

    private Object apply(Object value) {
      return switch (function) {
        case NEGATE -> Arithmetic.negate(type, value);
        case ABS -> Arithmetic.abs(type, value);
        case ROUND ->
            value instanceof Double real ? Math.rint(real) : whole(value, RoundingMode.HALF_UP);
        case FLOOR ->
            value instanceof Double real ? Math.floor(real) : whole(value, RoundingMode.FLOOR);
        case CEILING ->
            value instanceof Double real ? Math.ceil(real) : whole(value, RoundingMode.CEILING);
        case LOWER -> Comparisons.lower((String) value);
        case UPPER -> Comparisons.upper((String) value);
        case LENGTH -> (long) ((String) value).codePointCount(0, ((String) value).length());
        case TO_SET -> new ValueSet((List<?>) value);
      };
    }

    @Override
    public List<Expr> operands() {
      return List.of(operand);
    }

    private static Object whole(Object numeric, RoundingMode mode) {
      return ((BigDecimal) numeric).setScale(0, mode);
    }
  }

  private record OfTwo(Binary function, SqlType type, Expr left, Expr right) implements Expr {
    @Override
    public @Nullable Object eval(Run run) {
      Object a = left.eval(run);
      Object b = right.eval(run);
      if (a == null || b == null) {
        return null;
      }
      if (!(a instanceof String text)) {
        return apply(a, b);
      }
      run.beginOn(this, text.length() + LargeValues.weigh(b));
      return run.made(this, apply(a, b));
    }

    private Object apply(Object a, Object b) {
      return switch (function) {
        case ADD -> Arithmetic.add(type, a, b);
        case SUBTRACT -> Arithmetic.subtract(type, a, b);
        case MULTIPLY -> Arithmetic.multiply(type, a, b);
        case DIVIDE -> Arithmetic.divide(type, a, b);
        case MODULO -> Arithmetic.modulo(type, a, b);
        case DAYS_BETWEEN -> Arithmetic.daysBetween(a, b);
        case CONCATENATE -> concatenate((String) a, (String) b);
        case ROUND -> Arithmetic.round((BigDecimal) a, ((Long) b).intValue());
        case ESCAPE_LIKE -> Like.withBackslashes((String) a, (String) b);
        case COMPILE_LIKE -> Like.compile((String) a, (String) b);
      };
    }

    @Override
    public List<Expr> operands() {
      return List.of(left, right);
    }

    private static String concatenate(String a, String b) {
      Errors.checkTextLength((long) a.length() + b.length());
      return a.concat(b);
    }
  }
}
