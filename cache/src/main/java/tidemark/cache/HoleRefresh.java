package tidemark.cache;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tidemark.api.Peer;
import tidemark.cache.rows.HeldRows;
import tidemark.core.Allowance;
import tidemark.core.KeyRange;
import tidemark.core.Scheduler;

/**
 * Fetches the rows whose changes arrived only as summaries, because their partition lags. The owner
 * of a row asks home; its other holders ask the owner, and go home only if that keeps failing.
 */
final class HoleRefresh {
  private static final int MAX_HOLES = 20_000;
  private static final int MAX_RANGES = 256;
  private static final int MAX_ROW_BYTES = 8 << 10;

  /** Holes that a whole site asks home about each second. Reads of the rest are forwarded. */
  private static final int SITE_HOLES_PER_SECOND = 2_000;

  private static final long OWNER_PATIENCE_NANOS = 300 * Scheduler.MILLIS;

  private static final class Hole {
    final long seenNanos;
    boolean asked;

    Hole(long seenNanos) {
      this.seenNanos = seenNanos;
    }
  }

  private final CacheParts parts;
  private final HeldRows rows;
  private final HoldingPlan plan;
  private final RowFetcher fetcher;
  private final Map<KeyRange, Hole> holes = new LinkedHashMap<>();
  private final Allowance allowance = new Allowance();

  HoleRefresh(CacheParts parts, HeldRows rows, HoldingPlan plan, RowFetcher fetcher) {
    this.parts = parts;
    this.rows = rows;
    this.plan = plan;
    this.fetcher = fetcher;
  }

  int count() {
    return holes.size();
  }

  void step() {
    long nowNanos = parts.scheduler().nowNanos();
    for (KeyRange key : rows.takeHoles()) {
      if (holes.size() < MAX_HOLES) {
        holes.putIfAbsent(key, new Hole(nowNanos));
      }
    }
    long roundTrip = parts.route().roundTripNanos();
    double rate = (double) SITE_HOLES_PER_SECOND / parts.placement().size();
    List<KeyRange> forHome = new ArrayList<>();
    Map<Peer, List<KeyRange>> forOwners = new LinkedHashMap<>();
    int budget = MAX_RANGES;
    for (var all = holes.entrySet().iterator(); all.hasNext() && budget > 0; ) {
      Map.Entry<KeyRange, Hole> entry = all.next();
      KeyRange key = entry.getKey();
      Hole hole = entry.getValue();
      if (hole.asked) {
        continue;
      }
      budget--;
      if (!rows.isHole(key)) {
        all.remove();
        continue;
      }
      long age = nowNanos - hole.seenNanos;
      Peer owner = parts.placement().owner(plan.placementHash(key));
      if (owner != null && age < 2 * roundTrip + OWNER_PATIENCE_NANOS) {
        if (age > roundTrip) {
          hole.asked = true;
          forOwners.computeIfAbsent(owner, _ -> new ArrayList<>()).add(key);
        }
      } else if (allowance.isOpen(rate, nowNanos) && !parts.home().isLinkDown()) {
        allowance.take(1);
        hole.asked = true;
        forHome.add(key);
      }
    }
    forOwners.forEach(
        (owner, keys) ->
            fetcher.fromNeighbour(owner, keys, HeldRows.UNPLANNED, _ -> release(keys)));
    if (!forHome.isEmpty()) {
      fetcher.fromHome(forHome, MAX_ROW_BYTES, _ -> release(forHome));
    }
  }

  /** The next step sees whether they were filled. */
  private void release(List<KeyRange> keys) {
    keys.forEach(key -> Objects.requireNonNull(holes.get(key)).asked = false);
  }
}
