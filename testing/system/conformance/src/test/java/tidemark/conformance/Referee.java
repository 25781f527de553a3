package tidemark.conformance;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import tidemark.conformance.Outcome.Failure;
import tidemark.conformance.Outcome.Success;
import tidemark.core.SqlState;

/**
 * Judges Tidemark's outcome for any text at all, over three small tables whose rows it puts back
 * after each write. PostgreSQL holds them twice, in opposite orders, which shows when a statement
 * leaves the choice or the order of its rows open.
 */
final class Referee {
  /** How Tidemark's outcome stands to PostgreSQL's. */
  enum Verdict {
    SAME_ANSWER,
    SAME_ERROR,
    /** Both refuse it. A statement can have several faults, and 0A000 may stand for any. */
    OTHER_ERROR,
    /** PostgreSQL runs it, and Tidemark gives 0A000. */
    UNSUPPORTED,
    /** SQL leaves the outcome open. */
    UNDECIDED,
    WRONG
  }

  record Ruling(Verdict verdict, List<Outcome> expected, List<Outcome> actual) {}

  private static final List<String> TABLES = List.of("t", "u", "e");
  private static final List<String> DEFINITIONS =
      List.of(
          "create table t (id int primary key, a int, s text)",
          "create table u (id int primary key, a int, b int)",
          "create table e (id int primary key, a int)");
  private static final List<String> ROWS =
      List.of(
          "insert into t values (1, 2, 'ab')",
          "insert into t values (2, 0, 'B')",
          "insert into t values (3, null, null)",
          "insert into t values (4, 1, 'ab')",
          "insert into u values (1, 2, 7)",
          "insert into u values (3, 1, 1)",
          "insert into u values (5, null, 2)");

  /** Joins and groups give ties in an order of their own, whichever way the rows are stored. */
  private static final Pattern REORDERS =
      Pattern.compile(
          "(?is)\\b(join|group|distinct|generate_series|union|intersect|except|over)|from.*(,|select).*order");

  private static final Pattern LIMITS = Pattern.compile("(?i)\\b(limit|offset|fetch)\\b");

  /** Among several subqueries, it is up to the plan which values are computed and so can fail. */
  private static final Pattern NESTED = Pattern.compile("(?is)select.*select.*select");

  private static final Set<Step.Leeway> ANY_ORDER = Set.of(Step.Leeway.ROW_ORDER);

  private final Engine forwards;
  private final Engine backwards;
  private Engine tidemark = tidemark();

  /** Takes two empty databases. */
  Referee(Engine forwards, Engine backwards) {
    this.forwards = loaded(forwards, ROWS);
    this.backwards = loaded(backwards, ROWS.reversed());
    for (Engine postgres : List.of(forwards, backwards)) {
      postgres.run(Step.of("set enable_indexscan = off"));
    }
  }

  static Engine tidemark() {
    return loaded(new MemoryEngine(), ROWS);
  }

  Ruling judge(String sql) {
    Step step = Step.of(sql);
    List<Outcome> expected = undone(forwards, step);
    List<Outcome> actual = outcomes(tidemark, step);
    if (!step.isQuery()) {
      tidemark = tidemark();
    }
    return new Ruling(verdict(step, expected, actual), expected, actual);
  }

  private Verdict verdict(Step step, List<Outcome> expected, List<Outcome> actual) {
    if (actual.getFirst() instanceof Failure ours) {
      if (expected.getFirst() instanceof Success
          && ours.dependsOnData()
          && NESTED.matcher(step.text()).find()) {
        return Verdict.UNDECIDED;
      }
      return expected.getFirst() instanceof Failure theirs
          ? ofErrors(theirs, ours)
          : ours.state().equals(SqlState.FEATURE_NOT_SUPPORTED)
              ? Verdict.UNSUPPORTED
              : Verdict.WRONG;
    }
    if (expected.getFirst() instanceof Failure theirs) {
      return theirs.dependsOnData() && step.isQuery() ? Verdict.UNDECIDED : Verdict.WRONG;
    }
    if (expected.equals(actual)) {
      return Verdict.SAME_ANSWER;
    }
    List<Outcome> reversed = undone(backwards, step);
    if (!sorted(expected).equals(sorted(actual))) {
      boolean picksAnyRows =
          REORDERS.matcher(step.text()).find() && LIMITS.matcher(step.text()).find();
      return !picksAnyRows && sorted(expected).equals(sorted(reversed))
          ? Verdict.WRONG
          : Verdict.UNDECIDED;
    }
    boolean ordered =
        step.isQuery()
            && step.text().matches("(?is).*\\border\\b[^)]*")
            && !REORDERS.matcher(step.text()).find()
            && expected.equals(reversed);
    return ordered ? Verdict.WRONG : Verdict.SAME_ANSWER;
  }

  private static Verdict ofErrors(Failure theirs, Failure ours) {
    if (ours.state().equals(theirs.state())) {
      return Verdict.SAME_ERROR;
    }
    // PostgreSQL's parser refuses a bad frame before it comes to a later slip.
    boolean blamesSyntax =
        ours.message().startsWith("syntax error") && !theirs.state().equals("42P20");
    return ours.state().equals(SqlState.INTERNAL_ERROR) || blamesSyntax
        ? Verdict.WRONG
        : Verdict.OTHER_ERROR;
  }

  private static List<Outcome> sorted(List<Outcome> outcomes) {
    return outcomes.stream()
        .map(outcome -> outcome instanceof Success success ? success.canonical(ANY_ORDER) : outcome)
        .toList();
  }

  private static List<Outcome> undone(Engine postgres, Step step) {
    postgres.run(Step.of("begin"));
    List<Outcome> outcomes = outcomes(postgres, step);
    postgres.run(Step.of("rollback"));
    return outcomes;
  }

  /** The statement's outcome, and after a write, what is in the tables that are still there. */
  private static List<Outcome> outcomes(Engine engine, Step step) {
    List<Outcome> outcomes = new ArrayList<>(List.of(engine.run(step)));
    if (!step.isQuery() && outcomes.getFirst() instanceof Success) {
      for (String table : TABLES) {
        if (!(engine.run(Step.of("select * from " + table)) instanceof Success rows)) {
          break;
        }
        outcomes.add(rows);
      }
    }
    return outcomes;
  }

  private static Engine loaded(Engine engine, List<String> rows) {
    for (List<String> statements : List.of(DEFINITIONS, rows)) {
      statements.forEach(sql -> assertInstanceOf(Success.class, engine.run(Step.of(sql)), sql));
    }
    return engine;
  }
}
