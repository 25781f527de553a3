package tidemark.rows;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.log.IndexBulk;
import tidemark.log.LogPoint;
import tidemark.sql.RowRewrite;

/** Finds the bulk changes that a page has yet to undergo, and repeats them. Any thread may. */
final class MissedBulks {
  private MissedBulks() {}

  /** Those that may have changed the page's rows, oldest first; null if some are forgotten. */
  static @Nullable List<IndexBulk> of(Page page, int indexId, LogPoint log, long upToTs) {
    List<IndexBulk> bulks = log.bulksBetween(indexId, page.bulkTs(), upToTs);
    if (bulks == null || bulks.isEmpty()) {
      return bulks;
    }
    KeyRange range = new KeyRange(indexId, page.low, page.high);
    List<IndexBulk> missed = new ArrayList<>();
    for (IndexBulk bulk : bulks) {
      if (bulk.mayTouch(range)) {
        missed.add(bulk);
      }
    }
    return missed;
  }

  /** The page afterwards, or null if its rows must be fetched again. It changes no page. */
  static @Nullable Page repeat(@Nullable List<IndexBulk> bulks, Page page) {
    if (bulks == null) {
      return null;
    }
    Page current = page;
    for (IndexBulk bulk : bulks) {
      RowRewrite statement = bulk.rewrite();
      if (statement == null) {
        return null;
      }
      try {
        Page rewritten = current.rewritten(bulk.indexId(), statement, bulk.commitTs());
        current = rewritten == null ? current : rewritten;
      } catch (SqlException e) {
        // It succeeded at home on the same rows, so this page cannot be trusted.
        return null;
      }
    }
    return current;
  }
}
