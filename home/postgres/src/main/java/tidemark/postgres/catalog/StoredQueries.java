package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;

/**
 * The text of views, of policies, of virtual generated columns and of the functions that are stored
 * as trees, by their ids. One that is missing is passed through.
 *
 * <p>PostgreSQL prints them from its latest catalog, whatever the snapshot, and locks their tables
 * to do so. So they are read after the rest, but for those of locked tables, and count only if the
 * fingerprint has not moved.
 *
 * @param isWhole false if a later reading may give more
 */
public record StoredQueries(
    Map<Long, String> views,
    Map<Long, String> policies,
    Map<Long, String> functions,
    Map<Long, String> columns,
    boolean isWhole) {
  public static final StoredQueries NONE =
      new StoredQueries(Map.of(), Map.of(), Map.of(), Map.of(), true);

  private static final Logger LOG = LoggerFactory.getLogger(StoredQueries.class);

  private static final StoredQueries UNREAD =
      new StoredQueries(Map.of(), Map.of(), Map.of(), Map.of(), false);

  private static final List<String> SETTINGS =
      List.of(
          "lock_timeout = 20",
          "IntervalStyle = postgres",
          "extra_float_digits = 1",
          "bytea_output = hex",
          "TimeZone = UTC",
          "standard_conforming_strings = on",
          "quote_all_identifiers = off");

  private static final String TEXTS =
      """
      WITH locked AS (
        SELECT relation FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database())),
      barred AS (
        SELECT classid, objid FROM pg_depend
        WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY (ARRAY(TABLE locked)))
      SELECT 'VIEW', ev_class::int8,
        CASE WHEN ('pg_rewrite'::regclass, oid) NOT IN (TABLE barred) THEN pg_get_viewdef(ev_class) END
      FROM pg_rewrite WHERE rulename = '_RETURN' AND ev_class = ANY (?::text::oid[])
      UNION ALL
      SELECT 'POLICY', oid::int8,
        CASE WHEN ('pg_policy'::regclass, oid) NOT IN (TABLE barred) THEN pg_get_expr(polqual, polrelid) END
      FROM pg_policy WHERE polqual IS NOT NULL AND polrelid = ANY (?::text::oid[])
      UNION ALL
      SELECT 'FUNCTION', oid::int8,
        CASE WHEN ('pg_proc'::regclass, oid) NOT IN (TABLE barred) THEN pg_get_function_sqlbody(oid) END
      FROM pg_proc WHERE oid = ANY (?::text::oid[])
      UNION ALL
      SELECT 'COLUMN', attrelid::int8 << 16 | attnum, CASE WHEN attrelid NOT IN (TABLE locked)
        THEN 'CAST(' || pg_get_expr(adbin, adrelid) || ' AS ' || format_type(atttypid, atttypmod) || ')' END
      FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
      -- A cast would cut off text that is too long, where reading the column fails.
      WHERE attgenerated = 'v' AND (atttypmod < 0 OR atttypid = 'numeric'::regtype)
        AND adrelid = ANY (?::text::oid[])
      """;

  private enum Kind {
    VIEW,
    POLICY,
    FUNCTION,
    COLUMN
  }

  private record Text(Kind kind, long id, String sql) {}

  /** Empty unless the column is virtual. */
  String expressionOf(long table, int column) {
    return columns.getOrDefault(table << Short.SIZE | column, "");
  }

  /** The functions' ids are given as an array's text. */
  static StoredQueries read(Link link, Fingerprint fingerprint, String functions)
      throws SQLException {

    Batch batch = new Batch();
    batch.execute("BEGIN READ ONLY");
    SETTINGS.forEach(setting -> batch.execute("SET LOCAL " + setting));
    List<Text> texts =
        batch.list(
            TEXTS,
            row ->
                new Text(
                    Kind.valueOf(row.getString(1)),
                    row.getLong(2),
                    Objects.requireNonNullElse(row.getString(3), "")),
            fingerprint.relations(),
            fingerprint.relations(),
            functions,
            fingerprint.relations());
    batch.execute("ROLLBACK");
    try {
      batch.run(link);
    } catch (SQLException e) {
      // A table has just been locked or dropped. A lost connection fails the rollback too.
      link.execute("ROLLBACK");
      if (!"55P03".equals(e.getSQLState())) {
        LOG.warn(
            "Cannot read views and policies, so they are passed through: {}", Link.describe(e));
      }
      return UNREAD;
    }
    return fingerprint.hash().equals(TableTraces.in(fingerprint) + fingerprint.look(link).hash())
        ? new StoredQueries(
            byId(texts, Kind.VIEW),
            byId(texts, Kind.POLICY),
            byId(texts, Kind.FUNCTION),
            byId(texts, Kind.COLUMN),
            texts.stream().noneMatch(text -> text.sql.isEmpty()))
        : UNREAD;
  }

  private static Map<Long, String> byId(List<Text> texts, Kind kind) {
    return texts.stream()
        .filter(text -> text.kind == kind && !text.sql.isEmpty())
        .collect(Collectors.toMap(Text::id, Text::sql));
  }
}
