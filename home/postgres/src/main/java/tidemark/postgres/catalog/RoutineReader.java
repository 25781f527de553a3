package tidemark.postgres.catalog;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tidemark.postgres.connect.Link;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Definitions.Routine;

/**
 * Reads what sites need to tell what the users' functions, operators and casts depend on.
 *
 * <p>The mark {@code IMMUTABLE} is believed only of an extension or of code in C, since people put
 * it on functions that read tables. Others are judged by their source.
 */
final class RoutineReader {
  private static final int MAX_SOURCE_CHARS = 8_000;

  /** Beyond this in all, the rest are opaque, since every site gets them with each catalog. */
  private static final int MAX_CHARS = 500_000;

  /** {@code unaccent} is stable only for its dictionary's sake. */
  private static final String QUERY =
      """
      WITH used (name, routine) AS (
        SELECT proname::text, oid FROM pg_proc WHERE oid >= 16384
          AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
          AND NOT pg_is_other_temp_schema(pronamespace)
        UNION SELECT oprname, oprcode FROM pg_operator WHERE oid >= 16384
        UNION SELECT '%s', castfunc FROM pg_cast WHERE oid >= 16384),
      judged AS (
        SELECT name, p.oid, prosrc, CASE
          WHEN (provolatile = 'i' OR (provolatile = 's' AND proname = 'unaccent')) AND (
            (lanname IN ('c', 'internal') AND prokind <> 'a') OR EXISTS (SELECT FROM pg_depend
              WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e')) THEN 'trusted'
          WHEN prokind <> 'f' OR prosqlbody IS NOT NULL OR length(prosrc) > %d
            OR proargdefaults::text ~ '[{](?!CONST )' THEN 'opaque'
          WHEN lanname = 'sql' OR (lanname = 'plpgsql' AND provolatile <> 'v') THEN lanname::text
          ELSE 'opaque' END AS kind
        FROM used JOIN pg_proc p ON p.oid = routine JOIN pg_language l ON l.oid = prolang),
      bounded AS (
        SELECT name, oid, prosrc, CASE WHEN kind LIKE '%%sql' AND sum(length(prosrc))
          FILTER (WHERE kind LIKE '%%sql') OVER (ORDER BY oid) > %d THEN 'opaque' ELSE kind END AS kind
        FROM judged)
      SELECT name, bool_or(kind = 'opaque'),
        coalesce(array_agg(prosrc ORDER BY oid) FILTER (WHERE kind = 'sql'), '{}'),
        coalesce(array_agg(prosrc ORDER BY oid) FILTER (WHERE kind = 'plpgsql'), '{}')
      FROM bounded GROUP BY name
      """
          .formatted(Definitions.CASTS, MAX_SOURCE_CHARS, MAX_CHARS);

  private RoutineReader() {}

  static Map<String, Routine> read(Link link) throws SQLException {
    return link
        .list(
            QUERY,
            row ->
                Map.entry(
                    row.getString(1),
                    row.getBoolean(2)
                        ? Routine.OPAQUE
                        : new Routine(false, texts(row, 3), texts(row, 4))))
        .stream()
        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static List<String> texts(ResultSet row, int column) throws SQLException {
    return List.of((String[]) row.getArray(column).getArray());
  }
}
