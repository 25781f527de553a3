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
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A statement being made up. Its text comes from one stream of random numbers and its arguments
 * from another, so that many statements can share a shape, as an application's do.
 */
final class Draft {
  /** A {@code WHERE} or part of one. Unknown counts as false, which is right without NOT. */
  record Condition(String sql, Predicate<@Nullable Long[]> holds) {
    Condition and(Condition other) {
      return new Condition(sql + " AND " + other.sql, holds.and(other.holds));
    }

    Condition or(Condition other) {
      return new Condition("(" + sql + " OR " + other.sql + ")", holds.or(other.holds));
    }
  }

  final RandomGenerator shape;
  final RandomGenerator values;
  private final List<@Nullable Object> arguments = new ArrayList<>();

  Draft(long shapeSeed, RandomGenerator values) {
    this.shape = new SplittableRandom(shapeSeed);
    this.values = values;
  }

  <T> T choose(List<T> choices) {
    return choices.get(shape.nextInt(choices.size()));
  }

  String parameter(ValueType type, @Nullable Long number) {
    arguments.add(type.value(number));
    return "$" + arguments.size();
  }

  ModelStatement finish(String sql, boolean ordered, Function<State, Effect> meaning) {
    return new ModelStatement(sql, List.of(arguments), ordered, meaning);
  }

  /** Picks out one row at most. */
  Condition point(TableShape table, String prefix) {
    Condition first = equal(table, prefix, K);
    return table.compositeKey() ? first.and(equal(table, prefix, N)) : first;
  }

  Condition where(TableShape table, String prefix) {
    int column = choose(List.of(K, REF, REF, A, B, S, U));
    Condition main =
        switch (shape.nextInt(10)) {
          case 0, 1 -> point(table, prefix);
          case 2 -> equal(table, prefix, K);
          case 3 -> equal(table, prefix, K).and(any(table, prefix, N));
          case 4 -> any(table, prefix, K);
          case 5, 6 -> equal(table, prefix, column);
          case 7 -> any(table, prefix, column);
          case 8 -> any(table, prefix, column).or(any(table, prefix, A));
          default -> new Condition("true", _ -> true);
        };
    return shape.nextInt(3) == 0 ? main.and(any(table, prefix, choose(List.of(A, B, S)))) : main;
  }

  Condition any(TableShape table, String prefix, int column) {
    String name = prefix + COLUMNS.get(column);
    ValueType type = table.type(column);
    long low = table.someValue(column, values);
    long high = low + values.nextInt(-1, 5);
    return switch (shape.nextInt(7)) {
      case 0 -> test(name + " < " + parameter(type, low), column, cell -> cell < low);
      case 1 -> test(name + " >= " + parameter(type, low), column, cell -> cell >= low);
      case 2 -> test(name + " <> " + parameter(type, low), column, cell -> cell != low);
      case 3 -> new Condition(name + " IS NULL", row -> row[column] == null);
      case 4 ->
          test(
              name + " IN (" + parameter(type, low) + ", " + parameter(type, high + 1) + ")",
              column,
              cell -> cell == low || cell == high + 1);
      default ->
          test(
              name + " BETWEEN " + parameter(type, low + 1) + " AND " + parameter(type, high + 1),
              column,
              cell -> cell > low && cell <= high + 1);
    };
  }

  private Condition equal(TableShape table, String prefix, int column) {
    long value = table.someValue(column, values);
    String sql = prefix + COLUMNS.get(column) + " = " + parameter(table.type(column), value);
    return test(sql, column, cell -> cell == value);
  }

  private static Condition test(String sql, int column, Predicate<Long> holds) {
    return new Condition(sql, row -> row[column] != null && holds.test(row[column]));
  }
}
