package tidemark.cli.fit;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.connect.Link;
import tidemark.sql.Shape;
import tidemark.sql.plan.Viewer;

/**
 * A row of {@code pg_stat_statements}.
 *
 * @param viewer its role, with the defaults that the role has in this database
 * @param sql null if Tidemark's role may not see it
 */
record RecordedStatement(Viewer viewer, @Nullable String sql, long calls) {
  /** As many as the extension keeps by default. */
  private static final int MAX_STATEMENTS = 5_000;

  private static final String SCHEMA =
      "SELECT extnamespace::regnamespace::text FROM pg_extension WHERE extname = 'pg_stat_statements'";

  /** In the order in which they override each other. */
  private static final String DEFAULTS =
      """
      SELECT unnest(setconfig) FROM pg_db_role_setting
      WHERE setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = ?))
        AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      ORDER BY setrole, setdatabase
      """;

  /** Those that clients have sent to the link's database. Empty if that lacks the extension. */
  static Optional<List<RecordedStatement>> readAll(Link link) throws SQLException {
    record Row(String role, @Nullable String sql, long calls) {}

    List<String> schema = link.list(SCHEMA, row -> row.getString(1));
    if (schema.isEmpty()) {
      return Optional.empty();
    }
    // A hidden statement has no id. A text that is cut here is too long for a site in any case.
    String busiest =
        """
      SELECT rolname, CASE WHEN queryid IS NOT NULL THEN left(query, %d) END, calls
      FROM %s.pg_stat_statements JOIN pg_roles r ON r.oid = userid JOIN pg_database d ON d.oid = dbid
      WHERE datname = current_database() AND toplevel AND calls > 0 ORDER BY calls DESC LIMIT %d
      """
            .formatted(Shape.LONG_WEIGHT + 1, schema.getFirst(), MAX_STATEMENTS);
    Map<String, Viewer> viewers = new HashMap<>();
    List<RecordedStatement> all = new ArrayList<>();
    for (Row each :
        link.list(busiest, row -> new Row(row.getString(1), row.getString(2), row.getLong(3)))) {
      Viewer viewer = viewers.get(each.role);
      if (viewer == null) {
        viewer = viewerOf(each.role, link);
        viewers.put(each.role, viewer);
      }
      all.add(new RecordedStatement(viewer, each.sql, each.calls));
    }
    return Optional.of(all);
  }

  private static Viewer viewerOf(String role, Link link) throws SQLException {
    Map<String, String> settings = new HashMap<>();
    for (String setting : link.list(DEFAULTS, row -> row.getString(1), role)) {
      String[] parts = setting.split("=", 2);
      settings.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
    }
    return new Viewer(role, settings);
  }
}
