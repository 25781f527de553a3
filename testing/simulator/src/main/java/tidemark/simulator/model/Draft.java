package tidemark.simulator.model;

import static tidemark.simulator.model.TableShape.A;
import static tidemark.simulator.model.TableShape.B;
import static tidemark.simulator.model.TableShape.COLUMNS;
import static tidemark.simulator.model.TableShape.K;
import static tidemark.simulator.model.TableShape.N;
import static tidemark.simulator.model.TableShape.REF;
import static tidemark.simulator.model.TableShape.S;
import static tidemark.simulator.model.TableShape.U;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.simulator.model.ModelStatement.Kind;

/**
 * A statement being made up. Its text comes from one stream of random numbers and its arguments
 * from another, so that many statements can share a shape, as an application's do.
 */
final class Draft {
  /** A {@code WHERE} or part of one. Unknown counts as false, which is right without NOT. */
  record Condition(String sql, Function<State, Predicate<@Nullable Long[]>> holds) {
    static final Condition TRUE = new Condition("true", _ -> _ -> true);

    Condition and(Condition other) {
      return new Condition(sql + " AND " + other.sql, state -> in(state).and(other.in(state)));
    }

    Condition or(Condition other) {
      return new Condition(
          "(" + sql + " OR " + other.sql + ")", state -> in(state).or(other.in(state)));
    }

    Predicate<@Nullable Long[]> in(State state) {
      return holds.apply(state);
    }
  }

  /** A parameter's place in the text, and the number that it stands for under a schema. */
  record Operand(String sql, Function<State, @Nullable Long> value) {}

  /** An error that the statement must get, before it runs, in the states that match. */
  private record Objection(String sqlState, Predicate<State> applies) {}

  final RandomGenerator shape;
  final RandomGenerator values;
  private final Function<List<Integer>, ModelStatement> typing;
  private final List<Integer> oids;
  private final List<Parameter> parameters = new ArrayList<>();
  private final List<Objection> objections = new ArrayList<>();

  private Draft(
      long shapeSeed, long valueSeed, Function<Draft, ModelStatement> recipe, List<Integer> oids) {
    shape = new SplittableRandom(shapeSeed);
    values = new SplittableRandom(valueSeed);
    this.oids = oids;
    typing = others -> recipe.apply(new Draft(shapeSeed, valueSeed, recipe, others));
  }

  /** The recipe is followed again whenever the parameters are given types. */
  static ModelStatement make(
      long shapeSeed, long valueSeed, Function<Draft, ModelStatement> recipe) {
    return recipe.apply(new Draft(shapeSeed, valueSeed, recipe, List.of()));
  }

  <T> T choose(List<T> choices) {
    return choices.get(shape.nextInt(choices.size()));
  }

  /** The table's name, for use in the statement. */
  String name(TableShape table) {
    objections.add(new Objection("42P01", state -> !state.has(table)));
    return table.name();
  }

  String integer(long number) {
    add(ValueType.INTEGER, number, _ -> ValueType.INTEGER);
    return "$" + parameters.size();
  }

  /** A value to be stored in a column. */
  Operand assigned(TableShape table, int column, @Nullable Long number) {
    Parameter parameter = add(table.spelling(column), number, state -> state.type(table, column));
    require(parameter, "42804", ValueType::isAssignableFrom);
    return new Operand(
        "$" + parameters.size(),
        state -> {
          ValueType from = typeOf(parameter, state);
          return number == null
              ? null
              : state.type(table, column).castFrom(from, from.read(number));
        });
  }

  private Operand compared(TableShape table, int column, long number) {
    Parameter parameter = add(table.spelling(column), number, state -> state.type(table, column));
    require(parameter, "42883", ValueType::comparesWith);
    return new Operand("$" + parameters.size(), state -> typeOf(parameter, state).read(number));
  }

  private Parameter add(
      ValueType spelling, @Nullable Long number, Function<State, ValueType> inferred) {
    int oid = oids.isEmpty() ? 0 : oids.get(parameters.size());
    parameters.add(new Parameter(spelling, number, oid, inferred));
    return parameters.getLast();
  }

