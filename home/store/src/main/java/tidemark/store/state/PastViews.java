package tidemark.store.state;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.store.rows.SortedChunks;
import tidemark.store.rows.View;

/**
 * Snapshots of the last half minute, for reads that are pinned to one timestamp. There is one every
 * tenth of a second and one at each landmark, so the frames between a snapshot and any later
 * timestamp before the next are few, and list every changed row.
 */
public final class PastViews {
  private static final long SPACING_MICROS = 100_000;
  private static final long KEPT_MICROS = 30_000_000;
  private static final int MAX_VIEWS = 1_000;

  /** The most memory that old snapshots may hold in runs that have since been folded. */
  private static final long MAX_RUN_BYTES = 128 << 20;

  /** A snapshot, and the size of the runs committed before the oldest one that it holds. */
  private record Kept(View view, long micros, long retiredBytes) {}

  private final TreeMap<Long, Kept> views = new TreeMap<>();
  private long retiredBytes;

  public void add(@Nullable View previous, View view, long micros, boolean isLandmark) {
    if (previous != null) {
      for (SortedChunks run : previous.runs()) {
        retiredBytes += view.runs().contains(run) ? 0 : run.bytes();
      }
    }
    // A mirror's landmark is dated before the timestamp that its batch closes.
    long ts = isLandmark ? view.progress().lastCommitTs() : view.closedTs();
    if (views.isEmpty()
        || (ts > views.lastKey()
            && (isLandmark
                || Math.abs(micros - views.lastEntry().getValue().micros) >= SPACING_MICROS))) {
      views.put(ts, new Kept(view.retain(), micros, retiredBytes));
    }
    while (views.size() > 1
        && (views.size() > MAX_VIEWS
            || views.firstEntry().getValue().micros < micros - KEPT_MICROS
            || views.firstEntry().getValue().retiredBytes < retiredBytes - MAX_RUN_BYTES)) {
      views.pollFirstEntry().getValue().view.release();
    }
  }

  /** The last snapshot at or before the timestamp; null if that is forgotten. */
  public @Nullable View floor(long ts) {
    Map.Entry<Long, Kept> entry = views.floorEntry(ts);
    return entry == null ? null : entry.getValue().view;
  }

  public void clear() {
    views.values().forEach(kept -> kept.view.release());
    views.clear();
  }
}
