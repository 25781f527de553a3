package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.List;
import tidemark.postgres.catalog.Footing;
import tidemark.postgres.connect.Link;

/**
 * How far a stored table is known to be right: it has every row version that PostgreSQL made before
 * a transaction id. So a repair need read only the keys of those rows, and the values of the rest.
 *
 * @param xid every earlier transaction had ended, and was in a seal that served the table
 * @param serverRun when the server was started. One that was restored or promoted uses ids again.
 */
record Horizon(long xid, Footing footing, String serverRun) {
  /** Rows bear only 32 bits of an id, which tell older from newer over twice this distance. */
  private static final long MAX_AGE = 1L << 30;

  static String serverRun(Link link) throws SQLException {
    return link.one(
        "SELECT extract(epoch FROM pg_postmaster_start_time())::text", row -> row.getString(1));
  }

  /** Some changes of the catalog alter rows or bring new ones, and leave their ids alone. */
  boolean holds(Link link, Footing now) throws SQLException {
    return link.one("SELECT " + isKnownToServer(), row -> row.getBoolean(1))
        && footing.slots().equals(now.slots())
        && essentials(footing).equals(essentials(now));
  }

  /** A condition that holds while the server's ids can be compared with this one. */
  String isKnownToServer() {
    return """
    (pg_snapshot_xmax(pg_current_snapshot())::text::int8 - %d BETWEEN 0 AND %d
      AND extract(epoch FROM pg_postmaster_start_time())::text = %s)
    """
        .formatted(xid, MAX_AGE, Link.literal(serverRun));
  }

  /** A new file keeps the rows' ids unless it changes them, and freezing a row keeps its id too. */
  private static List<List<Object>> essentials(Footing footing) {
    return footing.heaps().stream()
        .map(heap -> List.<Object>of(heap.oid(), heap.attachment(), heap.width(), heap.fields()))
        .toList();
  }

  /** A condition on rows. A very old one may pass for new, which only costs reading it. */
  String isNewer() {
    return "age(xmin) <= (SELECT age('%d'::xid))".formatted(Integer.toUnsignedLong((int) xid));
  }
}
