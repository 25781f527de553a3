package tidemark.simulator.model;

import static tidemark.simulator.model.TableShape.A;
import static tidemark.simulator.model.TableShape.B;
import static tidemark.simulator.model.TableShape.COLUMNS;
import static tidemark.simulator.model.TableShape.K;
import static tidemark.simulator.model.TableShape.N;
import static tidemark.simulator.model.TableShape.REF;
import static tidemark.simulator.model.TableShape.WIDTH;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.simulator.model.Draft.Condition;

/** Makes up queries: one table or a join, then a projection, a top-N or an aggregate. */
final class Queries {
  /** A query's {@code FROM} and {@code WHERE}. A joined row is its tables' rows end to end. */
  private record From(
      String sql, List<TableShape> tables, Function<State, List<@Nullable Long[]>> rows) {
    String name(int column) {
      return (column < WIDTH ? "x." : "y.") + COLUMNS.get(column % WIDTH);
    }

    String names(List<Integer> columns) {
      return columns.stream().map(this::name).collect(Collectors.joining(", "));
    }

    List<@Nullable Object> values(@Nullable Long[] row, List<Integer> columns) {
      List<@Nullable Object> values = new ArrayList<>();
      columns.forEach(at -> values.add(tables.get(at / WIDTH).type(at % WIDTH).value(row[at])));
      return values;
    }
  }

  private static final List<Integer> ALL_COLUMNS = IntStream.range(0, WIDTH).boxed().toList();

  private Queries() {}

  static ModelStatement any(List<TableShape> tables, Draft draft) {
    TableShape first = draft.choose(tables);
    From from =
        switch (draft.shape.nextInt(10)) {
          case 0, 1, 2 -> join(draft, first, draft.choose(tables));
          case 3 -> semiJoin(draft, first, draft.choose(tables));
          default -> from(first, draft.where(first, "x."));
        };
    return switch (draft.shape.nextInt(7)) {
      case 0 -> from.tables.size() == 1 ? star(draft, from) : project(draft, from);
      case 1, 2 -> project(draft, from);
      case 3, 4 -> top(draft, from);
      default -> aggregate(draft, from);
    };
  }

  static ModelStatement point(TableShape table, Draft draft) {
    return star(draft, from(table, draft.point(table, "x.")));
  }

  static ModelStatement everything(TableShape table, Draft draft) {
    return star(draft, from(table, new Condition("true", _ -> true)));
  }

  private static From from(TableShape table, Condition where) {
    return new From(
        " FROM " + table.name() + " x WHERE " + where.sql(),
        List.of(table),
        state -> state.of(table).rows().values().stream().filter(where.holds()).toList());
  }

  private static From semiJoin(Draft draft, TableShape outer, TableShape inner) {
    From candidates = from(outer, draft.where(outer, "x."));
    Condition where = draft.where(inner, "y.");
    String test =
        draft.choose(
            List.of(
                " AND x.ref IN (SELECT y.k FROM %s y WHERE %s)",
                " AND EXISTS (SELECT 1 FROM %s y WHERE y.k = x.ref AND %s)"));
    return new From(
        candidates.sql + test.formatted(inner.name(), where.sql()),
        List.of(outer),
        state -> {
          Set<Long> keys = new HashSet<>();
          from(inner, where).rows.apply(state).forEach(y -> keys.add(y[K]));
          return candidates.rows.apply(state).stream().filter(x -> keys.contains(x[REF])).toList();
        });
  }

  private static From join(Draft draft, TableShape left, TableShape right) {
    int leftColumn = draft.choose(List.of(K, REF));
    int rightColumn = leftColumn == REF ? K : draft.choose(List.of(K, REF));
    boolean outer = draft.shape.nextBoolean();
    Condition on =
        draft.shape.nextBoolean()
            ? draft.any(right, "y.", draft.choose(List.of(N, A, B)))
            : new Condition("true", _ -> true);
    Condition where = draft.where(left, "x.");
    String sql =
        " FROM %s x %s %s y ON y.%s = x.%s AND %s WHERE %s"
            .formatted(
                left.name(),
                outer ? "LEFT JOIN" : "JOIN",
                right.name(),
                COLUMNS.get(rightColumn),
                COLUMNS.get(leftColumn),
                on.sql(),
                where.sql());
    Function<State, List<@Nullable Long[]>> rows =
        state -> {
          List<@Nullable Long[]> joined = new ArrayList<>();
          Collection<@Nullable Long[]> partners = state.of(right).rows().values();
          for (@Nullable Long[] x : from(left, where).rows.apply(state)) {
            int before = joined.size();
            for (@Nullable Long[] y : partners) {
              if (x[leftColumn] != null
                  && x[leftColumn].equals(y[rightColumn])
                  && on.holds().test(y)) {
                joined.add(Arrays.copyOf(x, 2 * WIDTH));
                System.arraycopy(y, 0, joined.getLast(), WIDTH, WIDTH);
              }
            }
            if (outer && joined.size() == before) {
              joined.add(Arrays.copyOf(x, 2 * WIDTH));
            }
          }
          return joined;
        };
    return new From(sql, List.of(left, right), rows);
  }

