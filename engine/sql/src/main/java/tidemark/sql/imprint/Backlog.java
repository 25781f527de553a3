package tidemark.sql.imprint;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Table;

/**
 * The latest writes to a table, which a site's log may not have brought yet. Each is the head of a
 * list that never changes. Threads share the work of finding their {@link Overlap}: the first read
 * at each state of the rows does it, and later ones add only the writes that have come since.
 */
public final class Backlog {
  /** Beyond this the older half is forgotten. The log has nearly always brought it by then. */
  private static final int MAX_WRITES = 1_024;

  /** What the writes after a timestamp reach from the rows at that timestamp. */
  private record Found(long ts, long catalogVersion, Overlap reach) {
    boolean isFor(long rowsTs, Catalog catalog) {
      return ts == rowsTs && catalogVersion == catalog.version();
    }
  }

  private final long ts;
  private final Imprint imprint;
  private final @Nullable Backlog older;
  private final int size;
  private final long highestTs;
  private final long forgottenTs;
  private volatile @Nullable Found found;

  /** Of one write, which was made at or before a timestamp. */
  public Backlog(long ts, Imprint imprint) {
    this(ts, imprint, null, 0);
  }

  private Backlog(long ts, Imprint imprint, @Nullable Backlog older, long forgottenTs) {
    this.ts = ts;
    this.imprint = imprint;
    this.older = older;
    this.forgottenTs = forgottenTs;
    size = older == null ? 1 : older.size + 1;
    highestTs = Math.max(ts, older == null ? forgottenTs : older.highestTs);
  }

  /** Writes may come in any order. */
  public Backlog with(long writeTs, Imprint write) {
    Backlog kept = size < MAX_WRITES ? this : newerHalf();
    return new Backlog(writeTs, write, kept, kept.forgottenTs);
  }

  private Backlog newerHalf() {
    ArrayDeque<Backlog> newer = new ArrayDeque<>();
    Backlog rest = this;
    for (; rest.older != null && newer.size() < MAX_WRITES / 2; rest = rest.older) {
      newer.push(rest);
    }
    Backlog half = new Backlog(rest.ts, rest.imprint, null, rest.highestTs);
    for (Backlog write : newer) {
      half = half.with(write.ts, write.imprint);
    }
    return half;
  }

  /** Covers all its writes. */
  public long highestTs() {
    return highestTs;
  }

  /** Covers those that it has had no room for, and which a read has to reflect in any case. */
  public long forgottenTs() {
    return forgottenTs;
  }

  /**
   * That of its writes after a timestamp. Null if the catalog lacks the table of one.
   *
   * @param rows as of that timestamp
   */
  public @Nullable Overlap reachAfter(long rowsTs, Catalog catalog, Overlap.RowFinder rows) {
    Found own = found;
    return own != null && own.isFor(rowsTs, catalog) ? own.reach : find(rowsTs, catalog, rows);
  }

  private @Nullable Overlap find(long rowsTs, Catalog catalog, Overlap.RowFinder rows) {
    ArrayDeque<Imprint> missing = new ArrayDeque<>();
    Overlap reach = Overlap.NOTHING;
    for (Backlog write = this; write != null && write.highestTs > rowsTs; write = write.older) {
      Found earlier = write.found;
      // Few reads come for an older head, so its work is not kept.
      write.found = null;
      if (earlier != null && earlier.isFor(rowsTs, catalog)) {
        reach = earlier.reach;
        break;
      }
      if (write.ts > rowsTs) {
        missing.push(write.imprint);
      }
    }
    for (Imprint write : missing) {
      Table table = catalog.tableOfIndex(write.table().primaryKey().id());
      if (table == null) {
        return null;
      }
      reach = reach.with(write.under(table), rows);
    }
    found = new Found(rowsTs, catalog.version(), reach);
    return reach;
  }
}