  private void require(
      Parameter parameter, String sqlState, BiPredicate<ValueType, ValueType> fits) {
    ValueType declared = parameter.declared;
    if (declared != null && declared.family().size() > 1) {
      objections.add(
          new Objection(sqlState, state -> !fits.test(parameter.inferred.apply(state), declared)));
    }
  }

  private static ValueType typeOf(Parameter parameter, State state) {
    return parameter.declared == null ? parameter.inferred.apply(state) : parameter.declared;
  }

  ModelStatement finish(
      Kind kind,
      String sql,
      boolean ordered,
      Function<State, List<Column>> columns,
      Function<State, Effect> meaning) {
    Function<State, List<Column>> checked =
        state -> {
          Set<String> errors = new TreeSet<>();
          objections.stream()
              .filter(each -> each.applies.test(state))
              .forEach(each -> errors.add(each.sqlState));
          if (!errors.isEmpty()) {
            throw new Failure(errors);
          }
          return columns.apply(state);
        };
    return new ModelStatement(kind, sql, parameters, ordered, checked, meaning, typing, null);
  }

  /** Picks out one row at most. */
  Condition point(TableShape table, String prefix) {
    Condition first = equal(table, prefix, K);
    return table.compositeKey() ? first.and(equal(table, prefix, N)) : first;
  }

  Condition where(TableShape table, String prefix) {
    int column = choose(List.of(K, REF, REF, A, B, S, S, U));
    Condition main =
        switch (shape.nextInt(10)) {
          case 0, 1 -> point(table, prefix);
          case 2 -> equal(table, prefix, K);
          case 3 -> equal(table, prefix, K).and(any(table, prefix, N));
          case 4 -> any(table, prefix, K);
          case 5, 6 -> equal(table, prefix, column);
          case 7 -> any(table, prefix, column);
          case 8 -> any(table, prefix, column).or(any(table, prefix, A));
          default -> Condition.TRUE;
        };
    return shape.nextInt(3) == 0 ? main.and(any(table, prefix, choose(List.of(A, B, S)))) : main;
  }

  Condition any(TableShape table, String prefix, int column) {
    String name = prefix + COLUMNS.get(column);
    long low = table.someValue(column, values);
    long high = low + values.nextInt(-1, 5);
    int kind = shape.nextInt(7);
    if (kind == 3) {
      return new Condition(name + " IS NULL", _ -> row -> row[column] == null);
    }
    Operand first = compared(table, column, kind > 4 ? low + 1 : low);
    if (kind < 3) {
      return switch (kind) {
        case 0 -> test(name + " < " + first.sql, column, first, order -> order < 0);
        case 1 -> test(name + " >= " + first.sql, column, first, order -> order >= 0);
        default -> test(name + " <> " + first.sql, column, first, order -> order != 0);
      };
    }
    Operand second = compared(table, column, high + 1);
    return kind == 4
        ? new Condition(
            name + " IN (" + first.sql + ", " + second.sql + ")",
            test("", column, first, order -> order == 0)
                .or(test("", column, second, order -> order == 0))
                .holds)
        : new Condition(
            name + " BETWEEN " + first.sql + " AND " + second.sql,
            test("", column, first, order -> order >= 0)
                .and(test("", column, second, order -> order <= 0))
                .holds);
  }

  private Condition equal(TableShape table, String prefix, int column) {
    Operand value = compared(table, column, table.someValue(column, values));
    return test(
        prefix + COLUMNS.get(column) + " = " + value.sql, column, value, order -> order == 0);
  }

  /** The predicate is told how a cell compares with the operand. */
  private static Condition test(String sql, int column, Operand operand, IntPredicate holds) {
    return new Condition(
        sql,
        state -> {
          long value = Objects.requireNonNull(operand.value.apply(state));
          return row -> row[column] != null && holds.test(Long.compare(row[column], value));
        });
  }
}
