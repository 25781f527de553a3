package tidemark.gateway.probe;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.StaleRows;
import tidemark.pgclient.session.SessionSql;

/**
 * Finds out whether a statement has changed any of some stale rows. It looks only into the tables
 * that the statement has changed, whose locks keep their names and types as they are. Where it
 * cannot look, it errs towards yes.
 */
public final class RowSearch {
  /**
   * Gives the columns that the role can search by, with their present names. Reading {@code xmin}
   * takes the right to the whole table, and a policy fails a query while {@code row_security} is
   * off.
   */
  private static final String COLUMNS =
      """
      SELECT attrelid, attnum, CASE WHEN typtype OPERATOR(pg_catalog.=) 'd' THEN typbasetype ELSE atttypid END,
        typtype, %s, %s, %s
      FROM (VALUES %%s) AS wanted (id, number)
      JOIN pg_catalog.pg_attribute ON attrelid OPERATOR(pg_catalog.=) id AND attnum OPERATOR(pg_catalog.=) number
      JOIN pg_catalog.pg_class c ON c.oid OPERATOR(pg_catalog.=) id
      JOIN pg_catalog.pg_type t ON t.oid OPERATOR(pg_catalog.=) atttypid,
      pg_catalog.pg_identify_object_as_address('pg_catalog.pg_class'::pg_catalog.regclass, id, number)
      WHERE pg_catalog.has_column_privilege(id, attnum, 'SELECT') AND pg_catalog.has_table_privilege(id, 'SELECT')
        AND pg_catalog.has_schema_privilege(relnamespace, 'USAGE')
        AND (NOT pg_catalog.row_security_active(id) OR %%s AND pg_catalog.current_setting('row_security')::pg_catalog.bool)"""
          .formatted(
              SessionSql.hex("object_names[1]"),
              SessionSql.hex("object_names[2]"),
              SessionSql.hex("object_names[3]"));

  /**
   * A visible row whose writer is still in progress can only be this transaction's own. PostgreSQL
   * refuses to give the status of an id from beyond the snapshot, which a savepoint's may be. A
   * frozen row keeps an id from before a wraparound, which seems to lie far beyond.
   */
  @SuppressWarnings("InlineFormatString") // It needs its comment, and reads best by itself.
  private static final String SEARCH =
      """
      SELECT stale.number, found.xmin IS NULL FROM (VALUES %s) AS stale (number, is_missed%s)
      LEFT JOIN (SELECT xmin%s FROM %s) AS found ON %s,
      LATERAL (SELECT pg_catalog.pg_current_xact_id_if_assigned(),
        pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::pg_catalog.text::pg_catalog.int8) AS now (own, horizon),
      LATERAL (SELECT own::pg_catalog.text::pg_catalog.int8, pg_catalog.age(own::pg_catalog.xid)::pg_catalog.int8
        OPERATOR(pg_catalog.-) pg_catalog.age(found.xmin)) AS ids (top, lead),
      LATERAL (SELECT top OPERATOR(pg_catalog.+) lead) AS writer (id)
      WHERE CASE WHEN found.xmin IS NULL THEN is_missed
        WHEN lead OPERATOR(pg_catalog.<=) 0 THEN lead OPERATOR(pg_catalog.=) 0
        WHEN writer.id OPERATOR(pg_catalog.>=) horizon
          THEN (writer.id OPERATOR(pg_catalog.-) greatest(top, horizon)) OPERATOR(pg_catalog.<) 10000000
        ELSE pg_catalog.pg_xact_status(writer.id::pg_catalog.text::pg_catalog.xid8)
          OPERATOR(pg_catalog.=) 'in progress' END""";

  private record ColumnId(long table, int number) {}

  private record Column(String table, String name, KeyType type) {}

  private record Key(long table, List<Integer> columns) {}

  /** Those whose tables have had the kind of change that matters to them. */
  private final List<StaleRows> rows;

  private final Map<ColumnId, Column> columns = new HashMap<>();
  private final Set<StaleRows> gone = new HashSet<>(0);
  private @Nullable StaleRows hit;

  public RowSearch(List<StaleRows> stale, LongFunction<Counters.Change> changes) {

    rows = stale.stream().filter(it -> changes.apply(it.table()).mayBeOf(it.kind())).toList();
    hit =
        rows.stream()
            .filter(it -> it.columns().isEmpty() || changes.apply(it.table()).isOutside())
            .findFirst()
            .orElse(null);
  }

  /** Some rows that the statement has changed, as far as has been found out; else null. */
  public @Nullable StaleRows hit() {
    return hit;
  }

