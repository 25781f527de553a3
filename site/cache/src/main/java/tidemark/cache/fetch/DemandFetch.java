package tidemark.cache.fetch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Allowance;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.net.Peer;
import tidemark.origin.Slice;
import tidemark.rows.HeldSnapshot.Gap;

/**
 * Fetches the ranges that a read found missing: from neighbours at once, or from home for later.
 */
public final class DemandFetch {
  /** Ranges that a whole site fetches from home each second for reads that missed. */
  private static final int SITE_RANGES_PER_SECOND = 3_000;

  /**
   * A node replaces at most this part of its rows each second, so that a scan cannot flush them.
   */
  private static final int TURNOVER = 20;

  private static final int MAX_RANGE_BYTES = 32 << 10;
  private static final int MAX_RANGES = 128;

  /** Bounds the time that taking in one reply keeps readers waiting. */
  private static final int RANGES_PER_REQUEST = 8;

  /** So few that asking for them costs next to nothing, even in vain. */
  private static final int FEW_GAPS = 4;

  /** The nearest holder may have only just taken a block over from a dead node. */
  private static final int MAX_HOLDERS_ASKED = 2;

  /** Misses after which a range is worth holding: one read once is better kept as a result. */
  private static final int WORTH_HOLDING = 2;

  /** If so many misses are of ended results, results do not last, and rows are held at once. */
  private static final double MANY_ENDED = 0.02;

  private static final int AVERAGED_MISSES = 4_000;

  private final CacheParts parts;

  private final HoldingPlan plan;
  private final RowFetcher fetcher;
  private final Popularity misses = new Popularity();
  private final Allowance rangeAllowance = new Allowance();
  private final Allowance byteAllowance = new Allowance();
  private final Set<KeyRange> underWay = new HashSet<>();
  private double endedPart;
  private double usualRangeBytes = MAX_RANGE_BYTES;

  DemandFetch(CacheParts parts, HoldingPlan plan, RowFetcher fetcher) {
    this.parts = parts;

    this.plan = plan;
    this.fetcher = fetcher;
  }

  /**
   * Asks the neighbours that should hold the gaps. Returns false, having done nothing, if one of
   * the gaps has no such neighbour.
   *
   * @param done told whether they had them all
   */
  public boolean gather(List<Gap> gaps, Consumer<Boolean> done) {
    IndexPlan first = gaps.isEmpty() ? null : plan.of(gaps.getFirst().range().indexId());
    boolean many = gaps.size() > FEW_GAPS;
    if (first == null || (many && !first.gathered.isWorthTrying())) {
      return false;
    }
    return askHolders(
        gaps,
        0,
        hadAll -> {
          if (many) {
            first.gathered.record(hadAll);
          }
          done.accept(hadAll);
        });
  }

  /** Asks each gap's holder of the given choice, and then the next one for what those lacked. */
  private boolean askHolders(List<Gap> gaps, int choice, Consumer<Boolean> done) {
    Map<Peer, Map<KeyRange, Gap>> byHolder = new LinkedHashMap<>();
    for (Gap gap : gaps) {
      IndexPlan index = plan.of(gap.range().indexId());
      if (index == null || index.blocks == null) {
        return false;
      }
      KeyRange range = index.blocks.clip(gap.range(), gap.descending());
      List<Peer> holders =
          plan.holders(index, index.blocks.hash(index.blocks.blockOf(range.low())));
      if (choice >= Math.min(holders.size(), MAX_HOLDERS_ASKED)) {
        return false;
      }
      byHolder.computeIfAbsent(holders.get(choice), _ -> new LinkedHashMap<>()).put(range, gap);
    }
    int[] repliesLeft = {byHolder.size()};
    List<Gap> lacking = new ArrayList<>();
    byHolder.forEach(
        (holder, asked) ->
            fetcher.fromNeighbour(
                holder,
                List.copyOf(asked.keySet()),
                installed -> {
                  if (installed.size() < asked.size()) {
                    asked
                        .keySet()
                        .removeIf(
                            range ->
                                installed.stream().anyMatch(slice -> slice.holdsStartOf(range)));
                    lacking.addAll(asked.values());
                  }
                  if (--repliesLeft[0] == 0
                      && (lacking.isEmpty() || !askHolders(lacking, choice + 1, done))) {
                    done.accept(lacking.isEmpty());
                  }
                }));
    return true;
  }

  /**
   * Fetches from home those gaps that keep being missed and that nothing else will bring.
   *
   * @param wasKept whether the read had a result here, which the log has ended
   */
  public void fetchForLater(List<Gap> gaps, boolean wasKept) {
    endedPart += ((wasKept ? 1 : 0) - endedPart) / AVERAGED_MISSES;
    long nowNanos = parts.scheduler().nowNanos();
    double bytesPerSecond = (double) parts.settings().maxRowBytes() / TURNOVER;
    if (!rangeAllowance.isOpen((double) SITE_RANGES_PER_SECOND / parts.placement().size(), nowNanos)
        || !byteAllowance.isOpen(bytesPerSecond, nowNanos)
        || parts.home().isLinkDown()) {
      return;
    }
    List<KeyRange> ranges = new ArrayList<>();
    for (Gap gap : gaps) {
      KeyRange range = ranges.size() < MAX_RANGES ? worthFetching(gap) : null;
      if (range != null && underWay.add(range)) {
        ranges.add(range);
      }
    }
    if (ranges.isEmpty()) {
      return;
    }
    rangeAllowance.take(ranges.size());
    for (int from = 0; from < ranges.size(); from += RANGES_PER_REQUEST) {
      fetch(List.copyOf(ranges.subList(from, Math.min(from + RANGES_PER_REQUEST, ranges.size()))));
    }
  }

  /** Pays in advance: paid on arrival, a round trip's worth would go out and come back at once. */
  private void fetch(List<KeyRange> ranges) {
    double advance = usualRangeBytes;
    byteAllowance.take(advance * ranges.size());
    fetcher.fromHome(
        ranges,
        MAX_RANGE_BYTES,
        installed -> {
          ranges.forEach(underWay::remove);
          byteAllowance.take(-advance * ranges.size());
          for (Slice slice : installed) {
            KeyRange range = slice.range();
            byteAllowance.take(slice.entries().length);
            usualRangeBytes += (slice.entries().length - usualRangeBytes) / 16;
            IndexPlan index = plan.of(range.indexId());
            if (index != null && Keys.groupLength(range) > 0 && !ranges.contains(range)) {
              index.hasLargeGroups = true;
            }
          }
        });
  }

  /** The gap, widened to all rows with its first column where those are few; or null. */
  private @Nullable KeyRange worthFetching(Gap gap) {
    IndexPlan index = plan.of(gap.range().indexId());
    if (index == null || index.blocks == null || index.excluded) {
      return null;
    }
    KeyRange range = index.blocks.clip(gap.range(), gap.descending());
    if (index.share.hasRoomFor(index.blocks.hash(index.blocks.blockOf(range.low())))) {
      return null;
    }
    int group = Keys.groupLength(range);
    if (group > 0 && !index.hasLargeGroups) {
      range = KeyRange.prefix(range.indexId(), Arrays.copyOf(range.low(), group));
    }
    return misses.sight(range.hashCode()) >= WORTH_HOLDING || endedPart > MANY_ENDED ? range : null;
  }
}
