package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.postgres.catalog.Followable.Leaf;
import tidemark.postgres.connect.Link;

/**
 * The transactions that were writing a table when it was published. The stream omits some of their
 * rows, or has them under an enum's old labels. So the table is read only once they have ended, and
 * their commits have been sealed.
 */
final class EarlierWriters {
  static final long POLL_NANOS = 100 * Scheduler.MILLIS;
  static final String WAITING = "waiting for transactions that were already writing it";

  private static final String WRITERS =
      """
      SELECT virtualtransaction, pid IS NULL FROM pg_locks
      WHERE locktype = 'relation' AND granted AND relation = ANY (?::text::oid[])
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND mode IN (
          'RowExclusiveLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
      """;

  private record Writer(String transaction, boolean isPrepared) {}

  private final String tables;
  private @Nullable Set<Writer> awaited;

  EarlierWriters(List<Leaf> leaves) {
    tables =
        leaves.stream()
            .map(leaf -> Long.toString(leaf.table().oid()))
            .collect(Collectors.joining(",", "{", "}"));
  }

  /** The first call notes who they are. */
  boolean haveEnded(Link link) throws SQLException {
    Set<Writer> writers =
        new HashSet<>(
            link.list(WRITERS, row -> new Writer(row.getString(1), row.getBoolean(2)), tables));
    Set<Writer> earlier = awaited;
    if (earlier != null) {
      // One that has been prepared meanwhile goes by another name.
      boolean mayBePrepared = earlier.stream().anyMatch(writer -> !writer.isPrepared);
      writers.removeIf(
          writer -> !earlier.contains(writer) && !(mayBePrepared && writer.isPrepared));
    }
    awaited = writers;
    return writers.isEmpty();
  }
}
