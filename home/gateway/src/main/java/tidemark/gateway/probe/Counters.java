package tidemark.gateway.probe;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.StaleRows;
import tidemark.pgclient.session.SessionSql;

/**
 * One reading of how many rows a connection has changed in some tables. PostgreSQL's counters go on
 * from one transaction to the next, so only the difference of two readings tells of a statement.
 */
public final class Counters {
  /** The subquery hides the array's length, or PostgreSQL would plan each run anew. */
  private static final String FORM =
      """
      WITH RECURSIVE heap (root, id) AS (
        SELECT id, id FROM pg_catalog.unnest((SELECT $1::pg_catalog.oid[])) AS id
        UNION ALL SELECT root, part FROM heap, LATERAL (%s
          AND pg_catalog.pg_relation_filenode(id) IS NULL OFFSET 0) AS parts (part))
      SELECT pg_catalog.pg_current_wal_insert_lsn(), root, id, pg_catalog.pg_stat_get_xact_tuples_inserted(id),
        pg_catalog.pg_stat_get_xact_tuples_updated(id), pg_catalog.pg_stat_get_xact_tuples_deleted(id),
        pg_catalog.pg_relation_filenode(id), pg_catalog.current_setting('track_counts') FROM heap""";

  private static final String BY_CATALOG =
      FORM.formatted(
          "SELECT inhrelid FROM pg_catalog.pg_inherits WHERE inhparent OPERATOR(pg_catalog.=) id"
              + " AND NOT inhdetachpending");

  /** This takes no right, but locks the partitions as a query of their table would. */
  private static final String BY_FUNCTION =
      FORM.formatted(
          "SELECT relid::pg_catalog.oid FROM pg_catalog.pg_partition_tree(id)"
              + " WHERE level OPERATOR(pg_catalog.=) 1");

  /** Takes the place of {@link #sql} if there are no tables. */
  public static final String POSITION_SQL = "SELECT pg_catalog.pg_current_wal_insert_lsn()";

  /** Has the counters start from zero once the connection is idle outside a transaction. */
  public static final String RESET_SQL = "SELECT pg_catalog.pg_stat_force_next_flush()";

  /**
   * What has happened to a table.
   *
   * @param isUncounted whether any of its rows may have changed or gone besides
   * @param isOutside whether some of those are in a partition that it no longer has
   */
  public record Change(
      long inserted, long updated, long deleted, boolean isUncounted, boolean isOutside) {
    static final Change NONE = new Change(0, 0, 0, false, false);

    public boolean isAny() {
      return !equals(NONE);
    }

    public boolean mayBeOf(StaleRows.Kind kind) {
      return isUncounted
          || switch (kind) {
            case EXISTING -> updated != 0 || deleted != 0;
            case WRITTEN -> updated != 0 || inserted != 0;
            case REMOVABLE -> isAny();
            case INSERTED -> inserted != 0;
          };
    }

    /** Whether these come to just so many rows together. */
    public static boolean areOfExactly(List<Change> changes, long rows) {
      return changes.stream().noneMatch(Change::isUncounted)
          && changes.stream().mapToLong(it -> it.inserted + it.updated + it.deleted).sum() == rows;
    }
  }

  /** That of a table, or of one of its partitions. */
  private record Count(long inserted, long updated, long deleted, long file) {
    static final Count ZERO = new Count(0, 0, 0, 0);
  }

  /** By the oids of the tables, and then of their partitions. */
  private final Map<Long, Map<Long, Count>> tables = new HashMap<>(4);

  /** The partitions that a site's reads found in these tables, and that are there no longer. */
  private final Map<Long, Set<Long>> detached = new HashMap<>(0);

  /** The relations whose files differ from those of the earlier reading. */
  private final Set<Long> newFiles = new HashSet<>(0);

  /** The modes in which this transaction has locked the relations of those two kinds. */
  private final Map<Long, Set<String>> locks = new HashMap<>(0);

  private long position;
  private boolean isCounting = true;

  /**
   * The query, which takes an array of oids. It gives a row for each table and each of its
   * partitions. A {@code TRUNCATE} shows only as a new file.
   */
  public static String sql(boolean mayReadCatalog) {
    return mayReadCatalog ? BY_CATALOG : BY_FUNCTION;
  }

  /** Its parameter. */
  public static String arrayOf(Collection<Long> oids) {
    return oids.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
  }

