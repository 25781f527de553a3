package tidemark.sql.function;

import static tidemark.core.SqlType.BIGINT;
import static tidemark.core.SqlType.DOUBLE;
import static tidemark.core.SqlType.INTEGER;
import static tidemark.core.SqlType.NUMERIC;
import static tidemark.core.SqlType.SMALLINT;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import tidemark.core.Arithmetic;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Errors;

/** The functions on numbers whose results are exact, or rounded alike everywhere. */
final class NumberFunctions {
  private static final int MAX_SCALE = 1000;

  private NumberFunctions() {}

  static void addTo(Library library) {
    for (SqlType type : List.of(SMALLINT, INTEGER, BIGINT)) {
      library.strict("&", type, List.of(type, type), a -> a.integer(0) & a.integer(1));
      library.strict("|", type, List.of(type, type), a -> a.integer(0) | a.integer(1));
    }
    for (SqlType type : List.of(SMALLINT, INTEGER, BIGINT, NUMERIC)) {
      library.strict(
          "mod", type, List.of(type, type), a -> Arithmetic.modulo(type, a.get(0), a.get(1)));
    }
    library.strict(
        "sign", DOUBLE, List.of(DOUBLE), a -> a.real(0) > 0 ? 1.0 : a.real(0) < 0 ? -1.0 : 0.0);
    library.strict(
        "sign",
        NUMERIC,
        List.of(NUMERIC),
        a -> BigDecimal.valueOf(((BigDecimal) a.get(0)).signum()));
    library.strict(
        "trunc",
        DOUBLE,
        List.of(DOUBLE),
        a -> a.real(0) < 0 ? Math.ceil(a.real(0)) : Math.floor(a.real(0)));
    library.strict("trunc", NUMERIC, List.of(NUMERIC), a -> truncate(a, 0));
    library.strict("trunc", NUMERIC, List.of(NUMERIC, INTEGER), a -> truncate(a, a.integer(1)));
    library.strict("sqrt", DOUBLE, List.of(DOUBLE), a -> squareRoot(a.real(0)));
    library.strict("sqrt", NUMERIC, List.of(NUMERIC), Library.LACKING);
    for (String name : List.of("^", "power", "pow")) {
      library.strict(name, DOUBLE, List.of(DOUBLE, DOUBLE), a -> exactPower(a.real(0), a.real(1)));
      library.strict(name, NUMERIC, List.of(NUMERIC, NUMERIC), Library.LACKING);
    }
  }

  private static BigDecimal truncate(Arguments a, long scale) {
    if (Math.abs(scale) > MAX_SCALE) {
      throw Errors.unsupported("a scale beyond " + MAX_SCALE);
    }
    return Arithmetic.round(
        ((BigDecimal) a.get(0)).setScale((int) scale, RoundingMode.DOWN), (int) scale);
  }

  /** C libraries round the others in ways of their own. */
  private static double exactPower(double base, double exponent) {
    double power = Math.pow(base, exponent);
    if (exponent < 0
        || exponent > Long.SIZE
        || exponent % 1 != 0
        || !Double.isFinite(base)
        || !Double.isFinite(power)
        || (power == 0 && base != 0)
        || new BigDecimal(base).pow((int) exponent).compareTo(new BigDecimal(power)) != 0) {
      throw Errors.unsupported("a power that a double cannot hold exactly");
    }
    return power;
  }

  private static double squareRoot(double value) {
    if (value < 0) {
      throw new SqlException("2201F", "cannot take square root of a negative number");
    }
    return Math.sqrt(value);
  }
}
