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
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.simulator.model.Draft.Condition;
import tidemark.simulator.model.ModelStatement.Kind;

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

    ValueType type(State state, int column) {
      return state.type(tables.get(column / WIDTH), column % WIDTH);
    }

    List<Column> describe(State state, List<Integer> columns) {
      List<Column> described = new ArrayList<>();
      columns.forEach(
          at -> described.add(new Column(COLUMNS.get(at % WIDTH), type(state, at).oid)));
      return described;
    }

    List<@Nullable String> values(State state, @Nullable Long[] row, List<Integer> columns) {
      List<@Nullable String> values = new ArrayList<>();
      for (int column : columns) {
        Long cell = row[column];
        values.add(cell == null ? null : type(state, column).text(cell));
      }
      return values;
    }
  }

  private Queries() {}

  static ModelStatement any(List<TableShape> tables, Draft draft) {
    TableShape first = draft.choose(tables);
    From from =
        switch (draft.shape.nextInt(10)) {
          case 0, 1, 2 -> join(draft, first, draft.choose(tables));
          case 3 -> semiJoin(draft, first, draft.choose(tables));
          default -> from(draft, first, draft.where(first, "x."));
        };
    return switch (draft.shape.nextInt(8)) {
      case 0 -> from.tables.size() == 1 ? star(draft, from) : project(draft, from);
      case 1, 2 -> project(draft, from);
      case 3, 4 -> top(draft, from);
      case 5 -> share(draft, from);
      default -> aggregate(draft, from);
    };
  }

  static ModelStatement point(TableShape table, Draft draft) {
    return star(draft, from(draft, table, draft.point(table, "x.")));
  }

  static ModelStatement everything(TableShape table, Draft draft) {
    return star(draft, from(draft, table, Condition.TRUE));
  }

  private static From from(Draft draft, TableShape table, Condition where) {
    return new From(
        " FROM " + draft.name(table) + " x WHERE " + where.sql(),
        List.of(table),
        state -> matching(state, table, where));
  }

  private static List<@Nullable Long[]> matching(State state, TableShape table, Condition where) {
    return state.of(table).rows().values().stream().filter(where.in(state)).toList();
  }

  private static From semiJoin(Draft draft, TableShape outer, TableShape inner) {
    From candidates = from(draft, outer, draft.where(outer, "x."));
    Condition where = draft.where(inner, "y.");
    String test =
        draft.choose(
            List.of(
                " AND x.ref IN (SELECT y.k FROM %s y WHERE %s)",
                " AND EXISTS (SELECT 1 FROM %s y WHERE y.k = x.ref AND %s)"));
    return new From(
        candidates.sql + test.formatted(draft.name(inner), where.sql()),
        List.of(outer),
        state -> {
          Set<Long> keys = new HashSet<>();
          matching(state, inner, where).forEach(y -> keys.add(y[K]));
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
            : Condition.TRUE;
    Condition where = draft.where(left, "x.");
    String sql =
        " FROM %s x %s %s y ON y.%s = x.%s AND %s WHERE %s"
            .formatted(
                draft.name(left),
                outer ? "LEFT JOIN" : "JOIN",
                draft.name(right),
                COLUMNS.get(rightColumn),
                COLUMNS.get(leftColumn),
                on.sql(),
                where.sql());
    Function<State, List<@Nullable Long[]>> rows =
        state -> {
          List<@Nullable Long[]> joined = new ArrayList<>();
          List<@Nullable Long[]> partners = matching(state, right, on);
          for (@Nullable Long[] x : matching(state, left, where)) {
            int before = joined.size();
            for (@Nullable Long[] y : partners) {
              if (x[leftColumn] != null && x[leftColumn].equals(y[rightColumn])) {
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
    Function<State, Layout> layout = state -> state.of(from.tables.getFirst()).layout();
    return draft.finish(
        Kind.READ,
        "SELECT *" + from.sql,
        false,
        state -> {
          List<Column> columns = from.describe(state, layout.apply(state).order());
          layout
              .apply(state)
              .added()
              .forEach(name -> columns.add(new Column(name, ValueType.INTEGER.oid)));
          return columns;
        },
        state -> {
          List<List<@Nullable String>> rows =
              select(state, from, from.rows.apply(state), layout.apply(state).order());
          rows.forEach(row -> row.addAll(layout.apply(state).addedValues()));
          return selected(state, rows);
        });
  }

  /** Fails when no row matches, so that an error too can be out of date. */
  private static ModelStatement share(Draft draft, From from) {
    return draft.finish(
        Kind.READ,
        "SELECT 1000 / count(*) AS share" + from.sql,
        false,
        _ -> List.of(new Column("share", ValueType.BIGINT.oid)),
        state -> {
          int count = from.rows.apply(state).size();
          if (count == 0) {
            throw new Failure("22012");
          }
          return selected(state, List.of(List.of(Integer.toString(1000 / count))));
        });
  }

  private static ModelStatement project(Draft draft, From from) {
    List<Integer> columns = someColumns(draft, from);
    boolean distinct = draft.shape.nextInt(5) == 0;
    return draft.finish(
        Kind.READ,
        (distinct ? "SELECT DISTINCT " : "SELECT ") + from.names(columns) + from.sql,
        false,
        state -> from.describe(state, columns),
        state -> {
          List<List<@Nullable String>> rows = select(state, from, from.rows.apply(state), columns);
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
        Kind.READ,
        "SELECT %s%s ORDER BY %s LIMIT %d%s"
            .formatted(
                from.names(columns), from.sql, orderSql, limit, offset > 0 ? " OFFSET 2" : ""),
        true,
        state -> from.describe(state, columns),
        state -> {
          List<@Nullable Long[]> rows = new ArrayList<>(from.rows.apply(state));
          rows.sort(descending ? ascending.reversed() : ascending);
          return selected(
              state,
              select(state, from, rows.stream().skip(offset).limit(limit).toList(), columns));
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
        Kind.READ,
        sql,
        cheapest,
        state -> {
          List<Column> columns = from.describe(state, group);
          columns.add(new Column("count", ValueType.BIGINT.oid));
          columns.add(new Column("sum", ValueType.BIGINT.oid));
          columns.add(new Column("min", ValueType.INTEGER.oid));
          return columns;
        },
        state -> {
          Map<@Nullable Long[], List<@Nullable Long[]>> groups = new TreeMap<>(by(group));
          if (group.isEmpty()) {
            groups.put(new Long[0], new ArrayList<>());
          }
          for (@Nullable Long[] row : from.rows.apply(state)) {
            groups.computeIfAbsent(row, _ -> new ArrayList<>()).add(row);
          }
          List<List<@Nullable String>> rows = new ArrayList<>();
          groups.forEach(
              (first, members) ->
                  rows.add(summarize(from.values(state, first, group), members, measure)));
          if (cheapest) {
            rows.sort(
                Comparator.comparingLong(
                    row ->
                        rank(Optional.ofNullable(row.getLast()).map(Long::valueOf).orElse(null))));
          }
          return selected(state, cheapest ? rows.subList(0, Math.min(3, rows.size())) : rows);
        });
  }

  private static List<@Nullable String> summarize(
      List<@Nullable String> row, List<@Nullable Long[]> members, int measure) {
    List<Long> cells =
        members.stream().map(each -> each[measure]).filter(Objects::nonNull).toList();
    row.add(Integer.toString(members.size()));
    row.add(cells.stream().reduce(Long::sum).map(String::valueOf).orElse(null));
    row.add(cells.stream().reduce(Math::min).map(String::valueOf).orElse(null));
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

  private static List<List<@Nullable String>> select(
      State state, From from, List<@Nullable Long[]> rows, List<Integer> columns) {
    return rows.stream().map(row -> from.values(state, row, columns)).toList();
  }

  private static Effect selected(State state, List<List<@Nullable String>> rows) {
    return new Effect(state, rows.size(), rows);
  }
}
