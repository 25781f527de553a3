package tidemark.cache.read;

import tidemark.origin.PendingWrites;
import tidemark.results.Fill;
import tidemark.results.Frontier;
import tidemark.sql.Call;
import tidemark.sql.ScanFilters;
import tidemark.sql.imprint.Backlog;
import tidemark.sql.imprint.Overlap;

/** Checks a result that holds at a frontier against the writes that are still to come. */
record PendingCheck(Lookup lookup) {
  boolean mayAffect(PendingWrites writes, Call call, Fill fill) {
    Frontier frontier = lookup.frontier();
    if (fill.throughTs() != frontier.ts()) {
      return true;
    }
    ScanFilters filters = lookup.query().filters(call);
    for (Backlog backlog : writes.all()) {
      Overlap reach =
          backlog.reachAfter(
              frontier.ts(), frontier.catalog(), new FrontierRows(lookup.held(), frontier));
      if (reach == null || reach.mayAffect(fill.scanned(), filters)) {
        return true;
      }
    }
    return false;
  }
}
