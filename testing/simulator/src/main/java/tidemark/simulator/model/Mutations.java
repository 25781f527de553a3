package tidemark.simulator.model;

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
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.simulator.model.Draft.Condition;

/** Makes up statements that change rows. */
final class Mutations {
  /** What an insert does about a primary key that is taken. */
  private enum OnConflict {
    FAIL,
    SKIP,
    UPDATE
  }

  private record Assignment(
      String sql, int column, Function<@Nullable Long[], @Nullable Long> value) {}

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

  /** Several rows go as several runs of one statement, as {@code COPY} sends them. */
  private static ModelStatement insert(
      TableShape table, Draft draft, int rowCount, OnConflict onConflict) {
    List<@Nullable Long[]> fresh = new ArrayList<>();
    List<List<@Nullable Object>> arguments = new ArrayList<>();
    for (int i = 0; i < rowCount; i++) {
      @Nullable Long[] row = new Long[WIDTH];
      List<@Nullable Object> values = new ArrayList<>();
      for (int column = 0; column < WIDTH; column++) {
        row[column] = column == U && rowCount > 1 ? null : table.someCell(column, draft.values);
        values.add(table.type(column).value(row[column]));
      }
      fresh.add(row);
      arguments.add(values);
    }
    String sql =
        "INSERT INTO %s (%s) VALUES ($1, $2, $3, $4, $5, $6, $7)%s"
            .formatted(
                table.name(),
                String.join(", ", COLUMNS),
                switch (onConflict) {
                  case FAIL -> "";
                  case SKIP -> " ON CONFLICT (" + table.keySql() + ") DO NOTHING";
                  case UPDATE ->
                      " ON CONFLICT (" + table.keySql() + ") DO UPDATE SET a = excluded.a";
                });
    return new ModelStatement(
        sql, arguments, false, state -> inserted(state, table, fresh, onConflict));
  }

  private static Effect inserted(
      State state, TableShape table, List<@Nullable Long[]> fresh, OnConflict onConflict) {
    TreeMap<Long, @Nullable Long[]> rows = new TreeMap<>(state.of(table).rows());
    int count = 0;
    for (@Nullable Long[] row : fresh) {
      @Nullable Long[] taken = rows.putIfAbsent(table.key(row), row);
      if (taken != null && onConflict == OnConflict.FAIL) {
        throw new SqlException("23505", "duplicate key in " + table.name());
      }
      if (taken != null && onConflict == OnConflict.UPDATE) {
        rows.put(table.key(row), with(taken, A, row[A]));
      }
      count += taken != null && onConflict == OnConflict.SKIP ? 0 : 1;
    }
    return new Effect(state.withRows(table, rows.values()), count, List.of());
  }

  private static ModelStatement delete(TableShape table, Condition where, Draft draft) {
    return rewrite(table, "DELETE FROM " + table.name(), where, null, draft);
  }

  private static ModelStatement update(
      TableShape table, Condition where, Assignment set, Draft draft) {
    String sql = "UPDATE " + table.name() + " SET " + set.sql;
    return rewrite(table, sql, where, row -> with(row, set.column, set.value.apply(row)), draft);
  }

  /** A null change deletes. */
  private static ModelStatement rewrite(
      TableShape table,
      String sql,
      Condition where,
      @Nullable UnaryOperator<@Nullable Long[]> change,
      Draft draft) {
    boolean returning = draft.shape.nextInt(5) == 0;
    return draft.finish(
        sql + " WHERE " + where.sql() + (returning ? " RETURNING a, b" : ""),
        false,
        state -> {
          List<@Nullable Long[]> kept = new ArrayList<>();
          List<List<@Nullable Object>> touched = new ArrayList<>();
          for (@Nullable Long[] row : state.of(table).rows().values()) {
            boolean matches = where.holds().test(row);
            @Nullable Long[] after = matches && change != null ? change.apply(row) : row;
            if (matches) {
              touched.add(Arrays.<@Nullable Object>asList(after[A], after[B]));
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
      case 1 -> new Assignment("a = 7 - a", A, row -> row[A] == null ? null : 7 - row[A]);
      default -> constant(table, draft, REF, A, S);
    };
  }

  private static Assignment rotate(Draft draft) {
    long step = draft.values.nextInt(1, SPREAD);
    return new Assignment(
        "b = (b + " + draft.parameter(ValueType.INTEGER, step) + ") % " + SPREAD,
        B,
        row -> (Objects.requireNonNull(row[B]) + step) % SPREAD);
  }

  private static Assignment constant(TableShape table, Draft draft, Integer... columns) {
    int column = draft.choose(List.of(columns));
    Long value = table.someCell(column, draft.values);
    String sql = COLUMNS.get(column) + " = " + draft.parameter(table.type(column), value);
    return new Assignment(sql, column, _ -> value);
  }

  private static @Nullable Long[] with(@Nullable Long[] row, int column, @Nullable Long value) {
    @Nullable Long[] changed = row.clone();
    changed[column] = value;
    return changed;
  }
}
