package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
 * fingerprint has not moved. A text is kept until its relation changes, or something that it names.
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

  /**
   * A query for the relations that have a text which names one of these, or the type of its rows.
   */
  static String naming(String relations) {
    return """
    WITH named (class, oid) AS (SELECT 'pg_class'::regclass, unnest(%1$s)
      UNION ALL SELECT 'pg_type'::regclass, unnest(ARRAY[t.oid, typarray])
      FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE c.oid = ANY (%1$s))
    SELECT CASE classid
      WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_rewrite WHERE oid = objid)
      WHEN 'pg_policy'::regclass THEN (SELECT polrelid FROM pg_policy WHERE oid = objid)
      WHEN 'pg_attrdef'::regclass THEN (SELECT adrelid FROM pg_attrdef WHERE oid = objid)
      WHEN 'pg_class'::regclass THEN objid END
    FROM named, LATERAL (SELECT classid, objid FROM pg_depend
      WHERE refclassid = class AND refobjid = named.oid OFFSET 0) dependant
    """
        .formatted(relations);
  }

  /** These texts, less the functions' and those of the relations that are due or have gone. */
  StoredQueries without(Set<Long> due, ServerCatalog catalog) {
    Map<Long, String> keptViews = new HashMap<>();
    catalog.views().stream()
        .map(ServerCatalog.View::oid)
        .filter(oid -> !due.contains(oid) && views.containsKey(oid))
        .forEach(oid -> keptViews.put(oid, views.get(oid)));
    Map<Long, String> keptPolicies = new HashMap<>();
    Collection<ServerCatalog.Relation> tables =
        policies.isEmpty() ? List.of() : catalog.tables().values();
    for (ServerCatalog.Relation table : tables) {
      for (ServerCatalog.Policy policy : table.policies()) {
        if (!due.contains(table.oid()) && policies.containsKey(policy.oid())) {
          keptPolicies.put(policy.oid(), policies.get(policy.oid()));
        }
      }
    }
    Map<Long, String> keptColumns = new HashMap<>(columns);
    keptColumns.keySet().removeIf(id -> due.contains(id >> Short.SIZE));
    return new StoredQueries(keptViews, keptPolicies, Map.of(), keptColumns, true);
  }

  /** The same, with a note that more is to be had. */
  StoredQueries incomplete() {
    return new StoredQueries(views, policies, functions, columns, false);
  }

  /** These texts and those of some more relations and functions, whose ids are arrays' texts. */
  StoredQueries plus(Link link, String relations, String functionIds) throws SQLException {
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
            relations,
            relations,
            functionIds,
            relations);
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
      return incomplete();
    }
    return new StoredQueries(
        with(views, texts, Kind.VIEW),
        with(policies, texts, Kind.POLICY),
        with(functions, texts, Kind.FUNCTION),
        with(columns, texts, Kind.COLUMN),
        texts.stream().noneMatch(text -> text.sql.isEmpty()));
  }

  private static Map<Long, String> with(Map<Long, String> kept, List<Text> texts, Kind kind) {
    Map<Long, String> all = new HashMap<>(kept);
    texts.stream()
        .filter(text -> text.kind == kind && !text.sql.isEmpty())
        .forEach(text -> all.put(text.id, text.sql));
    return all;
  }
}
