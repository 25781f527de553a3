package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import tidemark.core.collation.CaseMap;
import tidemark.core.collation.Collation;
import tidemark.core.collation.Sample;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;

/**
 * Asks PostgreSQL how its collations behave. It reads the case of every character, so sites need no
 * library for that, and it has a sample sorted, against which each node checks its own library.
 */
final class CollationReader {
  private static final int MAX_KEPT = 64;
  private static final int CAPITAL_SIGMA = 0x3A3;

  /** In these languages ICU looks at the marks and letters around. */
  private static final Pattern CONTEXTUAL =
      Pattern.compile("(?i)(tr|tur|az|aze|lt|lit|el|ell|hy|hye)([^a-z].*)?");

  /** Asking takes a tenth of a second, and the answer holds until the server restarts. */
  private static final Map<Known, Collation> KEPT = new ConcurrentHashMap<>();

  private record Known(
      long oid, String name, char provider, String locale, String version, String serverRun) {}

  private final List<Known> all;

  /**
   * Asks for the default, and the deterministic ones among those that a query gives.
   *
   * @param argument that query's
   */
  CollationReader(Batch batch, String idsSql, String argument) {
    // The columns have changed between versions, hence the JSON.
    all =
        batch.list(
            """
            SELECT *, concat_ws(' ', pg_postmaster_start_time(), current_database()) FROM (
              SELECT 100::oid, 'pg_catalog."default"', datlocprovider, coalesce(
                  to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale', datcollate),
                CASE WHEN to_jsonb(d) ->> 'daticurules' IS NULL
                  THEN pg_database_collation_actual_version(oid) END, datctype
              FROM pg_database d WHERE datname = current_database()
              UNION ALL
              SELECT oid, format('%%s.%%I', collnamespace::regnamespace, collname), collprovider,
                coalesce(to_jsonb(c) ->> 'colllocale', to_jsonb(c) ->> 'colliculocale', collcollate),
                CASE WHEN to_jsonb(c) ->> 'collicurules' IS NULL
                  THEN pg_collation_actual_version(oid) END, collctype
              FROM pg_collation c WHERE oid <> 100 AND collisdeterministic AND oid IN (%s)
                AND has_schema_privilege(collnamespace, 'USAGE')
            ) known WHERE getdatabaseencoding() = 'UTF8'
            """
                .formatted(idsSql),
            row ->
                new Known(
                    row.getLong(1),
                    row.getString(2),
                    row.getString(3).charAt(0),
                    row.getString(4),
                    Objects.requireNonNullElse(row.getString(5), ""),
                    row.getString(6) + " " + row.getString(7)),
            argument);
  }

  /** Once the batch has run. */
  Map<Long, Collation> finish(Link link) throws SQLException {
    if (KEPT.size() > MAX_KEPT) {
      KEPT.clear();
    }
    Map<Long, Collation> collations = new TreeMap<>();
    for (Known known : all) {
      Collation collation = KEPT.get(known);
      if (collation == null) {
        collation = ask(link, known);
        KEPT.put(known, collation);
      }
      collations.put(known.oid, collation);
    }
    return collations;
  }

  private static Collation ask(Link link, Known known) throws SQLException {
    List<String> sorted =
        link.list(
            "SELECT t FROM unnest(?::text[]) t ORDER BY t COLLATE " + known.name,
            row -> row.getString(1),
            (Object) Sample.TEXTS.toArray(String[]::new));
    Map<Integer, String> lower = changes(link, known, "lower");
    Map<Integer, String> upper = changes(link, known, "upper");
    if (known.provider == 'i' || known.locale.equals("PG_UNICODE_FAST")) {
      lower.put(CAPITAL_SIGMA, CaseMap.BY_CONTEXT);
    }
    if (known.provider == 'i' && CONTEXTUAL.matcher(known.locale).matches()) {
      lower.replaceAll((_, _) -> CaseMap.BY_CONTEXT);
      upper.replaceAll((_, _) -> CaseMap.BY_CONTEXT);
    }
    return new Collation(
        known.provider,
        known.locale,
        known.version,
        Sample.hash(sorted),
        new CaseMap(lower),
        new CaseMap(upper));
  }

  /**
   * Surrogates are left out, as are the ideographs and syllables before them, which have no case.
   */
  private static Map<Integer, String> changes(Link link, Known known, String function)
      throws SQLException {
    String sql =
        """
        SELECT c, changed FROM (
          SELECT c, %s(chr(c) COLLATE %s) COLLATE "C" changed FROM (
            SELECT generate_series(1, x'33FF'::int) UNION ALL
            SELECT generate_series(x'A000'::int, x'ABFF'::int) UNION ALL
            SELECT generate_series(x'E000'::int, %d)) characters (c)) mapped
        WHERE changed <> chr(c)
        """
            .formatted(function, known.name, CaseMap.LAST_CHARACTER);
    Map<Integer, String> changes = new HashMap<>();
    link.list(sql, row -> Map.entry(row.getInt(1), row.getString(2)))
        .forEach(change -> changes.put(change.getKey(), change.getValue()));
    return changes;
  }
}
