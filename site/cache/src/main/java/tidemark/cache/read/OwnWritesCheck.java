package tidemark.cache.read;

import tidemark.cache.fetch.Holdings;
import tidemark.origin.OwnWrites;
import tidemark.results.Fill;
import tidemark.results.Frontier;
import tidemark.sql.Call;
import tidemark.sql.catalog.Table;
import tidemark.sql.imprint.Imprint;
import tidemark.sql.imprint.Overlap;
import tidemark.sql.plan.Query;

/** Checks a result against the writes of its own transaction, on any thread. */
public final class OwnWritesCheck {
  private OwnWritesCheck() {}

  /** False only if the transaction would get the same rows from PostgreSQL. */
  public static boolean mayAffect(OwnWrites own, Call call, Fill fill, Holdings held) {
    Frontier frontier = held.log.frontier();
    // A written row is locked, so it is the same in every later state.
    Overlap.RowFinder rows =
        frontier.ts() >= own.lockedTs() ? new FrontierRows(held, frontier) : (_, _) -> null;
    return mayAffect(own, call, fill, frontier, rows);
  }

  static boolean mayAffect(
      OwnWrites own, Call call, Fill fill, Frontier frontier, Overlap.RowFinder rows) {
    Query query = frontier.query(call);
    if (query == null
        || fill.scanned().isEmpty()
        || fill.catalogVersion() != frontier.catalog().version()) {
      return true;
    }
    Overlap reach = Overlap.NOTHING;
    for (Imprint write : own.imprints()) {
      Table table = frontier.catalog().tableOfIndex(write.table().primaryKey().id());
      if (table == null) {
        return true;
      }
      reach = reach.with(write.under(table), rows);
    }
    return reach.mayAffect(fill.scanned(), query.filters(call));
  }
}
