package tidemark.passthrough.standby;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;

/**
 * The standby's answer to an {@link Inquiry}.
 *
 * @param tables the bare names of all that it may have read
 * @param sinceTs it reflects every commit up to this, in that history of the log
 * @param tokenTs and none beyond this, which the site's log has reached
 * @param lineage while this stays the same, each later query sees all that this one has
 */
public record Finding(
    Replies replies, Set<String> tables, UUID history, long sinceTs, long tokenTs, long lineage) {

  /**
   * PostgreSQL's own messages.
   *
   * @param parameters null unless the query was only described
   * @param columns the RowDescription; null if an error came first
   * @param result the rows and the notices, and what ends them, in runs of whole messages
   * @param isSuspended whether it stopped at the limit on rows
   */
  public record Replies(
      @Nullable FramedMessage parameters,
      @Nullable FramedMessage columns,
      List<byte[]> result,
      int rows,
      boolean hasNotices,
      boolean isSuspended,
      @Nullable FramedMessage error) {

    public long bytes() {
      return result.stream().mapToLong(run -> run.length).sum();
    }
  }
}
