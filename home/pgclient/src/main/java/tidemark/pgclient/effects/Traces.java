package tidemark.pgclient.effects;

import java.sql.SQLException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.postgres.catalog.Erasures;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;

/**
 * Finds out whether a view, rule, trigger, policy, default or check may have come and gone between
 * two looks. No snapshot shows it, but its row leaves an entry in an index of the catalog, and
 * PostgreSQL counts the entries that a scan steps on. A replication slot keeps them from being
 * removed for some seconds. It errs towards yes.
 *
 * <p>A default or a check that an earlier look has seen leaves such an entry too when it is
 * dropped. Those are counted, since many migrations drop one.
 */
final class Traces {
  /** Temporary tables come and go all the time, and have the newest ids. */
  private static final String LASTING = "BETWEEN 0 AND (TABLE newest)";

  /** The entries that no visible row accounts for. */
  private static final String STRAYS =
      Stream.of(
              strays("pg_rewrite_rel_rulename_index", "pg_rewrite WHERE ev_class >= 16384"),
              strays("pg_trigger_tgrelid_tgname_index", "pg_trigger WHERE tgrelid " + LASTING),
              strays("pg_policy_polrelid_polname_index", "pg_policy WHERE polrelid " + LASTING),
              strays("pg_attrdef_adrelid_adnum_index", "pg_attrdef WHERE adrelid " + LASTING),
              strays(
                  "pg_constraint_conrelid_contypid_conname_index",
                  "pg_constraint WHERE conrelid " + LASTING))
          .collect(Collectors.joining(" + "));

  static final String HORIZON =
      """
      SELECT id FROM (SELECT catalog_xmin FROM pg_replication_slots
        UNION ALL SELECT backend_xmin FROM pg_stat_get_activity(NULL)) AS held (id)
      WHERE id IS NOT NULL ORDER BY age(id) DESC LIMIT 1
      """;

  /** A scan marks the entries that have long been dead, and the next skips them. */
  private static final String SWEEP =
      "WITH newest AS (SELECT max(oid) FROM pg_class WHERE relpersistence <> 't') SELECT " + STRAYS;

  /** A row that is replaced within its page gets no new entry, so any replacement counts. */
  private static final String QUERY =
      """
      WITH newest AS (SELECT max(oid) FROM pg_class WHERE relpersistence <> 't'),
      horizon AS (%3$s),
      standing AS (SELECT oid FROM pg_attrdef WHERE adrelid %2$s
        UNION ALL SELECT oid FROM pg_constraint WHERE conrelid %2$s)
      SELECT %1$s, (TABLE horizon)::text, age((TABLE horizon)) < age(?::text::xid8::xid),
        hash_array_extended(ARRAY(SELECT xmin FROM pg_rewrite WHERE ev_class >= 16384
          UNION ALL SELECT xmin FROM pg_trigger WHERE NOT tgisinternal
          UNION ALL SELECT xmin FROM pg_policy), 0),
        pg_snapshot_xmin(pg_current_snapshot())::text::int8,
        pg_snapshot_xmax(pg_current_snapshot())::text::int8,
        (TABLE newest)::int8, count(*), coalesce(max(oid), 0)::int8, count(*) FILTER (WHERE oid::int8 <= ?),
        age((TABLE horizon)) >= age(?::text::xid8::xid)
      FROM standing
      """
          .formatted(STRAYS, LASTING, HORIZON);

  /**
   * @param horizon no row that a later transaction has deleted can have lost its entry
   * @param mayBeErased whether one that was deleted since the last look can
   */
  private record Finding(
      long strays,
      String horizon,
      boolean mayBeErased,
      long versions,
      long xmin,
      long xmax,
      Standing standing) {}

  /**
   * The defaults and checks that are visible.
   *
   * @param older how many of them the last look can have seen
   * @param keepsDropped whether those that were counted as dropped must still have their entries
   */
  private record Standing(
      long newestTable, long count, long newest, long older, boolean keepsDropped) {}

  private Finding last = new Finding(0, "", false, 0, 0, 0, new Standing(0, 0, 0, 0, false));

  /** The strays that are known to be of dropped rows, and an id no later than their dropping. */
  private long dropped;

  private long droppedXid;

  /** A stray may belong to a transaction before this one that has yet to commit. */
  private long unsettledXid;

  private final Erasures erasures = new Erasures();

  /** Has PostgreSQL run what is added to a batch by plain scans of indexes. */
  static <T> T byIndexes(Batch batch, Supplier<T> adding) {
    batch.execute("SET LOCAL enable_seqscan = off");
    batch.execute("SET LOCAL enable_bitmapscan = off");
    T added = adding.get();
    batch.execute("SET LOCAL enable_seqscan TO DEFAULT");
    batch.execute("SET LOCAL enable_bitmapscan TO DEFAULT");
    return added;
  }

  static String strays(String index, String rows) {
    String entries = "pg_stat_get_xact_tuples_returned('%s'::regclass)".formatted(index);
    return "(-%s - (SELECT count(*) FROM %s) + %s)".formatted(entries, rows, entries);
  }

  /**
   * Adds its question to the end of a batch that is in a transaction. Get the answer once.
   *
   * @param xminBefore of the snapshot of the last look
   * @param hasTripped whether any relation has changed since then
   */
  Supplier<Boolean> ask(Batch batch, long xminBefore, boolean hasTripped) {
    Supplier<Finding> found = byIndexes(batch, () -> find(batch, xminBefore));
    return () -> isSuspect(found.get(), xminBefore, hasTripped);
  }

  boolean hasStrays() {
    return last.strays != 0;
  }

  boolean callsForCount(String horizon, long xmin) {
    return erasures.callForCount(horizon, xmin);
  }

  static String horizonOf(Link link) throws SQLException {
    return link.one(
        "SELECT (%s)::text".formatted(HORIZON), row -> String.valueOf(row.getString(1)));
  }

  private Supplier<Finding> find(Batch batch, long xminBefore) {
    batch.execute(SWEEP);
    return batch.one(
        QUERY,
        row ->
            new Finding(
                row.getLong(1),
                String.valueOf(row.getString(2)),
                row.getBoolean(3),
                row.getLong(4),
                row.getLong(5),
                row.getLong(6),
                new Standing(
                    row.getLong(7),
                    row.getLong(8),
                    row.getLong(9),
                    row.getLong(10),
                    row.getBoolean(11))),
        Long.toString(xminBefore),
        last.standing.newest,
        Long.toString(dropped == 0 ? xminBefore : droppedXid));
  }

  private boolean isSuspect(Finding now, long xminBefore, boolean hasTripped) {
    Finding before = last;
    last = now;
    droppedXid = dropped == 0 ? xminBefore : droppedXid;
    dropped =
        now.standing.keepsDropped && now.standing.newestTable >= before.standing.newestTable
            ? Math.max(0, dropped + before.standing.count - now.standing.older)
            : 0;
    if (erasures.noteCount(now.horizon, now.xmin, hasStrays()) || now.strays != before.strays) {
      unsettledXid = now.xmax;
    }
    return now.mayBeErased
        || now.versions != before.versions
        || (now.strays != dropped && (hasTripped ? before.xmin : xminBefore) <= unsettledXid);
  }
}
