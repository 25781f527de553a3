package tidemark.log;

import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Notes of the changes in a list of groups, for all the results that read just those groups: one
 * city's searches, say, for whatever dates. The log's chains are walked once for them all, and each
 * then reads a short array instead.
 *
 * <p>A thread must {@link #tryLock} it first. One that cannot does without.
 */
final class Watch {
  /** The mark of a change whose key is not known. */
  static final int ANY_MARK = -1;

  private static final int MAX_NOTES_PER_GROUP = 16;
  private static final int OVERHEAD_BYTES = 160;

  /** As in {@link ReadRanges}. */
  final int[] entries;

  /** Every change after this, and up to {@link #throughTs}, has a note. */
  long sinceTs;

  long throughTs;

  /** Whether it has made way for others, and is no longer kept up. */
  volatile boolean retired;

  /** What {@link Suspects} has counted it as, under its own lock. */
  long countedBytes;

  private final AtomicBoolean locked = new AtomicBoolean();

  /**
   * Pairs, oldest first: a timestamp that the change is not after, and then its range's position
   * with its key's mark.
   */
  private long[] notes = new long[32];

  private int size;

  Watch(int[] entries, long ts) {
    this.entries = entries;
    this.sinceTs = ts;
    this.throughTs = ts;
  }

  void note(long ts, int position, int mark) {
    if (size == notes.length && size < MAX_NOTES_PER_GROUP * entries.length) {
      notes = Arrays.copyOf(notes, 2 * size);
    } else if (size == notes.length) {
      size /= 2;
      sinceTs = notes[size - 2];
      System.arraycopy(notes, size, notes, 0, size);
    }
    notes[size++] = ts;
    notes[size++] = (long) position << Integer.SIZE | Integer.toUnsignedLong(mark);
  }

  /** The positions of a result's ranges that a change after the timestamp may be in. */
  int[] suspects(ReadRanges ranges, long afterTs) {
    BitSet found = new BitSet(entries.length);
    for (int i = size - 2; i >= 0 && notes[i] > afterTs; i -= 2) {
      int position = (int) (notes[i + 1] >>> Integer.SIZE);
      int mark = (int) notes[i + 1];
      if (mark == ANY_MARK || ranges.mayHold(position, mark)) {
        found.set(position);
      }
    }
    int[] positions = new int[found.cardinality()];
    for (int i = 0, next = -1; i < positions.length; i++) {
      next = found.nextSetBit(next + 1);
      positions[i] = next;
    }
    return positions;
  }

  boolean tryLock() {
    return !locked.get() && locked.compareAndSet(false, true);
  }

  void unlock() {
    if (retired) {
      notes = new long[0];
    }
    locked.set(false);
  }

  void retire() {
    retired = true;
    if (tryLock()) {
      unlock();
    }
  }

  long weight() {
    return OVERHEAD_BYTES
        + (long) Integer.BYTES * entries.length
        + (long) Long.BYTES * notes.length;
  }
}
