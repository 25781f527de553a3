package tidemark.disk.blocks;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the contents of the nodes that are read most, within a budget. Finding them takes no lock.
 *
 * <p>Most blocks that miss are read once, and with one clock they would hurry it past the hot ones.
 * So a block is first on trial in a short queue, and joins the clock only if it is read again,
 * there or soon after. This is S3-FIFO (Yang and others, SOSP 2023).
 */
final class NodeCache {
  private static final byte MAX_TURNS = 7;

  /** One use may be by the query that the block was read ahead for. */
  private static final int USES_TO_STAY = 2;

  private static final int TRIAL_PART = 16;

  /** Nodes from the oldest to the newest, in a ring. */
  private static final class Queue {
    final Node<?> ends = new Node<>(new byte[0], null, 0);
    long bytes;

    void add(Node<?> node) {
      node.older = ends.older;
      node.newer = ends;
      ends.older.newer = node;
      ends.older = node;
      bytes += node.weight;
    }

    void remove(Node<?> node) {
      node.older.newer = node.newer;
      node.newer.older = node.older;
      node.older = node;
      node.newer = node;
      bytes -= node.weight;
    }
  }

  private final LongSupplier budgetBytes;
  private final Queue trial = new Queue();
  private final Queue clock = new Queue();

  /** Shelves that have not been written take from the same budget. */
  private long unwrittenBytes;

  /** The weight of all that have failed their trials, which serves as the time. It wraps. */
  private int failedKib;

  NodeCache(LongSupplier budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  static <T> @Nullable T use(Node<T> node) {
    T contents = node.contents;
    if (contents != null && node.turns < MAX_TURNS) {
      node.turns++;
    }
    return contents;
  }

  synchronized long bytes() {
    return trial.bytes + clock.bytes + unwrittenBytes;
  }

  long budgetBytes() {
    return budgetBytes.getAsLong();
  }

  synchronized <T> void add(Node<T> node, T contents, int weight, boolean needsTrial) {
    if (node.weight == 0) {
      long sinceFailure = Integer.toUnsignedLong(failedKib - node.failedAtKib) << 10;
      boolean isBackSoon = node.failedAtKib != 0 && sinceFailure < budgetBytes() / 2;
      node.contents = contents;
      node.weight = weight;
      node.isOnTrial = needsTrial && !isBackSoon;
      queueOf(node).add(node);
      trim();
    }
  }

  synchronized void remove(Node<?> node) {
    if (node.weight != 0) {
      queueOf(node).remove(node);
      node.weight = 0;
      node.turns = 0;
      node.contents = null;
    }
  }

  synchronized void setUnwritten(long newBytes) {
    unwrittenBytes = newBytes;
    trim();
  }

  private Queue queueOf(Node<?> node) {
    return node.isOnTrial ? trial : clock;
  }

  private void trim() {
    long room = Math.max(0, budgetBytes() - unwrittenBytes);
    while (trial.bytes + clock.bytes > room) {
      Queue from = trial.bytes > room / TRIAL_PART ? trial : clock;
      Node<?> oldest = from.ends.newer;
      if (oldest.turns >= (oldest.isOnTrial ? USES_TO_STAY : 1)) {
        from.remove(oldest);
        oldest.turns--;
        oldest.isOnTrial = false;
        clock.add(oldest);
      } else {
        if (oldest.isOnTrial) {
          failedKib += Math.ceilDiv(oldest.weight, 1 << 10);
          oldest.failedAtKib = failedKib;
        }
        remove(oldest);
      }
    }
  }
}
