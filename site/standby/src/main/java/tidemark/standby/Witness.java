package tidemark.standby;

/**
 * Asks, in a query's own transaction, which of the user's relations it has opened. One that is made
 * and dropped between two seals is in no survey, though a standby shows it for a while.
 */
final class Witness {
  /** A row for each. Indexes and the like run nothing, and may be new without a new survey. */
  static final String QUERY =
      """
      SELECT relation FROM pg_catalog.pg_lock_status()
      WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()
        AND relation OPERATOR(pg_catalog.>=) '16384'
        AND (SELECT relkind OPERATOR(pg_catalog.=) ANY ('{i,I,t,c}') FROM pg_catalog.pg_class
          WHERE oid OPERATOR(pg_catalog.=) relation) IS NOT TRUE
      """;

  private Witness() {}
}