  private static ModelStatement star(Draft draft, From from) {
    return draft.finish(
        "SELECT *" + from.sql,
        false,
        state -> {
          List<List<@Nullable Object>> rows = select(from, from.rows.apply(state), ALL_COLUMNS);
          rows.forEach(row -> row.addAll(state.of(from.tables.getFirst()).addedDefaults()));
          return selected(state, rows);
        });
  }

  private static ModelStatement project(Draft draft, From from) {
    List<Integer> columns = someColumns(draft, from);
    boolean distinct = draft.shape.nextInt(5) == 0;
    return draft.finish(
        (distinct ? "SELECT DISTINCT " : "SELECT ") + from.names(columns) + from.sql,
        false,
        state -> {
          List<List<@Nullable Object>> rows = select(from, from.rows.apply(state), columns);
          return selected(state, distinct ? rows.stream().distinct().toList() : rows);
        });
  }

  private static ModelStatement top(Draft draft, From from) {
    List<Integer> columns = someColumns(draft, from);
    Set<Integer> order = new LinkedHashSet<>();
    order.add(draft.shape.nextBoolean() ? K : someColumns(draft, from).getFirst());
    for (int table = 0; table < from.tables.size(); table++) {
      for (int column : from.tables.get(table).keyColumns()) {
        order.add(table * WIDTH + column);
      }
    }
    boolean descending = draft.shape.nextBoolean();
    int limit = draft.shape.nextInt(1, 5);
    int offset = draft.shape.nextInt(4) == 0 ? 2 : 0;
    String orderSql =
        order.stream()
            .map(column -> from.name(column) + (descending ? " DESC" : ""))
            .collect(Collectors.joining(", "));
    Comparator<@Nullable Long[]> ascending = by(List.copyOf(order));
    return draft.finish(
        "SELECT %s%s ORDER BY %s LIMIT %d%s"
            .formatted(
                from.names(columns), from.sql, orderSql, limit, offset > 0 ? " OFFSET 2" : ""),
        true,
        state -> {
          List<@Nullable Long[]> rows = new ArrayList<>(from.rows.apply(state));
          rows.sort(descending ? ascending.reversed() : ascending);
          return selected(
              state, select(from, rows.stream().skip(offset).limit(limit).toList(), columns));
        });
  }

  private static ModelStatement aggregate(Draft draft, From from) {
    List<Integer> group =
        draft.shape.nextBoolean() ? List.of() : someColumns(draft, from).subList(0, 1);
    int measure = (from.tables.size() - 1) * WIDTH + draft.choose(List.of(A, B));
    boolean cheapest = !group.isEmpty() && draft.shape.nextBoolean();
    String name = from.name(measure);
    String sql =
        "SELECT %scount(*), sum(%s), min(%s)%s%s%s"
            .formatted(
                group.isEmpty() ? "" : from.names(group) + ", ",
                name,
                name,
                from.sql,
                group.isEmpty() ? "" : " GROUP BY " + from.names(group),
                cheapest ? " ORDER BY min(" + name + "), " + from.names(group) + " LIMIT 3" : "");
    return draft.finish(
        sql,
        cheapest,
        state -> {
          Map<@Nullable Long[], List<@Nullable Long[]>> groups = new TreeMap<>(by(group));
          if (group.isEmpty()) {
            groups.put(new Long[0], new ArrayList<>());
          }
          for (@Nullable Long[] row : from.rows.apply(state)) {
            groups.computeIfAbsent(row, _ -> new ArrayList<>()).add(row);
          }
          List<List<@Nullable Object>> rows = new ArrayList<>();
          groups.forEach(
              (first, members) -> rows.add(summarize(from.values(first, group), members, measure)));
          if (cheapest) {
            rows.sort(Comparator.comparingLong(row -> rank((Long) row.getLast())));
          }
          return selected(state, cheapest ? rows.subList(0, Math.min(3, rows.size())) : rows);
        });
  }

  private static List<@Nullable Object> summarize(
      List<@Nullable Object> row, List<@Nullable Long[]> members, int measure) {
    List<Long> cells =
        members.stream().map(each -> each[measure]).filter(Objects::nonNull).toList();
    row.add((long) members.size());
    row.add(cells.stream().reduce(Long::sum).orElse(null));
    row.add(cells.stream().reduce(Math::min).orElse(null));
    return row;
  }

  private static Comparator<@Nullable Long[]> by(List<Integer> columns) {
    return (one, other) -> {
      for (int column : columns) {
        int order = Long.compare(rank(one[column]), rank(other[column]));
        if (order != 0) {
          return order;
        }
      }
      return 0;
    };
  }

  /** NULL sorts after everything. */
  private static long rank(@Nullable Long cell) {
    return cell == null ? Long.MAX_VALUE : cell;
  }

  private static List<Integer> someColumns(Draft draft, From from) {
    return draft
        .shape
        .ints(draft.shape.nextInt(1, 4), 0, from.tables.size() * WIDTH)
        .distinct()
        .boxed()
        .toList();
  }

  private static List<List<@Nullable Object>> select(
      From from, List<@Nullable Long[]> rows, List<Integer> columns) {
    return rows.stream().map(row -> from.values(row, columns)).toList();
  }

  private static Effect selected(State state, List<List<@Nullable Object>> rows) {
    return new Effect(state, rows.size(), rows);
  }
}
