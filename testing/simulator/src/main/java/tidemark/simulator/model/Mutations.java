package tidemark.simulator.model;

import static java.util.stream.Collectors.joining;
import static tidemark.simulator.model.TableShape.A;
import static tidemark.simulator.model.TableShape.B;
import static tidemark.simulator.model.TableShape.COLUMNS;
import static tidemark.simulator.model.TableShape.K;
import static tidemark.simulator.model.TableShape.N;
import static tidemark.simulator.model.TableShape.REF;
import static tidemark.simulator.model.TableShape.S;
import static tidemark.simulator.model.TableShape.SPREAD;
import static tidemark.simulator.model.TableShape.U;
import static tidemark.simulator.model.TableShape.WIDTH;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.simulator.model.Draft.Condition;
import tidemark.simulator.model.Draft.Operand;
import tidemark.simulator.model.ModelStatement.Kind;

/** Makes up statements that change rows. */
final class Mutations {
  /** What an insert does about a primary key that is taken. */
  private enum OnConflict {
    FAIL,
    SKIP,
    UPDATE
  }

  private record Assignment(
      String sql, int column, BiFunction<State, @Nullable Long[], @Nullable Long> value) {}

  private static final String COLUMN_LIST = " (" + String.join(", ", COLUMNS) + ")";
  private static final List<Column> RETURNED =
      List.of(new Column("a", ValueType.INTEGER.oid), new Column("b", ValueType.INTEGER.oid));

  private Mutations() {}

  static ModelStatement any(List<TableShape> tables, Draft draft) {
    TableShape table = draft.choose(tables);
    return switch (draft.shape.nextInt(12)) {
      case 0, 1 -> insert(table, draft, 1, draft.choose(List.of(OnConflict.values())));
      case 2, 3 -> insert(table, draft, draft.values.nextInt(2, 40), OnConflict.SKIP);
      case 4 -> delete(table, draft.point(table, ""), draft);
      case 5 -> delete(table, draft.where(table, "").and(draft.any(table, "", B)), draft);
      case 6 -> update(table, draft.point(table, ""), constant(table, draft, K, N, U), draft);
      case 7, 8 -> update(table, draft.point(table, ""), assignment(table, draft), draft);
      default -> update(table, draft.where(table, ""), assignment(table, draft), draft);
    };
  }

  /** Cannot fail on an empty table. */
  static ModelStatement load(TableShape table, Draft draft, int rowCount) {
    return insert(table, draft, rowCount, OnConflict.SKIP);
  }

  /** Always changes its row, if that exists. */
  static ModelStatement touch(TableShape table, Draft draft) {
    return update(table, draft.point(table, ""), rotate(draft), draft);
  }

  /** One that names no columns fills them in the order in which the table has them. */
  private static ModelStatement insert(
      TableShape table, Draft draft, int rowCount, OnConflict onConflict) {
    boolean positional = draft.shape.nextInt(3) == 0;
    List<List<Operand>> fresh = new ArrayList<>();
    StringJoiner values = new StringJoiner(", ");
    for (int i = 0; i < rowCount; i++) {
      @Nullable Long[] row = someRow(table, draft.values, positional, rowCount > 1);
      List<Operand> operands = new ArrayList<>();
      for (int column = 0; column < WIDTH; column++) {
        operands.add(draft.assigned(table, column, row[column]));
      }
      fresh.add(operands);
      values.add(operands.stream().map(Operand::sql).collect(joining(", ", "(", ")")));
    }
    String sql =
        "INSERT INTO %s%s VALUES %s%s"
            .formatted(
                draft.name(table),
                positional ? "" : COLUMN_LIST,
                values,
                switch (onConflict) {
                  case FAIL -> "";
                  case SKIP -> " ON CONFLICT (" + table.keySql() + ") DO NOTHING";
                  case UPDATE ->
                      " ON CONFLICT (" + table.keySql() + ") DO UPDATE SET a = excluded.a";
                });
    return draft.finish(
        Kind.WRITE,
        sql,
        false,
        _ -> List.of(),
        state -> {
          List<@Nullable Long[]> rows = new ArrayList<>();
          for (List<Operand> operands : fresh) {
            rows.add(placed(state, table, positional, at -> operands.get(at).value().apply(state)));
          }
          return inserted(state, table, rows, onConflict);
        });
  }

  /** Has as many fields as the table has in a state, and mostly keys that are free there. */
  static ModelStatement copy(TableShape table, RandomGenerator random, State seen) {
    boolean positional = random.nextInt(4) != 0;
    List<String> added =
        positional && seen.has(table) ? seen.of(table).layout().addedValues() : List.of();
    List<@Nullable Long[]> fresh = new ArrayList<>();
    StringBuilder data = new StringBuilder();
    for (int tries = random.nextInt(1, 8); tries > 0; tries--) {
      @Nullable Long[] row = someRow(table, random, positional, true);
      boolean taken =
          seen.has(table)
              && seen.of(table)
                  .rows()
                  .containsKey(table.key(placed(seen, table, positional, at -> row[at])));
      if (!taken || (tries == 1 && fresh.isEmpty())) {
        fresh.add(row);
        StringJoiner line = new StringJoiner("\t", "", "\n");
        for (int column = 0; column < WIDTH; column++) {
          Long cell = row[column];
          line.add(cell == null ? "\\N" : table.spelling(column).literal(cell));
        }
        added.forEach(line::add);
        data.append(line);
      }
    }
    Function<State, Effect> meaning =
        state -> {
          if (positional && state.of(table).layout().added().size() != added.size()) {
            throw new Failure("22P04");
          }
          List<@Nullable Long[]> rows = new ArrayList<>();
          for (@Nullable Long[] row : fresh) {
            rows.add(
                placed(
                    state,
                    table,
                    positional,
                    at -> row[at] == null ? null : state.type(table, at).read(row[at])));
          }
          return inserted(state, table, rows, OnConflict.FAIL);
        };
    String sql = "COPY " + table.name() + (positional ? "" : COLUMN_LIST) + " FROM STDIN";
    return new ModelStatement(
        Kind.WRITE, sql, List.of(), false, _ -> List.of(), meaning, null, data.toString());
  }

