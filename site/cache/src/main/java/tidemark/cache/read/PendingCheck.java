package tidemark.cache.read;

import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.origin.PendingWrites;
import tidemark.results.Fill;
import tidemark.results.Frontier;
import tidemark.rows.HeldSnapshot;
import tidemark.sql.Call;
import tidemark.sql.RowCursor;
import tidemark.sql.ScanFilters;
import tidemark.sql.catalog.Table;
import tidemark.sql.imprint.Backlog;
import tidemark.sql.imprint.Overlap;

/** Checks a result that holds at a frontier against the writes that are still to come. */
record PendingCheck(Lookup lookup) implements Overlap.RowFinder {
  boolean mayAffect(PendingWrites writes, Call call, Fill fill) {
    Frontier frontier = lookup.frontier();
    if (fill.throughTs() != frontier.ts()) {
      return true;
    }
    ScanFilters filters = lookup.query().filters(call);
    for (Backlog backlog : writes.all()) {
      Overlap reach = backlog.reachAfter(frontier.ts(), frontier.catalog(), this);
      if (reach == null || reach.mayAffect(fill.scanned(), filters)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public @Nullable Object @Nullable [] find(Table table, KeyRange key) {
    Frontier frontier = lookup.frontier();
    HeldSnapshot rows =
        lookup
            .held()
            .rows
            .snapshot(frontier.point(), frontier.ts(), () -> false, _ -> true)
            .backedBy(lookup.held().hotBlocks());
    try (RowCursor row = rows.lookUp(key)) {
      return row.next() && rows.isComplete()
          ? table.decode(row.array(), row.offset(), row.length())
          : null;
    } catch (SqlException notHeld) {
      return null;
    }
  }
}
