package tidemark.rows;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.log.IndexBulk;
import tidemark.log.KeyChange;
import tidemark.log.LogPoint;
import tidemark.origin.Slice;

/** Moves a slice to another timestamp, later or earlier, by the recent log. Any thread may. */
public final class SliceReplay {
  private SliceReplay() {}

  /** Null if the log does not tell all that happened between the two. */
  public static @Nullable Slice at(Slice slice, LogPoint log, long ts) {
    Page page = pageAt(slice, log, ts);
    return page == null ? null : new Slice(slice.range(), ts, Arrays.copyOf(page.data, page.size));
  }

  /** The same, as a page that no index has. */
  static @Nullable Page pageAt(Slice slice, LogPoint log, long ts) {
    KeyRange range = slice.range();
    long fromTs = slice.snapshotTs();
    if (Math.max(fromTs, ts) > log.closedTs()) {
      return null;
    }
    byte[] entries = slice.entries();
    Page page =
        new Page(range.low(), range.high(), entries, 0, entries.length, Math.min(fromTs, ts));
    if (fromTs == ts) {
      return page;
    }
    return fromTs < ts ? redo(page, range, log, fromTs, ts) : undo(page, range, log, ts);
  }

  private static @Nullable Page redo(
      Page start, KeyRange range, LogPoint log, long fromTs, long ts) {
    List<IndexBulk> bulks = log.bulksBetween(range.indexId(), fromTs, ts);
    List<KeyChange> changes = log.changesAfter(range, fromTs);
    if (bulks == null || changes == null) {
      return null;
    }
    Page page = start;
    int next = 0;
    for (IndexBulk bulk : bulks) {
      for (; next < changes.size() && changes.get(next).commitTs() < bulk.commitTs(); next++) {
        page = with(page, changes.get(next));
      }
      page = bulk.mayTouch(range) ? MissedBulks.repeat(List.of(bulk), page) : page;
      if (page == null) {
        return null;
      }
    }
    for (; next < changes.size() && changes.get(next).commitTs() <= ts; next++) {
      page = with(page, changes.get(next));
    }
    return page;
  }

  private static @Nullable Page undo(Page start, KeyRange range, LogPoint log, long ts) {
    Map<byte[], byte[]> then = log.rowsAsOf(range, ts, start::rowAt);
    if (then == null) {
      return null;
    }
    Page page = start;
    for (Map.Entry<byte[], byte[]> row : then.entrySet()) {
      page = with(page, row.getKey(), row.getValue(), ts);
    }
    return page;
  }

  private static Page with(Page page, KeyChange change) {
    byte[] row = change.patch() == null ? change.after() : change.applyTo(page.rowAt(change.key()));
    return with(page, change.key(), row, change.commitTs());
  }

  private static Page with(Page page, byte[] key, byte[] row, long ts) {
    Page changed = page.put(key, row, ts);
    return changed == null ? page : changed;
  }
}