  /**
   * The first query, or null if the counters have to settle it.
   *
   * @param trustsPolicies whether the role and the settings are still those of the write. Otherwise
   *     a policy may hide the rows, or fail.
   */
  public @Nullable String columnsSql(boolean mayReadCatalog, boolean trustsPolicies) {
    if (!mayReadCatalog && hit == null && !rows.isEmpty()) {
      hit = rows.getFirst();
    }
    if (rows.isEmpty() || hit != null) {
      return null;
    }
    return COLUMNS.formatted(
        rows.stream()
            .flatMap(it -> it.columns().stream().map(number -> new ColumnId(it.table(), number)))
            .distinct()
            .map(id -> "(%s::pg_catalog.oid, %s)".formatted(id.table, id.number))
            .collect(joining(", ")),
        trustsPolicies);
  }

  public void onColumn(List<@Nullable String> row) {
    List<String> values = row.stream().map(it -> Objects.requireNonNullElse(it, "")).toList();
    KeyType type =
        values.get(3).equals("e") ? KeyType.ENUM : KeyType.of(Long.parseLong(values.get(2)));
    if (type != null) {
      columns.put(
          new ColumnId(Long.parseLong(values.get(0)), Integer.parseInt(values.get(1))),
          new Column(name(values.get(4)) + "." + name(values.get(5)), name(values.get(6)), type));
    }
  }

  /** It reads alike in any encoding. */
  private static String name(String hex) {
    String name = SessionSql.unhex(hex);
    return name.matches("\\w*")
        ? '"' + name + '"'
        : name.codePoints().mapToObj("\\+%06x"::formatted).collect(joining("", "U&\"", "\""));
  }

  /** The second query, or null if some of the rows cannot be sought, and so count as changed. */
  public @Nullable String rowsSql() {
    hit = rows.stream().filter(it -> !canSeek(it)).findFirst().orElse(null);
    if (hit != null) {
      return null;
    }
    return IntStream.range(0, rows.size())
        .boxed()
        .collect(groupingBy(this::keyOf, LinkedHashMap::new, toList()))
        .entrySet()
        .stream()
        .map(group -> searchFor(group.getKey(), group.getValue()))
        .collect(joining("\nUNION ALL "));
  }

  private Key keyOf(int index) {
    return new Key(rows.get(index).table(), rows.get(index).columns());
  }

  private boolean canSeek(StaleRows stale) {
    return IntStream.range(0, stale.columns().size())
        .allMatch(
            i -> {
              Column column = columns.get(new ColumnId(stale.table(), stale.columns().get(i)));
              return column != null && column.type.accepts(stale.values().get(i));
            });
  }

  private String searchFor(Key key, List<Integer> indexes) {
    List<Column> by =
        key.columns.stream()
            .map(number -> Objects.requireNonNull(columns.get(new ColumnId(key.table, number))))
            .toList();
    return SEARCH.formatted(
        indexes.stream().map(index -> valuesOf(index, by)).collect(joining(", ")),
        forEach(by, i -> ", v" + i, ""),
        forEach(by, i -> ", %s AS v%s".formatted(by.get(i).type.operand(by.get(i).name), i), ""),
        by.getFirst().table,
        forEach(by, "found.v%1$s OPERATOR(pg_catalog.=) stale.v%1$s"::formatted, " AND "));
  }

  private static String forEach(List<Column> by, IntFunction<String> part, String separator) {
    return IntStream.range(0, by.size()).mapToObj(part).collect(joining(separator));
  }

  private String valuesOf(int index, List<Column> by) {
    StaleRows stale = rows.get(index);

    String values = forEach(by, i -> by.get(i).type.literal(stale.values().get(i)), ", ");
    boolean isMissed =
        stale.kind() == StaleRows.Kind.EXISTING || stale.kind() == StaleRows.Kind.REMOVABLE;
    return "(%s, %s, %s)".formatted(index, isMissed, values);
  }

  public void onRow(List<@Nullable String> row) {
    StaleRows stale = rows.get(Integer.parseInt(Objects.requireNonNull(row.getFirst())));
    if (stale.kind() == StaleRows.Kind.REMOVABLE && "t".equals(row.get(1))) {
      gone.add(stale);
    } else if (hit == null) {
      hit = stale;
    }
  }

  /** The tables that lack a row which the statement or another may have removed. */
  public Stream<Long> doubtedTables() {
    return gone.stream().map(StaleRows::table);
  }

  /** Leaves out the rows that it has found untouched, since another may remove those meanwhile. */
  public List<StaleRows> unsettledAmong(List<StaleRows> later) {
    Set<List<Object>> untouched =
        rows.stream()
            .filter(it -> it.kind() == StaleRows.Kind.REMOVABLE && !gone.contains(it))
            .map(RowSearch::placeOf)
            .collect(toSet());
    return later.stream().filter(it -> !untouched.contains(placeOf(it))).toList();
  }

  private static List<Object> placeOf(StaleRows stale) {
    return List.of(stale.table(), stale.columns(), stale.values());
  }
}
