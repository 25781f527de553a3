package tidemark.cache.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * How much of an index a node fetches ahead.
 *
 * @param copies it holds a block if fewer than this many nodes rank above it for that block
 * @param fraction the part of those blocks that it has room for
 */
public record Share(int copies, double fraction) {
  public static final Share NONE = new Share(0, 0);
  public static final Share ALL = new Share(Integer.MAX_VALUE, 1);

  /** When not everything fits, this much is left for the ranges that reads ask for. */
  private static final double ON_DEMAND_PART = 0.25;

  /** An index no larger than this part of the room is worth holding whole on every node. */
  private static final double SMALL_PART = 0.02;

  private static final int MEMORY_STEPS = 16;
  private static final int DISK_STEPS = 128;

  /**
   * Divides a node's memory between indexes. If all fit whole, no read needs a second node. If not,
   * the site first gets one copy of each; then a second, so that a machine can die unnoticed; then
   * one on each node, so that no read hops.
   *
   * @param sizes of the indexes, the one that repays a byte best first
   */
  public static List<Share> divide(List<Long> sizes, long budgetBytes, int nodes) {
    return divideInSteps(sizes, budgetBytes, nodes, MEMORY_STEPS);
  }

  /** Likewise for a disk, which has no better use than even a small part of an index. */
  public static List<Share> divideDisk(List<Long> sizes, long budgetBytes, int nodes) {
    return divideInSteps(sizes, budgetBytes, nodes, DISK_STEPS);
  }

  private static List<Share> divideInSteps(
      List<Long> sizes, long budgetBytes, int nodes, int steps) {
    if (sizes.stream().mapToLong(Long::longValue).sum() <= budgetBytes) {
      return Collections.nCopies(sizes.size(), ALL);
    }
    double room = budgetBytes * (1 - ON_DEMAND_PART);
    double small = room * SMALL_PART;
    List<Share> shares = new ArrayList<>();
    for (long size : sizes) {
      Share share =
          size <= Math.min(small, room) ? ALL : new Share(1, Math.min(1, room * nodes / size));
      // Coarse steps keep the choice of blocks steady while sizes drift.
      share = new Share(share.copies, Math.floor(share.fraction * steps) / steps);
      room = Math.max(0, room - share.bytesOf(size, nodes));
      shares.add(share.fraction == 0 ? NONE : share);
    }
    for (Share larger : List.of(new Share(2, 1), ALL)) {
      for (int i = 0; i < sizes.size(); i++) {
        double extra =
            larger.bytesOf(sizes.get(i), nodes) - shares.get(i).bytesOf(sizes.get(i), nodes);
        if (larger.copies > shares.get(i).copies && extra <= room) {
          room -= extra;
          shares.set(i, larger);
        }
      }
    }
    return shares;
  }

  public double bytesOf(long indexBytes, int nodes) {
    return indexBytes * fraction * Math.min(copies, nodes) / nodes;
  }

  /** Whether a block is among those that fit, on whichever nodes it belongs. */
  public boolean hasRoomFor(long blockHash) {
    return (blockHash & 0xFFFF) < fraction * 0x10000;
  }
}
