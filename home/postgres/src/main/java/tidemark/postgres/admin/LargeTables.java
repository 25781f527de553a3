package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.Map;
import java.util.stream.Collectors;
import tidemark.postgres.connect.Link;

/** The tables that would take seconds to compare. Any thread may ask. */
public final class LargeTables {
  private static final String SIZES =
      "SELECT oid, reltuples::int8 FROM pg_class WHERE relkind = 'r' AND reltuples >= 1e6";

  private volatile Map<Long, Long> rows = Map.of();

  void read(Link link) throws SQLException {
    rows =
        link.list(SIZES, row -> Map.entry(row.getLong(1), row.getLong(2))).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** PostgreSQL's estimate, or 0 for a table that is not among them. */
  public long rows(long table) {
    return rows.getOrDefault(table, 0L);
  }
}
