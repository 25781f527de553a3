package tidemark.cache.fetch;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tidemark.core.Allowance;
import tidemark.core.KeyRange;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.origin.Slice;
import tidemark.rows.HeldRows;

/**
 * Fetches the rows whose changes arrived only as summaries, because their partition lags or their
 * table is too heavy for the link. The owner of a row asks home; its other holders ask the owner,
 * and go home only if it does not hold the page or does not answer.
 */
final class HoleRefresh {
  private static final int MAX_HOLES = 20_000;
  private static final int MAX_RANGES = 256;
  private static final int MAX_ROW_BYTES = 8 << 10;

  /** Holes that a whole site asks home about each second. Reads of the rest are forwarded. */
  private static final int SITE_HOLES_PER_SECOND = 2_000;

  /** Holes cluster on the owners of hot rows, so a large site does not divide them evenly. */
  private static final int MAX_SHARERS = 40;

  private static final long MAX_PAUSE_NANOS = 2 * Scheduler.SECONDS;

  private static final class Hole {
    final long seenNanos;
    long dueNanos;
    boolean asked;
    boolean ownerLacksIt;

    Hole(long seenNanos) {
      this.seenNanos = seenNanos;
      this.dueNanos = seenNanos;
    }
  }

  private final CacheParts parts;
  private final HeldRows rows;
  private final Stock stock;
  private final HoldingPlan plan;
  private final RowFetcher fetcher;
  private final Map<KeyRange, Hole> holes = new LinkedHashMap<>();
  private final Allowance allowance = new Allowance();

  HoleRefresh(CacheParts parts, HeldRows rows, Stock stock, HoldingPlan plan, RowFetcher fetcher) {
    this.parts = parts;
    this.rows = rows;
    this.stock = stock;
    this.plan = plan;
    this.fetcher = fetcher;
  }

  int count() {
    return holes.size();
  }

  void step() {
    long nowNanos = parts.scheduler().nowNanos();
    for (KeyRange key : rows.takeHoles(MAX_HOLES - holes.size())) {
      holes.putIfAbsent(key, new Hole(nowNanos));
    }
    long roundTrip = parts.route().roundTripNanos();
    double rate = (double) SITE_HOLES_PER_SECOND / Math.min(parts.placement().size(), MAX_SHARERS);
    List<KeyRange> forHome = new ArrayList<>();
    Map<Peer, List<KeyRange>> forOwners = new LinkedHashMap<>();
    int budget = MAX_RANGES;
    for (var all = holes.entrySet().iterator(); all.hasNext() && budget > 0; ) {
      Map.Entry<KeyRange, Hole> entry = all.next();
      KeyRange key = entry.getKey();
      Hole hole = entry.getValue();
      if (hole.asked || nowNanos < hole.dueNanos) {
        continue;
      }
      budget--;
      if (!rows.isHole(key) && !stock.isOnlyOnDisk(key)) {
        all.remove();
        continue;
      }
      Peer owner = hole.ownerLacksIt ? null : parts.placement().owner(plan.placementHash(key));
      if (owner != null && nowNanos - hole.seenNanos <= roundTrip) {
        hole.dueNanos = hole.seenNanos + roundTrip;
      } else if (owner != null) {
        hole.asked = true;
        forOwners.computeIfAbsent(owner, _ -> new ArrayList<>()).add(key);
      } else if (forHome.size() >= fetcher.unplanned.room()) {
        break;
      } else if (allowance.isOpen(rate, nowNanos) && !parts.home().isLinkDown()) {
        allowance.take(1);
        hole.asked = true;
        forHome.add(key);
      } else {
        postpone(hole);
      }
    }
    forOwners.forEach(
        (owner, keys) -> fetcher.fromNeighbour(owner, keys, slices -> onOwner(keys, slices)));
    if (!forHome.isEmpty()) {
      fetcher.fromHome(forHome, MAX_ROW_BYTES, _ -> forHome.forEach(this::release));
    }
  }

  private void onOwner(List<KeyRange> keys, List<Slice> slices) {
    for (KeyRange key : keys) {
      release(key).ownerLacksIt = slices.stream().noneMatch(slice -> slice.holdsStartOf(key));
    }
  }

  private Hole release(KeyRange key) {
    Hole hole = Objects.requireNonNull(holes.get(key));
    hole.asked = false;
    if (rows.isHole(key)) {
      postpone(hole);
    } else {
      holes.remove(key);
    }
    return hole;
  }

  /** The longer a hole has lasted, the less often it is asked about. */
  private void postpone(Hole hole) {
    long nowNanos = parts.scheduler().nowNanos();
    hole.dueNanos = nowNanos + Math.min((nowNanos - hole.seenNanos) / 8, MAX_PAUSE_NANOS);
  }
}
