package tidemark.sql.bind;

import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.sql.exec.Applied;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Inlined;
import tidemark.sql.exec.NotNull;
import tidemark.sql.exec.Remembered;
import tidemark.sql.exec.Scalar;
import tidemark.sql.exec.ServerText;
import tidemark.sql.plan.Refusal;

/**
 * Finds where PostgreSQL's planner may do more in advance than compute plain constants, which a
 * site does too. It also settles choices, passes nulls up, and takes constants out of subqueries.
 * That can fail though no row needs the value, and it can give a column a length. This errs wide.
 */
final class Folding {
  /** What the planner may reduce an expression to. */
  private enum Outcome {
    NOTHING,
    NULL,
    VALUE,
    VALUE_OR_NULL;

    static Outcome of(boolean mayBeValue, boolean mayBeNull) {
      return values()[(mayBeValue ? 2 : 0) + (mayBeNull ? 1 : 0)];
    }

    boolean mayBeValue() {
      return this == VALUE || this == VALUE_OR_NULL;
    }

    boolean mayBeNull() {
      return this == NULL || this == VALUE_OR_NULL;
    }
  }

  private final Compilation compilation;
  private final boolean isMirror;
  private final BitSet constantSlots = new BitSet();
  private final IdentityHashMap<Expr, Boolean> guarded = new IdentityHashMap<>();
  private final Guess withoutNulls = new Guess(Outcome.VALUE);
  private final Guess withNulls = new Guess(Outcome.VALUE_OR_NULL);

  Folding(Compilation compilation) {
    this.compilation = compilation;
    isMirror = compilation.catalog.origin() != null;
  }

  /** The planner may put a subquery's value in the place of its column. */
  void noteColumn(Expr.Slot column, Expr value) {
    if (isMirror && holds(value, guess -> guess.folds(value))) {
      constantSlots.set(column.index());
    }
  }

  void requireNoFailure(Expr value) {
    if (value instanceof Applied call && call.builtin().name().matches("!?~\\*?")) {
      // The planner compiles a pattern to guess how many rows match.
      Expr pattern = call.operands().getLast();
      if (isConstant(pattern)) {
        Expr empty = new Expr.Constant("", SqlType.TEXT);
        compilation.hoist(new Applied(call.builtin(), List.of(empty, pattern), call.types()));
      }
    }
    if (!isConstant(value) && mayFail(value) && holds(value, guess -> guess.computes(value))) {
      throw Refusal.because("PostgreSQL may compute a part of it in advance, and fail on that");
    }
  }

  /** PostgreSQL describes a choice that is settled in advance as what has been chosen. */
  boolean mayChangeModifier(Expr value, Scope scope) {
    return isMirror && hasModifier(value, scope) && holds(value, guess -> guess.settles(value));
  }

  /** What holds only if a constant is null is left to each call, which knows its parameters. */
  private boolean holds(Expr value, Predicate<Guess> test) {
    if (test.test(withoutNulls)) {
      return true;
    }
    if (test.test(withNulls)) {
      forbidNulls(value);
    }
    return false;
  }

  private void forbidNulls(Expr value) {
    if (guarded.put(value, true) != null) {
      return;
    }
    value.operands().forEach(this::forbidNulls);
    if (isConstant(value) && !(value instanceof Expr.Constant)) {
      compilation.hoist(new NotNull(value));
    }
  }

  private static boolean isConstant(Expr value) {
    return !value.depends(Expr.ON_ROW | Expr.ON_TABLES | Expr.ON_CHANCE);
  }

  private static boolean mayFail(Expr value) {
    return switch (value) {
      case Scalar.Cast cast -> !cast.type().isText();
      case Condition.Match _, Condition.MatchAny _ -> true;
      case Condition _, Scalar _, ServerText.Ordered _, Expr.Once _, Remembered _, Inlined _ ->
          false;
      default -> !value.operands().isEmpty();
    };
  }

  private static boolean hasModifier(Expr value, Scope scope) {
    return !new ResultModifiers(scope).of(value).equals(TypeModifier.NONE)
        || alternatives(value).stream().anyMatch(each -> hasModifier(each, scope));
  }

