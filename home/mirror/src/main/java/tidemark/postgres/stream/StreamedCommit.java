package tidemark.postgres.stream;

import java.util.List;
import java.util.Set;

/**
 * A transaction that PostgreSQL has committed.
 *
 * @param endPosition where its commit record ends in the WAL
 * @param mark what its heartbeat message held, or 0
 * @param spoiled the tables that it changed too much for the changes to be kept
 * @param catalogWriters the transactions that have changed the catalog after the last commit that
 *     was streamed, up to and with this one. Of those that PostgreSQL shows, some may be left out.
 */
public record StreamedCommit(
    Anchor anchor,
    long endPosition,
    long mark,
    List<Change> changes,
    Set<Long> spoiled,
    long bytes,
    List<Integer> catalogWriters) {
  /** The prefix of a heartbeat's message. */
  public static final String HEARTBEAT = "tidemark";

  /** One that follows no change of the catalog. */
  public StreamedCommit(
      Anchor anchor,
      long endPosition,
      long mark,
      List<Change> changes,
      Set<Long> spoiled,
      long bytes) {
    this(anchor, endPosition, mark, changes, spoiled, bytes, List.of());
  }

  public StreamedCommit following(List<Integer> writers) {
    return new StreamedCommit(anchor, endPosition, mark, changes, spoiled, bytes, writers);
  }

  /** Whether the catalog may differ from what it was at the last commit that was streamed. */
  public boolean followsCatalogChange() {
    return !catalogWriters.isEmpty();
  }

  public int xid() {
    return anchor.xid();
  }

  /** Whether subtransactions' changes came ahead of the commit. See {@link Rollbacks}. */
  public boolean mayHaveRolledBackChanges() {
    return changes.stream().anyMatch(change -> change.subxid() != xid());
  }
}
