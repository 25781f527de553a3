package tidemark.postgres.stream;

import java.util.List;
import java.util.Set;

/**
 * A transaction that PostgreSQL has committed.
 *
 * @param endPosition where its commit record ends in the WAL
 * @param mark what its heartbeat message held, or 0
 * @param spoiled the tables that it changed too much for the changes to be kept
 */
public record StreamedCommit(
    Anchor anchor,
    long endPosition,
    long mark,
    List<Change> changes,
    Set<Long> spoiled,
    long bytes) {
  /** The prefix of a heartbeat's message. */
  public static final String HEARTBEAT = "tidemark";

  public int xid() {
    return anchor.xid();
  }
}
