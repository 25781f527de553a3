package tidemark.postgres.stream;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.postgres.connect.Link;

/**
 * Takes the rows of rolled-back subtransactions out of a commit. The stream cannot be relied on to
 * say which those are: PostgreSQL sends no abort for one that it spilled to disk and then streamed.
 * So the commit log is asked, which has every such abort before the commit is written.
 */
public final class Rollbacks {
  /** Each id is taken to be the nearest that ends in those 32 bits. Null means forgotten. */
  private static final String NOT_KEPT =
      """
      SELECT id, status IS NULL
      FROM (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8) AS now (next),
        unnest(?::text::int[]) AS id,
        pg_xact_status((next + (id - next)::bit(32)::int)::text::xid8) AS status
      WHERE status IS NULL OR status = 'aborted'
      """;

  private Rollbacks() {}

  /** It asks nothing unless subtransactions' rows were sent ahead of the commit. */
  public static StreamedCommit without(Link link, StreamedCommit commit) throws SQLException {
    Set<Integer> subxids = new HashSet<>();
    for (Change change : commit.changes()) {
      if (change.subxid() != commit.xid()) {
        subxids.add(change.subxid());
      }
    }
    if (subxids.isEmpty()) {
      return commit;
    }
    Map<Integer, Boolean> isForgotten = new HashMap<>();
    link.list(
            NOT_KEPT,
            row -> Map.entry(row.getInt(1), row.getBoolean(2)),
            subxids.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}")))
        .forEach(entry -> isForgotten.put(entry.getKey(), entry.getValue()));
    List<Change> kept = new ArrayList<>();
    Set<Long> spoiled = new HashSet<>(commit.spoiled());
    for (Change change : commit.changes()) {
      Boolean isUnknown = isForgotten.get(change.subxid());
      if (isUnknown == null) {
        kept.add(change);
      } else if (isUnknown) {
        spoiled.add(change.layout().table());
      }
    }
    return new StreamedCommit(
        commit.anchor(),
        commit.endPosition(),
        commit.mark(),
        kept,
        spoiled,
        commit.bytes(),
        commit.catalogWriters());
  }
}
