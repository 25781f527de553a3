package tidemark.sql.function;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.Casts;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.ResultColumn;

/** All the built-in signatures by name, and PostgreSQL's rules for choosing among them. */
public final class Library {
  /** A parameter that takes a value of any type as it is. */
  static final SqlType ANY = SqlType.UNKNOWN;

  /** The body of a signature that is known only so that no other is taken for it. */
  static final Builtin.Body LACKING = _ -> null;

  private static final Library ALL = new Library();

  private final Map<String, List<Builtin>> byName = new TreeMap<>();

  private Library() {
    TextFunctions.addTo(this);
    Patterns.addTo(this);
    NumberFunctions.addTo(this);
    ArrayFunctions.addTo(this);
    TimeFunctions.addTo(this);
    IntervalFunctions.addTo(this);
    JsonFunctions.addTo(this);
  }

  /** Every signature that can be called. */
  public static List<Builtin> signatures() {
    return ALL.byName.values().stream()
        .flatMap(List::stream)
        .filter(each -> !each.body().equals(LACKING))
        .toList();
  }

  public static boolean givesRows(String name) {
    return ALL.named(name).stream().anyMatch(each -> !each.columns().isEmpty());
  }

  /**
   * The signature that PostgreSQL would choose. It has others that Tidemark lacks, so wherever the
   * choice is not plain, the call is unsupported.
   */
  public static Builtin choose(String name, List<SqlType> given) {
    List<Builtin> fitting = ALL.named(name).stream().filter(each -> fits(each, given)).toList();
    boolean isOperator = !Character.isLetter(name.charAt(0));
    if (isOperator && given.size() == 2 && given.contains(SqlType.UNKNOWN)) {
      SqlType known = given.getFirst() == SqlType.UNKNOWN ? given.getLast() : given.getFirst();
      fitting = best(fitting, 1, (each, _) -> each.parameters().equals(List.of(known, known)));
    }
    int count = given.size();
    fitting =
        best(
            fitting,
            count,
            (each, i) -> given.get(i) != SqlType.UNKNOWN && each.parameter(i) == given.get(i));
    fitting =
        best(
            fitting,
            count,
            (each, i) -> given.get(i) != SqlType.UNKNOWN && isPreferred(each.parameter(i)));
    fitting =
        best(
            fitting,
            count,
            (each, i) -> given.get(i) == SqlType.UNKNOWN && each.parameter(i) == SqlType.TEXT);
    // With no type on either side, PostgreSQL's other operators of the name would fit as well.
    boolean isInDoubt =
        isOperator
            && given.stream().allMatch(SqlType.UNKNOWN::equals)
            && !Patterns.NAMES.contains(name);
    if (isInDoubt || fitting.size() != 1 || fitting.getFirst().body().equals(LACKING)) {
      String types = given.stream().map(SqlType::sqlName).collect(Collectors.joining(", "));
      throw Errors.unsupported((isOperator ? "operator " : "function ") + name + "(" + types + ")");
    }
    return fitting.getFirst();
  }

  /** Adds a function that gives null whenever an argument is null. */
  void strict(String name, SqlType result, List<SqlType> parameters, Builtin.Body body) {
    add(new Builtin(name, parameters, false, result, List.of(), true, body));
  }

  /** Adds one that is given nulls too. */
  void lax(String name, SqlType result, List<SqlType> parameters, Builtin.Body body) {
    add(new Builtin(name, parameters, false, result, List.of(), false, body));
  }

  void variadic(String name, SqlType result, List<SqlType> parameters, Builtin.Body body) {
    add(new Builtin(name, parameters, true, result, List.of(), false, body));
  }

  void rows(String name, List<ResultColumn> columns, List<SqlType> parameters, Builtin.Body body) {
    add(new Builtin(name, parameters, false, SqlType.UNKNOWN, columns, true, body));
  }

  private void add(Builtin builtin) {
    byName.computeIfAbsent(builtin.name(), _ -> new ArrayList<>()).add(builtin);
  }

  private List<Builtin> named(String name) {
    return byName.getOrDefault(name, List.of());
  }

  private static boolean fits(Builtin builtin, List<SqlType> given) {
    return builtin.takes(given.size())
        && IntStream.range(0, given.size()).allMatch(i -> fits(given.get(i), builtin.parameter(i)));
  }

  /** An array is never converted, and several functions treat the padding of a bpchar specially. */
  private static boolean fits(SqlType given, SqlType wanted) {
    return wanted == ANY
        || given == wanted
        || (!given.isArray() && given != SqlType.BPCHAR && Casts.isImplicit(given, wanted));
  }

  private static boolean isPreferred(SqlType type) {
    return type == SqlType.TEXT || type == SqlType.DOUBLE || type == SqlType.TIMESTAMPTZ;
  }

  /** Those that pass a test at the most positions. */
  private static List<Builtin> best(
      List<Builtin> candidates, int positions, BiPredicate<Builtin, Integer> test) {
    ToLongFunction<Builtin> score =
        each -> IntStream.range(0, positions).filter(i -> test.test(each, i)).count();
    long most = candidates.stream().mapToLong(score).max().orElse(0);
    return candidates.stream().filter(each -> score.applyAsLong(each) == most).toList();
  }
}
