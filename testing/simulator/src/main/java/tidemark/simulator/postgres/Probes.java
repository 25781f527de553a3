package tidemark.simulator.postgres;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the queries by which the gateway finds out what one connection's writes have changed. */
final class Probes {
  private static final String COUNTERS = "WITH RECURSIVE heap";
  private static final String RESET = "SELECT pg_catalog.pg_stat_force_next_flush()";
  private static final String LOCKS = "SELECT relation, mode FROM pg_catalog.pg_lock_status()";
  private static final String COLUMNS = "SELECT attrelid, attnum";
  private static final String SEARCH = "SELECT stale.number";

  private static final Pattern NUMBER = Pattern.compile("\\d+");
  private static final Pattern WANTED_COLUMN = Pattern.compile("\\((\\d+)::pg_catalog.oid, (\\d+)");
  private static final Pattern STALE_ROW = Pattern.compile("\\((\\d+), (true|false), ([^)]*)\\)");
  private static final Pattern VALUE = Pattern.compile("'(-?\\d+)'");
  private static final Pattern SOUGHT_COLUMN = Pattern.compile("\"(\\w+)\" AS v");
  private static final Pattern SOUGHT_TABLE = Pattern.compile("FROM \"public\"\\.\"(\\w+)\"");

  /** In the order of the counters' columns. */
  private enum Act {
    INSERT,
    UPDATE,
    DELETE
  }

  private record Counter(long heap, Act act) {}

  /** As in PostgreSQL, they outlast a transaction, whether or not it commits. */
  private final Map<Counter, Integer> counters = new HashMap<>();

  private boolean willReset;

  static boolean isOne(String sql) {
    return Stream.of(COUNTERS, RESET, LOCKS, COLUMNS, SEARCH).anyMatch(sql::startsWith);
  }

  /** Takes an edit with its table as it was before that. */
  void count(Edit edit, Table table) {
    Act act = table.rows.containsKey(edit.key()) ? Act.UPDATE : Act.INSERT;
    long heap = table.heaps.get(table.heapOf(edit.key())).oid();
    counters.merge(
        new Counter(heap, edit.kind() == Edit.Kind.DELETE ? Act.DELETE : act), 1, Integer::sum);
  }

  /** The connection is idle outside a transaction. */
  void onIdle() {
    if (willReset) {
      willReset = false;
      counters.clear();
    }
  }

  /**
   * Gives the rows of one of the queries.
   *
   * @param seen with the transaction's own edits
   */
  List<List<@Nullable String>> answer(String sql, Contents seen, List<Edit> own, String position) {
    if (sql.startsWith(RESET)) {
      willReset = true;
      return List.of(Answer.row(""));
    } else if (sql.startsWith(COUNTERS)) {
      return NUMBER
          .matcher(sql.substring(sql.indexOf('{'), sql.indexOf('}')))
          .results()
          .flatMap(oid -> countersOf(Long.parseLong(oid.group()), seen, position))
          .toList();
    } else if (sql.startsWith(LOCKS)) {
      // No session of the pool's migrates.
      return List.of();
    } else if (sql.startsWith(COLUMNS)) {
      return WANTED_COLUMN.matcher(sql).results().flatMap(it -> describe(it, seen)).toList();
    }
    return Stream.of(sql.split("UNION ALL")).flatMap(it -> seek(it, seen, own)).toList();
  }

  private static Optional<Table> tableOf(long oid, Contents seen) {
    return seen.tables().values().stream().filter(table -> table.oid == oid).findAny();
  }

  private Stream<List<@Nullable String>> countersOf(long root, Contents seen, String position) {
    List<List<@Nullable String>> rows = new ArrayList<>();
    for (Heap heap : tableOf(root, seen).map(table -> table.heaps).orElse(List.of())) {
      rows.add(
          Answer.row(
              position,
              root,
              heap.oid(),
              counters.getOrDefault(new Counter(heap.oid(), Act.INSERT), 0),
              counters.getOrDefault(new Counter(heap.oid(), Act.UPDATE), 0),
              counters.getOrDefault(new Counter(heap.oid(), Act.DELETE), 0),
              heap.file(),
              "on"));
    }
    return rows.isEmpty()
        ? Stream.of(Answer.row(position, root, root, 0, 0, 0, null, "on"))
        : rows.stream();
  }

  private static Stream<List<@Nullable String>> describe(MatchResult wanted, Contents seen) {
    return tableOf(Long.parseLong(wanted.group(1)), seen).stream()
        .flatMap(
            table ->
                table.columns.stream()
                    .filter(column -> column.number() == Integer.parseInt(wanted.group(2)))
                    .map(
                        column ->
                            Answer.row(
                                table.oid,
                                column.number(),
                                column.type(),
                                "b",
                                hex("public"),
                                hex(table.name),
                                hex(column.name()))));
  }

  private static Stream<List<@Nullable String>> seek(String sql, Contents seen, List<Edit> own) {
    Table table = seen.table(groups(SOUGHT_TABLE, sql).getFirst());
    List<Integer> columns =
        groups(SOUGHT_COLUMN, sql).stream()
            .flatMap(name -> table.columns.stream().filter(it -> it.name().equals(name)))
            .map(Table.Column::number)
            .toList();
    return STALE_ROW
        .matcher(sql)
        .results()
        .flatMap(
            stale -> {
              List<Integer> keys = keysWith(table, columns, groups(VALUE, stale.group(3)));
              boolean isFound =
                  keys.isEmpty()
                      ? stale.group(2).equals("true")
                      : own.stream()
                          .anyMatch(it -> it.table().equals(table.name) && keys.contains(it.key()));
              return isFound
                  ? Stream.of(Answer.row(stale.group(1), keys.isEmpty() ? "t" : "f"))
                  : Stream.empty();
            });
  }

  private static List<Integer> keysWith(Table table, List<Integer> columns, List<String> values) {
    return table.rows.values().stream()
        .filter(
            row ->
                IntStream.range(0, columns.size())
                    .allMatch(
                        i ->
                            values
                                .get(i)
                                .equals(Objects.toString(row.values().get(columns.get(i))))))
        .map(row -> row.get(Table.ID))
        .toList();
  }

  private static List<String> groups(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(found -> found.group(1)).toList();
  }

  private static String hex(String text) {
    return HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8));
  }
}
