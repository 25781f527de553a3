package tidemark.standby;

import java.util.stream.Collectors;
import tidemark.postgres.catalog.SystemCatalog;

/**
 * Asks, in a query's own transaction, about the user's relations that it has opened. It sees two
 * things that the log cannot tell of: a relation that is made and dropped between two seals, and a
 * migration that the standby has replayed before the primary shows it.
 */
final class Witness {
  private static final String DELETERS =
      SystemCatalog.in(SystemCatalog.Group.RELATIONS)
          .map(
              catalog ->
                  "SELECT xmax FROM pg_catalog.%s WHERE %s OPERATOR(pg_catalog.=) ANY (ARRAY(TABLE opened))"
                      .formatted(catalog.name(), catalog.relationColumn()))
          .collect(Collectors.joining(" UNION ALL "));

  /**
   * The id of each, but for the indexes and the like that the snapshot shows. It adds 0, which no
   * survey knows, if a commit has outdated a row that describes one of them in that snapshot.
   */
  static final String QUERY =
      """
      WITH opened AS MATERIALIZED (SELECT relation FROM pg_catalog.pg_lock_status()
        WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()
          AND relation OPERATOR(pg_catalog.>=) '16384')
      SELECT relation FROM opened
      WHERE (SELECT relkind OPERATOR(pg_catalog.=) ANY ('{i,I,t,c}') FROM pg_catalog.pg_class
        WHERE oid OPERATOR(pg_catalog.=) relation) IS NOT TRUE
      UNION ALL SELECT '0' WHERE EXISTS (
        SELECT FROM pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot()) AS oldest,
          (%s) AS described (deleter),
          LATERAL (SELECT pg_catalog.age(pg_catalog.xid(oldest))::pg_catalog.int8
            OPERATOR(pg_catalog.-) pg_catalog.age(deleter)) AS ages (later)
        WHERE CASE WHEN later OPERATOR(pg_catalog.>=) 0 THEN pg_catalog.pg_xact_status(
            (oldest::pg_catalog.text::pg_catalog.int8 OPERATOR(pg_catalog.+) later)
              ::pg_catalog.text::pg_catalog.xid8) OPERATOR(pg_catalog.=) 'committed' END)
      """
          .formatted(DELETERS);

  private Witness() {}
}
