package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import tidemark.postgres.connect.Link;

/**
 * The text of views and of policies, by their ids. One that is missing is passed through.
 *
 * <p>PostgreSQL prints them from its latest catalog, whatever the snapshot, and locks their tables
 * to do so. So they are read after the rest, without waiting for a lock, and count only if the
 * fingerprint has not moved.
 */
public record StoredQueries(Map<Long, String> views, Map<Long, String> policies) {
  static final StoredQueries NONE = new StoredQueries(Map.of(), Map.of());

  static StoredQueries read(Link link, Fingerprint fingerprint) throws SQLException {
    StoredQueries texts;
    link.execute(
        """
        BEGIN READ ONLY; SET LOCAL lock_timeout = 20; SET LOCAL IntervalStyle = postgres;
        SET LOCAL extra_float_digits = 1; SET LOCAL bytea_output = hex; SET LOCAL TimeZone = UTC;
        SET LOCAL standard_conforming_strings = on; SET LOCAL quote_all_identifiers = off
        """);
    try {
      texts =
          new StoredQueries(
              texts(
                  link,
                  "SELECT oid, pg_get_viewdef(oid) FROM pg_class WHERE relkind = 'v' AND oid = ANY (?::text::oid[])",
                  fingerprint),
              texts(
                  link,
                  "SELECT oid, pg_get_expr(polqual, polrelid) FROM pg_policy WHERE polrelid = ANY (?::text::oid[])",
                  fingerprint));
    } catch (SQLException _) {
      // A table is locked, or has just been dropped. A lost connection fails the rollback too.
      texts = NONE;
    }
    link.execute("ROLLBACK");
    return fingerprint.look(link).hash().equals(fingerprint.hash()) ? texts : NONE;
  }

  private static Map<Long, String> texts(Link link, String sql, Fingerprint fingerprint)
      throws SQLException {
    return link
        .list(
            sql,
            row -> Map.entry(row.getLong(1), Objects.requireNonNullElse(row.getString(2), "")),
            fingerprint.relations())
        .stream()
        .filter(text -> !text.getValue().isEmpty())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
