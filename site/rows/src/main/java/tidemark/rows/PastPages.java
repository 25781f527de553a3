package tidemark.rows;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.log.IndexBulk;
import tidemark.log.LogPoint;

/**
 * Gives one scan private copies of the pages that do not stand at its timestamp. A page that is
 * ahead has its later changes undone from the recent log, which so serves as the chain of versions.
 * One that is behind a bulk change has that repeated on the rows of the scan.
 */
final class PastPages {
  private final LogPoint log;
  private final long ts;
  private final KeyRange range;

  /** The whole range's rows as they were, for pages that have not changed beyond the log point. */
  private @Nullable NavigableMap<byte[], byte[]> undone;

  private boolean triedWholeRange;

  PastPages(LogPoint log, long ts, KeyRange range) {
    this.log = log;
    this.ts = ts;
    this.range = range;
  }

  /** Whether a page can be read as it is, so far. */
  static boolean standsAt(Page page, int indexId, LogPoint log, long ts) {
    if (page.bulkTs() < Math.min(ts, log.lastBulkTs())) {
      List<IndexBulk> missed = MissedBulks.of(page, indexId, log, ts);
      if (missed == null || !missed.isEmpty()) {
        return false;
      }
      page.passBulks(Math.min(ts, log.lastBulkTs()));
    }
    // Last, since the writer may have dealt with the bulk changes and gone on meanwhile.
    return !page.hasChangedAfter(ts);
  }

  /** The page's part of the range as it was, or null if that is not known. */
  @Nullable Page copyOf(Page page) {
    Page copy = page.excerpt(range);
    if (copy.changedTs() <= ts) {
      return MissedBulks.repeat(MissedBulks.of(copy, range.indexId(), log, ts), copy);
    }
    // The writer repeats bulk changes before any later change, so none is owed here.
    Map<byte[], byte[]> then = rowsAsTheyWere(copy);
    if (then == null) {
      return null;
    }
    for (Map.Entry<byte[], byte[]> row : then.entrySet()) {
      Page changed = copy.put(row.getKey(), row.getValue(), ts);
      copy = changed == null ? copy : changed;
    }
    return copy;
  }

  private @Nullable Map<byte[], byte[]> rowsAsTheyWere(Page copy) {
    if (copy.changedTs() <= log.closedTs()) {
      if (!triedWholeRange) {
        triedWholeRange = true;
        undone = log.rowsAsOf(range, ts);
      }
      if (undone != null) {
        return undone.subMap(copy.low, copy.high);
      }
    }
    // A patch is undone on its row, so only page by page.
    return log.rowsAsOf(new KeyRange(range.indexId(), copy.low, copy.high), ts, copy::rowAt);
  }
}
