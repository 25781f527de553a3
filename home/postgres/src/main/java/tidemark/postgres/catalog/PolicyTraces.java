package tidemark.postgres.catalog;

import java.util.function.Supplier;
import tidemark.postgres.connect.Batch;

/**
 * Shows that a policy may have been made and dropped between two looks. No snapshot has it, yet a
 * heartbeat may have fallen within its life, when the rows were ones that it hid.
 *
 * <p>Its entry stays in the catalog's index, since our slot keeps it from being removed, and a scan
 * counts the entries that it steps on. That count could hide a new one in two ways, so the text
 * also changes with each: an older entry can be removed once the oldest snapshot has moved on, and
 * an entry is there before its commit, while its maker holds the table's lock.
 */
public final class PolicyTraces {
  private static final String END = "|";

  private static final String GUARDED =
      "ARRAY(SELECT oid FROM pg_class WHERE relrowsecurity AND relpersistence <> 't')";

  private static final String COUNT =
      "SELECT count(*) FROM pg_policy WHERE polrelid = ANY (%s)".formatted(GUARDED);

  private static final String QUERY =
      """
      WITH counted (strays) AS MATERIALIZED (SELECT -%1$s - (%2$s) + %1$s)
      SELECT CASE WHEN strays = 0 THEN '' ELSE concat_ws(' ', strays,
        ARRAY(SELECT catalog_xmin FROM pg_replication_slots),
        (SELECT id FROM (SELECT catalog_xmin FROM pg_replication_slots
            UNION ALL SELECT backend_xmin FROM pg_stat_activity WHERE datname = current_database()) held (id)
          WHERE id IS NOT NULL ORDER BY age(id) DESC LIMIT 1),
        ARRAY(SELECT virtualtransaction FROM pg_locks
          WHERE granted AND mode = 'AccessExclusiveLock' AND relation = ANY (%3$s) ORDER BY 1)) END
      FROM counted
      """
          .formatted(
              "pg_stat_get_xact_tuples_returned('pg_policy_polrelid_polname_index'::regclass)",
              COUNT,
              GUARDED);

  private PolicyTraces() {}

  /** The part of a fingerprint's hash that differs once a policy may have come and gone. */
  static String in(Fingerprint fingerprint) {
    return fingerprint.hash().substring(0, fingerprint.hash().indexOf(END) + 1);
  }

  /** Whether a table may have had a policy between two readings that neither of them shows. */
  public static boolean mayHaveHadOthers(
      ServerCatalog.Relation table, ServerCatalog earlier, ServerCatalog later) {
    return table.hasRowSecurity() && !in(earlier.fingerprint()).equals(in(later.fingerprint()));
  }

  /** Gives the start of a hash. It is a transaction, and must come before that hash's snapshot. */
  static Supplier<String> ask(Batch batch) {
    batch.execute("BEGIN READ ONLY");
    batch.execute("SET LOCAL enable_seqscan = off");
    batch.execute("SET LOCAL enable_bitmapscan = off");
    // A scan marks the entries that can be removed, and the next no longer counts them.
    batch.execute(COUNT);
    Supplier<String> traces = batch.one(QUERY, row -> row.getString(1) + END);
    batch.execute("COMMIT");
    return traces;
  }
}
