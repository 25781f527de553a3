package tidemark.log;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;

/**
 * The {@link EarlyFrame}s that a cache has had. They carry a result from the last seal to a later
 * token, if they are whole in between and none of their changes meets it. Nothing fetches one that
 * is lost: the stretch before it is of no use from then on, and the seal that passes it mends that.
 *
 * <p>Thread-safe. Those who ask take no lock.
 */
public final class EarlyLog {
  /** Over a second of 30,000 small commits, which is far longer than a seal takes. */
  private static final long BUDGET_BYTES = 8 << 20;

  private static final int MAX_WAITING_FRAMES = 1_024;
  private static final int REMEMBERED_COMMITS = 1 << 12;

  /** Every change after a timestamp and up to the point is here, as one catalog names it. */
  private record Stretch(long afterTs, LogPoint point, long catalogVersion) {}

  private final AtomicReferenceArray<EarlyFrame.@Nullable Commit> commits =
      new AtomicReferenceArray<>(REMEMBERED_COMMITS);

  /** Those that have overtaken another, by where they start. */
  private final NavigableMap<Long, EarlyFrame> waiting = new TreeMap<>();

  /** Null until the first frame, since a site that never writes gets none. */
  private @Nullable RecentChanges changes;

  private volatile @Nullable Stretch whole;
  private long sealedTs;

  public EarlyLog(long sealedTs) {
    this.sealedTs = sealedTs;
  }

  public synchronized void add(EarlyFrame frame) {
    for (EarlyFrame.Commit commit : frame.commits()) {
      commits.set(commit.xid() & (REMEMBERED_COMMITS - 1), commit);
    }
    waiting.put(frame.frame().afterTs(), frame);
    if (waiting.size() > MAX_WAITING_FRAMES) {
      waiting.pollLastEntry();
    }
    takeInWhatFollows();
  }

  public synchronized void onSealed(long ts) {
    sealedTs = ts;
    takeInWhatFollows();
  }

  private void takeInWhatFollows() {
    while (!waiting.isEmpty() && waiting.firstKey() <= Math.max(sealedTs, closedTs())) {
      EarlyFrame next = waiting.pollFirstEntry().getValue();
      if (next.frame().afterTs() >= closedTs()) {
        takeIn(next.frame(), next.catalogVersion());
      }
    }
  }

  private void takeIn(Frame frame, long catalogVersion) {
    if (changes == null) {
      changes = RecentChanges.unwatched(BUDGET_BYTES);
    }
    frame.records().forEach(changes::append);
    changes.close(frame.closedTs());
    Stretch last = whole;
    boolean continues =
        last != null
            && last.catalogVersion == catalogVersion
            && last.point.closedTs() == frame.afterTs();
    long afterTs = last != null && continues ? last.afterTs : frame.afterTs();
    whole = new Stretch(afterTs, changes.now(), catalogVersion);
  }

  /** The end of the last frame that has been taken in. */
  public long closedTs() {
    Stretch stretch = whole;
    return stretch == null ? 0 : stretch.point.closedTs();
  }

  /** Whether it has every change after one timestamp and up to another, under this catalog. */
  public boolean isWhole(long catalogVersion, long afterTs, long throughTs) {
    return pointOver(catalogVersion, afterTs, throughTs) != null;
  }

  /** Its changes, which may go further, if it {@linkplain #isWhole is whole}. Otherwise null. */
  public @Nullable LogPoint pointOver(long catalogVersion, long afterTs, long throughTs) {
    Stretch stretch = whole;
    return stretch != null
            && stretch.catalogVersion == catalogVersion
            && stretch.afterTs <= afterTs
            && throughTs <= stretch.point.closedTs()
        ? stretch.point
        : null;
  }

  /** Whether it shows that what was read at one timestamp is the same at a later one. */
  public boolean leavesAlone(
      List<Scanned> scanned,
      ScanFilters filters,
      long catalogVersion,
      long afterTs,
      long throughTs) {
    LogPoint point = pointOver(catalogVersion, afterTs, throughTs);
    return point != null && point.leavesAlone(scanned, filters, afterTs, throughTs);
  }

  /**
   * The timestamp of a recent commit by this transaction id, or 0. A server that has lost commits
   * uses their ids again, so it may be that of an earlier server's.
   */
  public long commitTsOf(int xid) {
    EarlyFrame.Commit commit = commits.get(xid & (REMEMBERED_COMMITS - 1));
    return commit != null && commit.xid() == xid ? commit.ts() : 0;
  }
}
