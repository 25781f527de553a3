package tidemark.origin;

import java.util.List;
import tidemark.sql.imprint.Backlog;

/**
 * Writes that have been confirmed, and that the log may not have brought yet. A read that none of
 * them can affect need not wait for them.
 *
 * @param coveredTs what the read has to reflect in any case
 */
public record PendingWrites(long coveredTs, List<Backlog> all) {
  public static final PendingWrites NONE = new PendingWrites(0, List.of());

  /** A token that covers them all. */
  public long highestTs() {
    long highest = coveredTs;
    for (Backlog writes : all) {
      highest = Math.max(highest, writes.highestTs());
    }
    return highest;
  }
}
