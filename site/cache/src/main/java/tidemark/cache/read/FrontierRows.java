package tidemark.cache.read;

import org.jspecify.annotations.Nullable;
import tidemark.cache.fetch.Holdings;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.results.Frontier;
import tidemark.rows.HeldSnapshot;
import tidemark.sql.RowCursor;
import tidemark.sql.catalog.Table;
import tidemark.sql.imprint.Overlap;

/** The rows that a node has in memory, as of a frontier. */
record FrontierRows(Holdings held, Frontier frontier) implements Overlap.RowFinder {
  @Override
  public @Nullable Object @Nullable [] find(Table table, KeyRange key) {
    HeldSnapshot rows =
        held.rows
            .snapshot(frontier.point(), frontier.ts(), () -> false, _ -> true)
            .backedBy(held.hotBlocks());
    try (RowCursor row = rows.lookUp(key)) {
      return row.next() && rows.isComplete()
          ? table.decode(row.array(), row.offset(), row.length())
          : null;
    } catch (SqlException notHeld) {
      return null;
    }
  }
}
