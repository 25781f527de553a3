package tidemark.pgclient.effects;

import java.util.function.Supplier;
import tidemark.postgres.catalog.Erasures;
import tidemark.postgres.connect.Batch;

/**
 * Tells whether a change among the routines may have hidden code from a look. It has not if it only
 * concerned temporary ones, or added some that are still as they were made. It errs towards yes.
 *
 * <p>A routine depends on its schema, so one that came and went, or was replaced, leaves an entry
 * in the index of those dependencies, as {@link Traces} explains. Nothing depends on {@code
 * pg_catalog}, for which the routines' own index is asked.
 */
final class RoutineTraces {
  private static final String TEMPORARY =
      "SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_(toast_)?temp_'";

  /**
   * It goes by the gaps between the temporary schemas, since a schema may have come and gone too.
   */
  private static final String STRAYS =
      Traces.strays(
              "pg_depend_reference_index",
              """
              (SELECT oid, lead(oid, 1, '4294967295') OVER (ORDER BY oid)
                FROM (%s UNION ALL SELECT 0) AS bounds) AS gaps (low, high),
              LATERAL (SELECT FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass
                AND refobjid > low AND refobjid < high OFFSET 0) AS entries
              """
                  .formatted(TEMPORARY))
          + ", "
          + Traces.strays("pg_proc_proname_args_nsp_index", "pg_proc WHERE pronamespace = 11");

  private static final String VERSIONS =
      """
      SELECT max(oid)::int8, sum(version)::int8, (sum(version) FILTER (WHERE oid::int8 <= known))::int8,
        bool_or(oid::int8 > known AND (SELECT bool_and(d.xmin = writer) FROM pg_depend d
          WHERE classid = 'pg_proc'::regclass AND objid = lasting.oid) IS NOT TRUE),
        pg_snapshot_xmin(pg_current_snapshot())::text::int8,
        pg_snapshot_xmax(pg_current_snapshot())::text::int8
      FROM (SELECT oid, xmin, hash_array_extended(ARRAY[xmin], oid::int8) >> 24, ?::int8 FROM pg_proc
        WHERE pronamespace NOT IN (%s)) AS lasting (oid, writer, version, known)
      """
          .formatted(TEMPORARY);

  /**
   * Of the routines that are not temporary.
   *
   * @param ofKnown a hash of those that the last look can have seen
   * @param wereNewAltered whether any of the others has been altered since it was made
   */
  private record Versions(
      long newest, long ofAll, long ofKnown, boolean wereNewAltered, long xmin, long xmax) {}

  private record Strays(long ofSchemas, long ofCatalog, String horizon) {}

  private Versions last = new Versions(Long.MAX_VALUE, 0, 0, false, 0, 0);
  private Strays lastStrays = new Strays(0, 0, "");

  /** A stray may belong to a transaction before this one that has yet to commit. */
  private long unsettledXid;

  private final Erasures erasures = new Erasures();

  /**
   * Adds its question to a batch that is in a transaction. Get the answer once. It holds only if
   * {@link Traces} finds that no entry can have been erased.
   *
   * @param xminBefore of the snapshot of the last look
   * @param wereStirred false if none can have come and gone
   */
  Supplier<Boolean> ask(Batch batch, long xminBefore, boolean wereStirred) {
    Supplier<Versions> versions =
        batch.one(
            VERSIONS,
            row ->
                new Versions(
                    row.getLong(1),
                    row.getLong(2),
                    row.getLong(3),
                    row.getBoolean(4),
                    row.getLong(5),
                    row.getLong(6)),
            last.newest);
    Supplier<Strays> strays =
        Traces.byIndexes(
            batch,
            () -> {
              // A scan marks the entries that have long been dead, and the next skips them.
              batch.execute("SELECT " + STRAYS);
              return batch.one(
                  "SELECT %s, (%s)::text".formatted(STRAYS, Traces.HORIZON),
                  row ->
                      new Strays(row.getLong(1), row.getLong(2), String.valueOf(row.getString(3))));
            });
    return () -> isSuspect(versions.get(), strays.get(), wereStirred ? xminBefore : Long.MAX_VALUE);
  }

  boolean hasStrays() {
    return lastStrays.ofSchemas != 0 || lastStrays.ofCatalog != 0;
  }

  boolean callsForCount(String horizon, long xmin) {
    return erasures.callForCount(horizon, xmin);
  }

  private boolean isSuspect(Versions now, Strays strays, long xminBefore) {
    boolean wereAltered = now.ofKnown != last.ofAll || now.wereNewAltered;
    boolean areAsMany = strays.equals(lastStrays);
    last = now;
    lastStrays = strays;
    if (erasures.noteCount(strays.horizon, now.xmin, hasStrays()) || !areAsMany) {
      unsettledXid = now.xmax;
    }
    return wereAltered || (hasStrays() && xminBefore <= unsettledXid);
  }
}
