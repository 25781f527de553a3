package tidemark.disk.blocks;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.rows.Entries;

/**
 * A block or a shelf, which may or may not be in memory. Its contents never change. It has the keys
 * from its own low one up to the next node's, and the first of a list has any lower ones too.
 */
final class Node<T> {
  final byte[] low;
  final long prefix;

  /** How many a block has. */
  final int rows;

  /** Null for a shelf that has not been written yet, and so cannot leave memory. */
  volatile @Nullable Extent extent;

  volatile @Nullable T contents;

  /** Turns of the eviction clock that reads have earned it. Threads may lose each other's. */
  byte turns;

  // The rest belongs to the NodeCache, under its lock.

  /** Zero if it is not there. */
  int weight;

  boolean isOnTrial;
  int failedAtKib;
  Node<?> older = this;
  Node<?> newer = this;

  Node(byte[] low, @Nullable Extent extent, int rows) {
    this.rows = rows;
    this.low = low;
    this.prefix = Entries.prefixOf(low);
    this.extent = extent;
  }

  /** The position of the node that has a key, or if {@code below} the keys just below it. */
  static int find(List<? extends Node<?>> nodes, byte[] key, boolean below) {
    long prefix = Entries.prefixOf(key);
    int most = below ? -1 : 0;
    int low = 1;
    int high = nodes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      Node<?> node = nodes.get(middle);
      if (node.prefix < prefix
          || (node.prefix == prefix && Arrays.compareUnsigned(node.low, key) <= most)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
