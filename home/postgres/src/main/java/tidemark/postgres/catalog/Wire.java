package tidemark.postgres.catalog;

import java.sql.ResultSet;
import java.sql.SQLException;

/** Three columns of a query, which show whether a question had to scan an index of the catalog. */
final class Wire {
  private Wire() {}

  static String on(String index, String question) {
    String scans = "pg_stat_get_xact_numscans('%s'::regclass)".formatted(index);
    return String.join(", ", scans, question, scans);
  }

  static boolean hasTripped(ResultSet row, int firstColumn) throws SQLException {
    return row.getLong(firstColumn) != row.getLong(firstColumn + 2);
  }
}
