package tidemark.frontend.catalog;

import static tidemark.core.SqlType.BOOLEAN;
import static tidemark.core.SqlType.INTEGER;
import static tidemark.core.SqlType.TEXT;
import static tidemark.frontend.catalog.Datums.integer;
import static tidemark.frontend.catalog.Datums.list;
import static tidemark.frontend.catalog.Datums.text;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.Arithmetic;
import tidemark.core.Like;
import tidemark.core.SqlException;
import tidemark.core.SqlType;

/** SQL's operators and special syntax, for catalog queries. */
final class Operators {
  /** Ample for names, and it bounds the work of one match. */
  private static final int MAX_MATCHED_CHARS = 256;

  /**
   * Escapes and groups that RE2 reads differently from PostgreSQL, and counts, which it unrolls.
   */
  private static final Pattern REFUSED = Pattern.compile("\\\\[[:alnum:]]|\\(\\?|\\{|\\[[.=]");

  private interface Test {
    boolean holds(Run run, Object left, Object right);
  }

  private Operators() {}

  static Term constant(@Nullable Object value) {
    SqlType type =
        switch (value) {
          case Long integer -> integer == integer.intValue() ? INTEGER : SqlType.BIGINT;
          case Boolean _ -> BOOLEAN;
          case null, default -> SqlType.UNKNOWN;
        };
    return Term.of(type, List.of(), _ -> value);
  }

  static Term apply(String name, List<Term> operands) {
    SqlType common = Term.commonType(operands);
    SqlType element = common.isArray() ? common.element() : INTEGER;
    return switch (name) {
      case "and", "or" ->
          Term.of(
              BOOLEAN,
              operands,
              run -> decide(name.equals("or"), operands, operand -> operand.evaluate(run)));
      case "not" -> Functions.strict(BOOLEAN, operands, (_, v) -> !Datums.truth(v[0]));
      case "is null" ->
          Term.of(BOOLEAN, operands, run -> operands.getFirst().evaluate(run) == null);
      case "case" -> choice(operands);
      case "array" -> Term.of(common.array(), operands, run -> Term.evaluateAll(operands, run));
      case "exists" -> Functions.strict(BOOLEAN, operands, (_, v) -> !list(v[0]).isEmpty());
      case "scalar" -> Functions.strict(element, operands, (_, v) -> only(list(v[0])));
      case "[]" -> Functions.strict(element, operands, (_, v) -> at(v[0], integer(v[1])));
      case ".x", ".n" ->
          Functions.strict(INTEGER, operands, (_, v) -> at(v[0], name.equals(".x") ? 1 : 2));
      case "+" ->
          Functions.strict(
              common,
              operands,
              (_, v) -> Arithmetic.add(SqlType.BIGINT, integer(v[0]), integer(v[1])));
      case "-" ->
          Functions.strict(
              common,
              operands,
              (_, v) -> Arithmetic.subtract(SqlType.BIGINT, integer(v[0]), integer(v[1])));
      case "&" -> Functions.strict(INTEGER, operands, (_, v) -> integer(v[0]) & integer(v[1]));
      case "||" ->
          common.isArray()
              ? concatenation(common, operands)
              : Functions.strict(
                  TEXT, operands, (run, v) -> Functions.joinText(run, List.of(v), ""));
      default -> {
        Test test = test(name);
        yield Functions.strict(BOOLEAN, operands, (run, v) -> test.holds(run, v[0], v[1]));
      }
    };
  }

  static Term quantified(String operator, boolean all, Term left, Term array) {
    Test test = test(operator);
    return Term.of(
        BOOLEAN,
        List.of(left, array),
        run -> {
          Object value = left.evaluate(run);
          Object elements = array.evaluate(run);
          if (elements == null) {
            return null;
          }
          List<?> others = list(elements);
          run.charge(others.size());
          return decide(
              !all,
              others,
              other -> (value == null || other == null) ? null : test.holds(run, value, other));
        });
  }

  /** Three-valued {@code OR} if {@code decisive} is true, else {@code AND}. */
  private static <T> @Nullable Boolean decide(
      boolean decisive, List<T> operands, Function<T, @Nullable Object> truthOf) {
    boolean unknown = false;
    for (T operand : operands) {
      Object value = truthOf.apply(operand);
      if (value != null && Datums.truth(value) == decisive) {
        return decisive;
      }
      unknown |= value == null;
    }
    return unknown ? null : !decisive;
  }

  private static Term choice(List<Term> operands) {
    List<Term> results = new ArrayList<>();
    for (int i = 1; i < operands.size(); i += 2) {
      results.add(operands.get(i));
    }
    results.add(operands.getLast());
    return Term.of(
        Term.commonType(results),
        operands,
        run -> {
          int branch = 0;
          while (branch < results.size() - 1
              && !Datums.isTrue(operands.get(2 * branch).evaluate(run))) {
            branch++;
          }
          return results.get(branch).evaluate(run);
        });
  }

  private static Term concatenation(SqlType type, List<Term> arrays) {
    return Term.of(
        type,
        arrays,
        run -> {
          List<Object> present =
              Term.evaluateAll(arrays, run).stream().filter(Objects::nonNull).toList();
          List<@Nullable Object> all = new ArrayList<>();
          present.forEach(array -> all.addAll(list(array)));
          run.charge(all.size());
          return present.isEmpty() ? null : all;
        });
  }

  private static @Nullable Object only(List<?> values) {
    if (values.size() > 1) {
      throw new SqlException(
          "21000", "more than one row returned by a subquery used as an expression");
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  private static @Nullable Object at(Object array, long subscript) {
    List<?> elements = list(array);
    long index = array instanceof Datums.Vector ? subscript : subscript - 1;
    return index >= 0 && index < elements.size() ? elements.get((int) index) : null;
  }

  private static Test test(String operator) {
    return switch (operator) {
      case "=" -> ordered(order -> order == 0);
      case "<>", "!=" -> ordered(order -> order != 0);
      case "<" -> ordered(order -> order < 0);
      case "<=" -> ordered(order -> order <= 0);
      case ">" -> ordered(order -> order > 0);
      case ">=" -> ordered(order -> order >= 0);
      case "~~", "!~~" ->
          (_, a, b) ->
              Like.compile(matchable(b), "\\").matches(matchable(a)) != operator.startsWith("!");
      case "~", "!~", "~*", "!~*" ->
          (run, a, b) ->
              finds(run, matchable(a), matchable(b), operator.endsWith("*"))
                  != operator.startsWith("!");
      default -> throw Datums.unsupported("the operator " + operator);
    };
  }

  private static Test ordered(IntPredicate accepts) {
    return (_, left, right) -> accepts.test(Datums.compare(left, right));
  }

  private static String matchable(Object value) {
    String text = text(value);
    if (text.length() > MAX_MATCHED_CHARS) {
      throw Datums.tooComplex();
    }
    return text;
  }

  /** Uses RE2, since a backtracking matcher could hold the thread for hours. */
  private static boolean finds(Run run, String text, String pattern, boolean ignoreCase) {
    if (REFUSED.matcher(pattern).find()) {
      throw Datums.unsupported("the regular expression \"" + pattern + '"');
    }
    run.charge((1L + text.length()) * pattern.length() / 8);
    try {
      int flags = Pattern.DOTALL | (ignoreCase ? Pattern.CASE_INSENSITIVE : 0);
      return Pattern.compile(pattern, flags).matcher(text).find();
    } catch (PatternSyntaxException e) {
      throw new SqlException("2201B", "invalid regular expression: " + e.getDescription());
    }
  }
}