  /** Takes a row of either query. */
  public void add(List<@Nullable String> row) {
    position = position == 0 ? SessionSql.position(row.getFirst()) : position;
    if (row.size() > 1) {
      tables
          .computeIfAbsent(number(row, 1), _ -> new HashMap<>(2))
          .put(
              number(row, 2),
              new Count(number(row, 3), number(row, 4), number(row, 5), number(row, 6)));
      isCounting = "on".equals(row.get(7));
    }
  }

  private static long number(List<@Nullable String> row, int column) {
    return Long.parseLong(Objects.requireNonNullElse(row.get(column), "0"));
  }

  /** The end of the WAL at this reading; 0 if it has no row. */
  public long position() {
    return position;
  }

  /** {@link #RESET_SQL} has followed this reading. */
  public void onReset() {
    tables.values().forEach(parts -> parts.replaceAll((_, it) -> new Count(0, 0, 0, it.file)));
  }

  /**
   * Asks which of the changes that no counter shows are this transaction's, as its locks tell.
   * Another session's {@code TRUNCATE} or rewrite gives a table a new file too. It is null if no
   * file is new and no partition has left.
   *
   * @param partitions those that the tables had when the site read them
   */
  public @Nullable String locksSql(Counters earlier, Map<Long, Set<Long>> partitions) {
    Set<Long> relations = new TreeSet<>();
    tables.forEach(
        (table, parts) -> {
          earlier
              .partsOf(table)
              .forEach(
                  (part, then) -> {
                    if (parts.getOrDefault(part, Count.ZERO).file != then.file) {
                      newFiles.add(part);
                    }
                  });
          for (long part : partitions.getOrDefault(table, Set.of())) {
            if (!parts.containsKey(part)) {
              detached.computeIfAbsent(table, _ -> new HashSet<>()).add(part);
              relations.add(part);
            }
          }
        });
    relations.addAll(newFiles);
    return relations.isEmpty()
        ? null
        : """
        SELECT relation, mode FROM pg_catalog.pg_lock_status()
        WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid() AND locktype OPERATOR(pg_catalog.=) 'relation'
          AND relation OPERATOR(pg_catalog.=) ANY ('%s'::pg_catalog.oid[])"""
            .formatted(arrayOf(relations));
  }

  public void onLocked(List<@Nullable String> row) {
    locks
        .computeIfAbsent(number(row, 0), _ -> new HashSet<>())
        .add(Objects.requireNonNull(row.get(1)));
  }

  private boolean holds(long relation, String mode) {
    return locks.getOrDefault(relation, Set.of()).contains(mode);
  }

  private boolean hasRefiled(long part) {
    return newFiles.contains(part) && holds(part, "AccessExclusiveLock");
  }

  /**
   * No reading has a detached partition's file. But a {@code TRUNCATE} or a rewrite ends by
   * building its indexes, under a {@code ShareLock} that a {@code DETACH} or {@code DROP} lacks.
   */
  private boolean hasWrittenTo(long detachedPart) {
    return holds(detachedPart, "RowExclusiveLock")
        || (holds(detachedPart, "AccessExclusiveLock") && holds(detachedPart, "ShareLock"));
  }

  private Map<Long, Count> partsOf(long table) {
    return tables.getOrDefault(table, Map.of());
  }

  /**
   * If the earlier reading lacks the table, all that the connection has counted is taken as new.
   */
  public Change since(Counters earlier, long table) {
    if (!tables.containsKey(table)) {
      return Change.NONE;
    }
    Map<Long, Count> before = earlier.partsOf(table);
    long inserted = 0;
    long updated = 0;
    long deleted = 0;
    for (Map.Entry<Long, Count> now : partsOf(table).entrySet()) {
      Count then = before.getOrDefault(now.getKey(), Count.ZERO);
      inserted += now.getValue().inserted - then.inserted;
      updated += now.getValue().updated - then.updated;
      deleted += now.getValue().deleted - then.deleted;
    }
    boolean isRefiled = before.keySet().stream().anyMatch(this::hasRefiled);
    boolean isOutside =
        detached.getOrDefault(table, Set.of()).stream().anyMatch(this::hasWrittenTo);
    return new Change(
        inserted,
        updated,
        deleted,
        isRefiled || isOutside || !isCounting || !earlier.isCounting,
        isOutside);
  }
}
