package tidemark.postgres.catalog;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.postgres.connect.Batch;

/**
 * Shows that a table may have gained and lost a policy, a partition or a child between two looks.
 * No snapshot has it, yet a heartbeat may have fallen within its life, when it hid rows or held
 * some.
 *
 * <p>Its entry stays in the catalog's index, since our slot keeps it from being removed, and a scan
 * counts the entries that it steps on. That count could hide a new one in two ways, so the text
 * also changes with each: an older entry can be removed once the oldest snapshot has moved on, and
 * an entry is there before its commit, while its maker holds the table's lock.
 */
public final class TableTraces {
  private static final String MARK = "@";
  private static final String END = "|";

  private static final String ENTRIES_MET =
      """
      (pg_stat_get_xact_tuples_returned('pg_policy_polrelid_polname_index'::regclass)
        + pg_stat_get_xact_tuples_returned('pg_inherits_parent_index'::regclass))
      """;

  /** Mostly neither index has any, and one scan of each spares those for every table. */
  private static final String STRAYS =
      """
      WITH counted (oid, strays) AS MATERIALIZED (
        SELECT c.oid, -%1$s - (SELECT count(*) FROM pg_policy WHERE polrelid = c.oid)
          - (SELECT count(*) FROM pg_inherits WHERE inhparent = c.oid) + %1$s
        FROM pg_class c
        WHERE (relrowsecurity OR relhassubclass) AND relkind IN ('r', 'p') AND relpersistence <> 't'
          AND (SELECT -%1$s - (SELECT count(*) FROM pg_policy WHERE polrelid > 0)
            - (SELECT count(*) FROM pg_inherits WHERE inhparent > 0) + %1$s <> 0))
      """
          .formatted(ENTRIES_MET);

  private static final String QUERY =
      STRAYS
          + """
          , locks AS MATERIALIZED (SELECT relation, virtualtransaction FROM pg_locks
            WHERE granted AND mode IN ('AccessExclusiveLock', 'ShareUpdateExclusiveLock'))
          SELECT concat_ws(' ', oid, strays,
            ARRAY(SELECT virtualtransaction FROM locks WHERE relation = counted.oid ORDER BY 1)),
            concat_ws(' ', ARRAY(SELECT catalog_xmin FROM pg_replication_slots),
            (SELECT id FROM (SELECT catalog_xmin FROM pg_replication_slots
                UNION ALL SELECT backend_xmin FROM pg_stat_activity WHERE datname = current_database()) held (id)
              WHERE id IS NOT NULL ORDER BY age(id) DESC LIMIT 1)),
            pg_snapshot_xmin(pg_current_snapshot())::text::int8
          FROM counted WHERE strays > 0 ORDER BY oid
          """;

  private final Erasures erasures = new Erasures();

  /** It serves one connection. */
  TableTraces() {}

  /** The start of a fingerprint's hash, which holds these and the {@link RoleTraces}. */
  static String in(Fingerprint fingerprint) {
    return fingerprint.hash().substring(0, fingerprint.hash().indexOf(END) + 1);
  }

  /** The tables that may have had more than either reading shows, and those above them. */
  public static Set<Long> tablesBetween(ServerCatalog earlier, ServerCatalog later) {
    Set<String> before = tracesIn(earlier);
    Set<String> after = tracesIn(later);
    Set<Long> tables = new HashSet<>();
    Stream.concat(before.stream(), after.stream())
        .filter(trace -> before.contains(trace) != after.contains(trace))
        .map(trace -> later.tables().get(Long.valueOf(trace.substring(0, trace.indexOf(' ')))))
        .forEach(
            table -> {
              for (var each = table; each != null; each = later.tables().get(each.parent())) {
                tables.add(each.oid());
              }
            });
    return tables;
  }

  private static Set<String> tracesIn(ServerCatalog catalog) {
    return Stream.of(in(catalog.fingerprint()).replace(END, "").split(MARK))
        .skip(1)
        .collect(Collectors.toSet());
  }

  /**
   * Asks once, in a transaction of its own. Before a hash's snapshot it could miss an entry that
   * dies in between, and after it one that is committed, so each hash takes both.
   */
  List<String> ask(Batch batch) {
    batch.execute("BEGIN READ ONLY");
    batch.execute("SET LOCAL enable_seqscan = off");
    batch.execute("SET LOCAL enable_bitmapscan = off");
    // A scan marks the entries that can be removed, and the next no longer counts them.
    batch.execute(STRAYS + "SELECT sum(strays) FROM counted");
    List<String> traces =
        batch.list(QUERY, row -> traceOf(row.getString(1), row.getString(2), row.getLong(3)));
    batch.execute("COMMIT");
    return traces;
  }

  private String traceOf(String count, String horizon, long xmin) {
    erasures.noteCount(horizon, xmin, /* hasStrays= */ true);
    return count + " " + horizon + (erasures.areDue() ? " early" : "");
  }

  /** A part of a hash. A trace that changed around its snapshot is unlike any other. */
  static String between(List<String> before, List<String> after) {
    Set<String> steady = new HashSet<>(before);
    steady.retainAll(Set.copyOf(after));
    return Stream.concat(before.stream(), after.stream())
        .distinct()
        .map(trace -> MARK + trace + (steady.contains(trace) ? "" : " " + UUID.randomUUID()))
        .collect(Collectors.joining("", "", END));
  }
}
