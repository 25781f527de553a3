package tidemark.pool.effects;

import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.postgres.connect.Batch;

/**
 * Finds out whether a view, rule, trigger, policy, default or check may have come and gone between
 * two looks. No snapshot shows it, but its row leaves an entry in an index of the catalog, and
 * PostgreSQL counts the entries that a scan steps on. A replication slot keeps them from being
 * removed for some seconds. It errs towards yes.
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

  /** A row that is replaced within its page gets no new entry, so any replacement counts. */
  private static final String QUERY =
      """
      WITH newest AS (SELECT max(oid) FROM pg_class WHERE relpersistence <> 't'),
      horizon AS (SELECT id FROM (SELECT catalog_xmin FROM pg_replication_slots
          UNION ALL SELECT backend_xmin FROM pg_stat_get_activity(NULL)) AS held (id)
        WHERE id IS NOT NULL ORDER BY age(id) DESC LIMIT 1)
      SELECT %s, (TABLE horizon)::text, age((TABLE horizon)) < age(?::text::xid8::xid),
        hash_array_extended(ARRAY(SELECT xmin FROM pg_rewrite WHERE ev_class >= 16384
          UNION ALL SELECT xmin FROM pg_trigger WHERE NOT tgisinternal
          UNION ALL SELECT xmin FROM pg_policy), 0),
        pg_snapshot_xmin(pg_current_snapshot())::text::int8,
        pg_snapshot_xmax(pg_current_snapshot())::text::int8
      """
          .formatted(STRAYS);

  /**
   * @param horizon no row that a later transaction has deleted can have lost its entry
   * @param mayBeErased whether one that was deleted since the last look can
   */
  private record Finding(
      long strays, String horizon, boolean mayBeErased, long versions, long xmin, long xmax) {}

  private Finding last = new Finding(0, "", false, 0, 0, 0);

  /** A stray may belong to a transaction before this one that has yet to commit. */
  private long unsettledXid;

  private static String strays(String index, String rows) {
    String entries = "pg_stat_get_xact_tuples_returned('%s'::regclass)".formatted(index);
    return "(-%s - (SELECT count(*) FROM %s) + %s)".formatted(entries, rows, entries);
  }

  /**
   * Adds its question to the end of a batch that is in a transaction. Get the answer once.
   *
   * @param xminBefore of the snapshot of the last look
   */
  Supplier<Boolean> ask(Batch batch, long xminBefore) {
    batch.execute("SET LOCAL enable_seqscan = off");
    batch.execute("SET LOCAL enable_bitmapscan = off");
    Supplier<Finding> found =
        batch.one(
            QUERY,
            row ->
                new Finding(
                    row.getLong(1),
                    String.valueOf(row.getString(2)),
                    row.getBoolean(3),
                    row.getLong(4),
                    row.getLong(5),
                    row.getLong(6)),
            Long.toString(xminBefore));
    batch.execute("SET LOCAL enable_seqscan TO DEFAULT");
    batch.execute("SET LOCAL enable_bitmapscan TO DEFAULT");
    return () -> isSuspect(found.get());
  }

  private boolean isSuspect(Finding now) {
    Finding before = last;
    last = now;
    if (now.strays != before.strays || !now.horizon.equals(before.horizon)) {
      unsettledXid = now.xmax;
    }
    return now.mayBeErased
        || now.versions != before.versions
        || (now.strays != 0 && before.xmin <= unsettledXid);
  }
}
