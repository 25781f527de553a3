package tidemark.postgres.catalog;

/**
 * Tells the tables whose rows are all in PostgreSQL's own heap, and change only as the stream says.
 * An extension can keep a table's rows elsewhere, or exchange its file. To do so it ties the table
 * to itself or to other tables in {@code pg_depend}, so only PostgreSQL's own ties are accepted.
 * Triggers, indexes and the types of columns do not count, since they cannot hide a write.
 */
public final class PlainTables {
  /** A condition on a row of {@code pg_class}, under any search path. The heap's id is fixed. */
  public static final String IS_HEAP = "relam OPERATOR(pg_catalog.=) 2::pg_catalog.oid";

  /** The ties that can come or go while the rest of a table's description stays. */
  static final String EXTENSIONS_TIES =
      """
      pg_depend d WHERE refclassid = 'pg_extension'::regclass
        AND classid IN ('pg_class'::regclass, 'pg_namespace'::regclass)
      """;

  /** Of the table {@code c}: null if it is plain, or else words that follow "it". */
  static final String OBJECTION =
      """
      coalesce(
        (SELECT 'has the access method ' || amname FROM pg_am
          WHERE oid = c.relam AND c.relkind = 'r' AND NOT %s),
        (SELECT 'is managed by the extension ' || min(extname::text)
          FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
          WHERE refclassid = 'pg_extension'::regclass AND (
            (classid = 'pg_class'::regclass AND objid = c.oid)
            OR (classid = 'pg_namespace'::regclass AND objid = c.relnamespace))),
        (SELECT 'has been tied by an extension to ' || min(pg_describe_object(refclassid, refobjid, 0))
          FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid
            -- A partition is tied to its parent, and a partition key to its columns and its code.
            AND NOT (refclassid = 'pg_class'::regclass AND (deptype IN ('a', 'i')
              OR refobjid IN (SELECT inhparent FROM pg_inherits WHERE inhrelid = c.oid)))
            AND refclassid <> ALL ('{pg_namespace, pg_type, pg_collation, pg_am, pg_opclass,
              pg_operator, pg_proc, pg_ts_config, pg_ts_dict}'::regclass[])))
      """
          .formatted(IS_HEAP);

  private PlainTables() {}
}
