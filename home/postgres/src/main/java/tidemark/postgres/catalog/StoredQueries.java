package tidemark.postgres.catalog;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.postgres.connect.Batch;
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
      SELECT true, oid, pg_get_viewdef(oid) FROM pg_class
        WHERE relkind = 'v' AND oid = ANY (?::text::oid[])
      UNION ALL SELECT false, oid, pg_get_expr(polqual, polrelid) FROM pg_policy
        WHERE polrelid = ANY (?::text::oid[])
      """;

  static StoredQueries read(Link link, Fingerprint fingerprint) throws SQLException {
    StoredQueries texts = new StoredQueries(new HashMap<>(), new HashMap<>());
    Batch batch = new Batch();
    batch.execute("BEGIN READ ONLY");
    SETTINGS.forEach(setting -> batch.execute("SET LOCAL " + setting));
    batch.each(TEXTS, texts::add, fingerprint.relations(), fingerprint.relations());
    batch.execute("ROLLBACK");
    try {
      batch.run(link);
    } catch (SQLException _) {
      // A table is locked, or has just been dropped. A lost connection fails the rollback too.
      link.execute("ROLLBACK");
      return NONE;
    }
    return fingerprint.look(link).hash().equals(fingerprint.hash()) ? texts : NONE;
  }

  private void add(ResultSet row) throws SQLException {
    String text = row.getString(3);
    if (text != null && !text.isEmpty()) {
      (row.getBoolean(1) ? views : policies).put(row.getLong(2), text);
    }
  }
}
