package tidemark.postgres.admin;

import java.sql.SQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.postgres.connect.Link;

/**
 * Keeps the slot's restart position near the end of the WAL. A new stream is decoded again from
 * there, and it moves only when PostgreSQL logs its running transactions, every 15 s. On a busy
 * server that decoding outlasts the sites' proofs. See journal/resuming-the-mirror.md.
 */
final class RestartPoints {
  private static final Logger LOG = LoggerFactory.getLogger(RestartPoints.class);

  /** About a quarter of a second's decoding. */
  private static final long FAR_BYTES = 12 << 20;

  /** Under the period of the calls, so that a server which is busy enough gets one at each. */
  private static final long PERIOD_NANOS = 900 * Scheduler.MILLIS;

  private static final long AFTER_FAILURE_NANOS = 60 * Scheduler.SECONDS;

  private static final String LOOK =
      """
      SELECT (pg_current_wal_insert_lsn() - '0/0')::int8,
        pg_snapshot_xmin(pg_current_snapshot())::text::int8,
        pg_snapshot_xmax(pg_current_snapshot())::text::int8,
        has_function_privilege(to_regproc('pg_catalog.pg_log_standby_snapshot'), 'EXECUTE'),
        (SELECT count(*) + 2 FROM pg_replication_slots) <= current_setting('max_replication_slots')::int
      """;

  /** Making a logical slot logs them too, and takes no right that home lacks. */
  private static final String BY_A_SLOT =
      """
      SELECT pg_drop_replication_slot(slot_name) FROM pg_create_logical_replication_slot(
        'brief_for_tidemark_' || pg_backend_pid(), 'pgoutput', true)
      """;

  private record Look(long position, long xmin, long xmax, boolean mayLog, boolean hasSpareSlots) {}

  private long dueNanos = System.nanoTime();
  private long loggedPosition;
  private long earlierXmax = Long.MAX_VALUE;

  /** Call it about once a second. */
  void maybeLog(Link link, Slot.Usage usage) throws SQLException {
    if (usage.retainedBytes() - usage.lagBytes() < FAR_BYTES / 2) {
      return;
    }
    Look look =
        link.one(
            LOOK,
            row ->
                new Look(
                    row.getLong(1),
                    row.getLong(2),
                    row.getLong(3),
                    row.getBoolean(4),
                    row.getBoolean(5)));
    // A long writer holds the position anyway, and a new slot would wait for it.
    boolean hasLongWriter = look.xmin < earlierXmax;
    earlierXmax = look.xmax;
    if (hasLongWriter
        || Math.abs(look.position - loggedPosition) < FAR_BYTES
        || System.nanoTime() - dueNanos < 0
        || !(look.mayLog || look.hasSpareSlots)) {
      return;
    }
    loggedPosition = look.position;
    dueNanos = System.nanoTime() + PERIOD_NANOS;
    try {
      link.execute(look.mayLog ? "SELECT pg_log_standby_snapshot()" : BY_A_SLOT);
    } catch (SQLException e) {
      LOG.debug("Cannot have the running transactions logged", e);
      dueNanos = System.nanoTime() + AFTER_FAILURE_NANOS;
    }
  }
}
