package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.postgres.catalog.TakeOutList;
import tidemark.postgres.connect.ClusterName;
import tidemark.postgres.connect.Link;

/**
 * Keeps a copy of a {@link TakeOutList} in PostgreSQL, and hands it those of all clusters. So what
 * is out stays out after an upgrade, and after every node has lost the list.
 */
public final class TakeOutCopies {
  private static final Logger LOG = LoggerFactory.getLogger(TakeOutCopies.class);
  private static final long RETRY_NANOS = 30 * Scheduler.SECONDS;
  private static final int MAX_CHARS = 16 << 20;

  /** Other roles may make publications of any name. */
  private static final String COPIES =
      """
      SELECT pubname, left(concat(obj_description(oid, 'pg_publication')), %d) FROM pg_publication
      WHERE starts_with(pubname, '%s') AND pg_get_userbyid(pubowner) = current_user
      """
          .formatted(MAX_CHARS, ClusterName.NONE.takeOutPublication());

  private final TakeOutList list;
  private Map<String, String> known = Map.of();
  private long nextWriteNanos = System.nanoTime();

  public TakeOutCopies(TakeOutList list) {
    this.list = list;
  }

  public void read(Link link) throws SQLException {
    Map<String, String> found = new HashMap<>();
    for (var copy : link.list(COPIES, row -> Map.entry(row.getString(1), row.getString(2)))) {
      found.put(copy.getKey(), copy.getValue());
      if (!known.containsValue(copy.getValue())) {
        list.onCopy(copy.getValue());
      }
    }
    known = found;
  }

  /** It reads first, so that a node which has lost the list cannot wipe out the copy. */
  void keep(Link link, Restores restores) throws SQLException {
    read(link);
    String own = link.cluster().takeOutPublication();
    String text = list.copy();
    if (text.equals(known.getOrDefault(own, ""))
        || link.isOnStandby()
        || System.nanoTime() - nextWriteNanos < 0
        || restores.isRunning(link)) {
      return;
    }
    String making = known.containsKey(own) ? "" : "CREATE PUBLICATION %s; ".formatted(own);
    try {
      link.transact(
          text.isEmpty()
              ? "DROP PUBLICATION " + own
              : making + "COMMENT ON PUBLICATION %s IS %s".formatted(own, Link.literal(text)));
    } catch (SQLException e) {
      nextWriteNanos = System.nanoTime() + RETRY_NANOS;
      LOG.warn("Cannot note in PostgreSQL what is taken out: {}", Link.describe(e));
    }
  }

  static boolean hasOwn(Link link) throws SQLException {
    return link.one(
        "SELECT EXISTS (SELECT FROM pg_publication WHERE pubname = ?)",
        row -> row.getBoolean(1),
        link.cluster().takeOutPublication());
  }
}
