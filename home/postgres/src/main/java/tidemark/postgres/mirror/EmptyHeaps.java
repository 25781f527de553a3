package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import tidemark.postgres.catalog.Footing.Heap;
import tidemark.postgres.connect.Link;

/**
 * Lets a table stay served while it gains a partition. The stream says nothing of that until it has
 * been published, so each seal meanwhile sees that its file has never had a row. From the seal at
 * which it is published and still empty, the stream gives all its rows.
 */
final class EmptyHeaps {
  private EmptyHeaps() {}

  /** False also if it cannot tell at once, since every table's seal waits for it. */
  static boolean areAll(Link link, List<Heap> heaps) {
    String wanted =
        heaps.stream()
            .map(heap -> "(" + heap.oid() + ", " + heap.file() + ")")
            .collect(Collectors.joining(", "));
    // A vacuum may cut a file back to nothing, but it leaves a map of free space.
    String query =
        """
      SELECT bool_and(coalesce(pg_relation_size(heap::oid) + pg_relation_size(heap::oid, 'fsm') = 0
        AND pg_relation_filenode(heap::oid) = file::oid, false))
      FROM (VALUES %s) AS wanted (heap, file)
      """
            .formatted(wanted);
    try {
      link.execute("SET lock_timeout = 100");
      try {
        return link.one(query, row -> row.getBoolean(1));
      } finally {
        link.execute("RESET lock_timeout");
      }
    } catch (SQLException _) {
      return false;
    }
  }
}