  /** The operands that a value takes its modifier from. */
  private static List<Expr> alternatives(Expr value) {
    List<Expr> operands = value.operands();
    return switch (value) {
      case Inlined call -> List.of(call.body());
      case Scalar.Case choice -> ResultModifiers.results(choice);
      case Scalar.Coalesce _, Scalar.Extreme _, Scalar.ArrayOf _, Expr.Once _ -> operands;
      case Scalar.NullIf _, ServerText.Ordered _, ServerText.Uncollated _ -> operands.subList(0, 1);
      case Applied element when element.builtin().name().equals("[]") -> operands.subList(0, 1);
      default -> List.of();
    };
  }

  /** The outcomes under one assumption about the constants that only a call knows. */
  private final class Guess {
    private final Outcome ofConstant;
    private final IdentityHashMap<Expr, Outcome> outcomes = new IdentityHashMap<>();

    Guess(Outcome ofConstant) {
      this.ofConstant = ofConstant;
    }

    boolean computes(Expr value) {
      return value.operands().stream()
          .allMatch(each -> of(each).mayBeValue() || (value instanceof Applied && mayBeNull(each)));
    }

    boolean settles(Expr value) {
      List<Expr> operands = value.operands();
      boolean isSettled =
          switch (value) {
            case Inlined _ -> true;
            case Scalar.Case _ -> conditions(operands).stream().anyMatch(this::folds);
            case Scalar.Coalesce _ ->
                operands.subList(0, operands.size() - 1).stream().anyMatch(this::folds)
                    || mayBeNull(operands.getLast());
            default -> false;
          };
      return isSettled || alternatives(value).stream().anyMatch(this::settles);
    }

    Outcome of(Expr value) {
      Outcome outcome = outcomes.get(value);
      if (outcome == null) {
        outcome = find(value);
        outcomes.put(value, outcome);
      }
      return outcome;
    }

    private Outcome find(Expr value) {
      List<Expr> operands = value.operands();
      boolean anyIsNull = operands.stream().anyMatch(this::mayBeNull);
      boolean allFold = operands.stream().allMatch(this::folds);
      return switch (value) {
        case Expr.Constant(Object known, _) -> known == null ? Outcome.NULL : Outcome.VALUE;
        case Expr.Slot slot ->
            constantSlots.get(slot.index()) ? Outcome.VALUE_OR_NULL : Outcome.NOTHING;
        case Scalar.Subquery _, Remembered _ -> Outcome.NOTHING;
        case Inlined call -> Outcome.of(of(call.body()).mayBeValue(), anyIsNull);
        case Expr _ when isConstant(value) -> anyIsNull ? withNulls.ofConstant : ofConstant;
        case Expr _ when operands.isEmpty() -> Outcome.NOTHING;
        case Scalar.Case _ ->
            conditions(operands).stream().anyMatch(this::folds)
                ? anyOf(alternatives(value))
                : Outcome.NOTHING;
        case Scalar.Coalesce _ -> firstOf(operands);
        case Condition.Junction _ -> Outcome.of(anyOf(operands).mayBeValue(), allFold && anyIsNull);
        case Condition.Is _, Condition.IsDistinct _, Scalar.ArrayOf _ -> Outcome.of(allFold, false);
        default ->
            Outcome.of(
                (value instanceof Scalar && !(value instanceof Scalar.Cast))
                    ? allFold && !(value instanceof Scalar.KnownNull)
                    : computes(value),
                anyIsNull || allFold);
      };
    }

    private Outcome anyOf(List<Expr> values) {
      return Outcome.of(
          values.stream().anyMatch(each -> of(each).mayBeValue()),
          values.stream().anyMatch(this::mayBeNull));
    }

    private Outcome firstOf(List<Expr> values) {
      int nulls = (int) values.stream().takeWhile(this::mayBeNull).count();
      List<Expr> reached = values.subList(0, Math.min(nulls + 1, values.size()));
      return Outcome.of(anyOf(reached).mayBeValue(), nulls == values.size());
    }

    private boolean folds(Expr value) {
      return of(value) != Outcome.NOTHING;
    }

    private boolean mayBeNull(Expr value) {
      return of(value).mayBeNull();
    }

    private static List<Expr> conditions(List<Expr> ofCase) {
      return IntStream.range(0, ofCase.size() / 2).mapToObj(i -> ofCase.get(2 * i)).toList();
    }
  }
}
