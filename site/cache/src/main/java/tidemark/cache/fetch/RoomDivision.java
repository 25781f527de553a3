package tidemark.cache.fetch;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.cache.placement.Share;

/** One division of a node's memory and disk between the indexes, which sets their shares. */
final class RoomDivision {
  /** The part of memory for whole indexes, when the rest is for hot rows from the disk. */
  private static final double SMALL_PART = 0.25;

  /** Indexes that are only expected may fill memory up to this part of it. */
  private static final double EXPECTED_PART = 0.75;

  /** The indexes with a share, in the order in which to fetch them. */
  final List<IndexPlan> planned;

  final boolean fitsInMemory;

  /** The part of the reads whose rows the site is to hold, if reads were even within an index. */
  final double coveredPart;

  private final CacheSettings settings;
  private final long nowNanos;
  private boolean hasChanged;

  /**
   * @param diskBytes the rows that the disk has room for; 0 if there is none to count on
   * @param primaryOf gives the plan of the table's primary index, if it has one
   */
  RoomDivision(
      Collection<IndexPlan> all,
      Function<IndexPlan, @Nullable IndexPlan> primaryOf,
      CacheParts parts,
      long diskBytes) {
    this.settings = parts.settings();
    this.nowNanos = parts.scheduler().nowNanos();
    int nodes = parts.placement().size();
    long memoryBytes = settings.settledRowBytes();
    List<IndexPlan> wanted =
        all.stream()
            .filter(IndexPlan::isWanted)
            .sorted(Comparator.comparingDouble(IndexPlan::worth).reversed())
            .toList();
    List<Long> sizes = wanted.stream().map(IndexPlan::size).toList();
    List<Share> shares =
        diskBytes > memoryBytes
            ? Share.divideDisk(sizes, diskBytes, nodes)
            : Share.divide(sizes, memoryBytes, nodes);
    for (int i = 0; i < wanted.size(); i++) {
      hasChanged |= wanted.get(i).setShare(shares.get(i), nowNanos);
    }
    double missedHeat =
        wanted.stream().mapToDouble(plan -> plan.heat * (1 - plan.share.fraction())).sum();
    coveredPart =
        missedHeat == 0 ? 1 : 1 - missedHeat / wanted.stream().mapToDouble(plan -> plan.heat).sum();
    List<IndexPlan> byWorth = new ArrayList<>(wanted);
    long wantedBytes = sizes.stream().mapToLong(Long::longValue).sum();
    byWorth.addAll(shareSpareRoom(all, (long) (memoryBytes * EXPECTED_PART) - wantedBytes));
    byWorth.removeIf(plan -> plan.share.fraction() == 0);
    fitsInMemory =
        diskBytes <= memoryBytes
            || (shares.stream().allMatch(share -> share.fraction() == 1)
                && byWorth.stream()
                        .mapToDouble(plan -> plan.share.bytesOf(plan.size(), nodes))
                        .sum()
                    <= memoryBytes);
    divideMemory(byWorth, nodes);
    planned = withSourcesFirst(byWorth, primaryOf);
  }

  /** Whether any block now belongs elsewhere. */
  boolean hasChanged() {
    return hasChanged;
  }

  /** Gives the indexes that are not wanted. Of those that are expected, the smallest get room. */
  private List<IndexPlan> shareSpareRoom(Collection<IndexPlan> all, long spareBytes) {
    List<IndexPlan> others =
        all.stream()
            .filter(plan -> !plan.isWanted())
            .sorted(Comparator.comparingLong(IndexPlan::size))
            .toList();
    long room = spareBytes;
    for (IndexPlan plan : others) {
      boolean fits =
          plan.isExpected && plan.blocks != null && !plan.excluded && plan.size() <= room;
      room -= fits ? plan.size() : 0;
      hasChanged |= plan.setShare(fits ? Share.ALL : Share.NONE, nowNanos);
    }
    return others;
  }

  /** Memory takes all the shares if it can. If not, it takes pinned and small ones. */
  private void divideMemory(List<IndexPlan> byWorth, int nodes) {
    double room = (double) settings.settledRowBytes();
    double small = room * SMALL_PART;
    for (IndexPlan plan : byWorth) {
      double bytes = plan.share.bytesOf(plan.size(), nodes);
      boolean inMemory =
          fitsInMemory
              || (plan.pinned && bytes <= room)
              || (plan.share.fraction() == 1 && bytes <= Math.min(small, room));
      if (inMemory) {
        room -= bytes;
        small -= plan.pinned ? 0 : bytes;
      }
      hasChanged |= inMemory != plan.inMemory;
      plan.inMemory = inMemory;
    }
  }

  /** Gives each index its {@link IndexPlan#rowSource}, and moves that ahead of it. */
  private List<IndexPlan> withSourcesFirst(
      List<IndexPlan> byWorth, Function<IndexPlan, @Nullable IndexPlan> primaryOf) {
    Set<IndexPlan> ordered = new LinkedHashSet<>();
    for (IndexPlan plan : byWorth) {
      IndexPlan primary = plan.size() < settings.leastBytesByKeys() ? null : primaryOf.apply(plan);
      plan.rowSource = null;
      if (primary != null
          && !primary.equals(plan)
          && primary.inMemory
          && (primary.share.equals(Share.ALL) || primary.awaitsLayout())) {
        plan.rowSource = primary;
        if (primary.blocks != null) {
          ordered.add(primary);
        }
      }
      ordered.add(plan);
    }
    return List.copyOf(ordered);
  }
}