  /** Cells that go by position are not null where they might land in a column that forbids it. */
  private static @Nullable Long[] someRow(
      TableShape table, RandomGenerator random, boolean positional, boolean oneOfMany) {
    @Nullable Long[] row = new Long[WIDTH];
    for (int column = 0; column < WIDTH; column++) {
      if (positional && column < S) {
        row[column] = table.someValue(column, random);
      } else if (column != U || !oneOfMany) {
        row[column] = table.someCell(column, random);
      }
    }
    return row;
  }

  private static @Nullable Long[] placed(
      State state, TableShape table, boolean positional, IntFunction<@Nullable Long> fields) {
    @Nullable Long[] row = new Long[WIDTH];
    for (int at = 0; at < WIDTH; at++) {
      row[positional ? state.of(table).layout().order().get(at) : at] = fields.apply(at);
    }
    return row;
  }

  private static Effect inserted(
      State state, TableShape table, List<@Nullable Long[]> fresh, OnConflict onConflict) {
    TreeMap<Long, @Nullable Long[]> rows = new TreeMap<>(state.of(table).rows());
    int count = 0;
    for (@Nullable Long[] row : fresh) {
      @Nullable Long[] taken = rows.putIfAbsent(table.key(row), row);
      if (taken != null && onConflict == OnConflict.FAIL) {
        throw new Failure("23505");
      }
      if (taken != null && onConflict == OnConflict.UPDATE) {
        rows.put(table.key(row), with(taken, A, row[A]));
      }
      count += taken != null && onConflict == OnConflict.SKIP ? 0 : 1;
    }
    return new Effect(state.withRows(table, rows.values()), count, List.of());
  }

  private static ModelStatement delete(TableShape table, Condition where, Draft draft) {
    return rewrite(table, "DELETE FROM " + draft.name(table), where, null, draft);
  }

  private static ModelStatement update(
      TableShape table, Condition where, Assignment set, Draft draft) {
    String sql = "UPDATE " + draft.name(table) + " SET " + set.sql;
    return rewrite(table, sql, where, set, draft);
  }

  /** A null change deletes. */
  private static ModelStatement rewrite(
      TableShape table, String sql, Condition where, @Nullable Assignment change, Draft draft) {
    boolean returning = draft.shape.nextInt(5) == 0;
    return draft.finish(
        Kind.WRITE,
        sql + " WHERE " + where.sql() + (returning ? " RETURNING a, b" : ""),
        false,
        _ -> returning ? RETURNED : List.of(),
        state -> {
          Predicate<@Nullable Long[]> holds = where.in(state);
          List<@Nullable Long[]> kept = new ArrayList<>();
          List<List<@Nullable String>> touched = new ArrayList<>();
          for (@Nullable Long[] row : state.of(table).rows().values()) {
            boolean matches = holds.test(row);
            @Nullable Long[] after =
                matches && change != null
                    ? with(row, change.column, change.value.apply(state, row))
                    : row;
            if (matches) {
              touched.add(
                  Arrays.<@Nullable String>asList(
                      Objects.toString(after[A], null), Objects.toString(after[B], null)));
            }
            if (!matches || change != null) {
              kept.add(after);
            }
          }
          return new Effect(
              state.withRows(table, kept), touched.size(), returning ? touched : List.of());
        });
  }

  private static Assignment assignment(TableShape table, Draft draft) {
    return switch (draft.shape.nextInt(4)) {
      case 0 -> rotate(draft);
      case 1 -> new Assignment("a = 7 - a", A, (_, row) -> row[A] == null ? null : 7 - row[A]);
      default -> constant(table, draft, REF, A, S, S);
    };
  }

  private static Assignment rotate(Draft draft) {
    long step = draft.values.nextInt(1, SPREAD);
    return new Assignment(
        "b = (b + " + draft.integer(step) + ") % " + SPREAD,
        B,
        (_, row) -> (Objects.requireNonNull(row[B]) + step) % SPREAD);
  }

  private static Assignment constant(TableShape table, Draft draft, Integer... columns) {
    int column = draft.choose(List.of(columns));
    Operand operand = draft.assigned(table, column, table.someCell(column, draft.values));
    String sql = COLUMNS.get(column) + " = " + operand.sql();
    return new Assignment(sql, column, (state, _) -> operand.value().apply(state));
  }

  private static @Nullable Long[] with(@Nullable Long[] row, int column, @Nullable Long value) {
    @Nullable Long[] changed = row.clone();
    changed[column] = value;
    return changed;
  }
}
