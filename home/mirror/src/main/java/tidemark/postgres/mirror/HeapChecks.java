package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import tidemark.core.Scheduler;
import tidemark.postgres.catalog.RowBasis.Heap;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.connect.Link;

/**
 * One seal's questions about tables' files, whose answers keep them served. Every table waits for
 * the seal, so each gives false also if it cannot tell at once, and all share one allowance.
 */
final class HeapChecks {
  private static final int SEARCHED_PAGES = 200;

  private static final long ALLOWANCE_NANOS = 500 * Scheduler.MILLIS;

  private final Link link;
  private final LongSupplier clock;
  private long leftNanos = ALLOWANCE_NANOS;

  HeapChecks(Link link, LongSupplier clock) {
    this.link = link;
    this.clock = clock;
  }

  /**
   * Whether they have never had a row. The stream says nothing of a new partition until it has been
   * published, so each seal meanwhile asks this. From the seal at which it is published and still
   * empty, the stream gives all its rows.
   */
  boolean areEmpty(List<Heap> heaps) {
    String wanted =
        heaps.stream()
            .map(heap -> "(" + heap.oid() + ", " + heap.file() + ")")
            .collect(Collectors.joining(", "));
    // A vacuum may cut a file back to nothing, but it leaves a map of free space.
    return isTrue(
        """
        SELECT bool_and(coalesce(pg_relation_size(heap::oid) + pg_relation_size(heap::oid, 'fsm') = 0
          AND pg_relation_filenode(heap::oid) = file::oid, false))
        FROM (VALUES %s) AS wanted (heap, file)
        """
            .formatted(wanted));
  }

  /**
   * Whether it still has a row from behind the horizon. Only PostgreSQL's own moving of rows, as by
   * {@code VACUUM FULL}, keeps their transactions' ids. Any other way to fill a file gives every
   * row a new one.
   */
  boolean hasOldRow(Relation heap, Horizon horizon) {
    return isTrue(
        """
        SELECT %s AND EXISTS (
          SELECT FROM ONLY %s WHERE ctid < '(%d,0)' AND tableoid = %d AND NOT %s)
        """
            .formatted(
                horizon.isRecent(),
                heap.name().quoted(),
                SEARCHED_PAGES,
                heap.oid(),
                horizon.isNewer()));
  }

  /**
   * Whether it has just so many rows, all written by this transaction after it gave it its file.
   */
  boolean hasOnlyLaterRows(Relation heap, int xid, long rows) {
    return isTrue(
        """
        SELECT count(*) = %d AND min(r.ctid) = '(0,1)' AND bool_and(r.xmin = c.xmin AND r.xmax = '0'
          AND r.cmin::text::int8 > c.cmin::text::int8)
        FROM pg_class c JOIN ONLY %s r ON r.tableoid = c.oid
        WHERE c.oid = %d AND c.relfilenode = %d AND c.xmin = '%s' AND c.xmax = '0'
          AND (SELECT pg_relation_size(%3$d::oid) <= %6$d * current_setting('block_size')::int)
        """
            .formatted(
                rows,
                heap.name().quoted(),
                heap.oid(),
                heap.file(),
                Integer.toUnsignedString(xid),
                SEARCHED_PAGES));
  }

  private boolean isTrue(String query) {
    if (leftNanos <= 0) {
      return false;
    }
    long startNanos = clock.getAsLong();
    try {
      link.execute("SET lock_timeout = 100");
      try {
        return link.one(query, row -> row.getBoolean(1));
      } finally {
        link.execute("RESET lock_timeout");
      }
    } catch (SQLException _) {
      return false;
    } finally {
      leftNanos -= clock.getAsLong() - startNanos;
    }
  }
}
