package tidemark.cache.rows;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pages of several keys together, and draws their rows into the processor's cache.
 *
 * <p>One look-up is a chain of about ten reads from memory, each waiting for the one before. Java
 * has no prefetch instruction, so this takes each step for all the keys in one short loop, where
 * the processor overlaps the waits.
 */
final class Prefetcher {
  static final int BATCH = 32;

  private final HeldIndex[] indexes;
  private final byte[][] keys;
  private final int[] positions;
  private final @Nullable Page[] pages;
  private int count;
  private int taken;

  Prefetcher(int capacity) {
    indexes = new HeldIndex[capacity];
    keys = new byte[capacity][];
    positions = new int[capacity];
    pages = new Page[capacity];
  }

  void add(HeldIndex index, byte[] key) {
    indexes[count] = index;
    keys[count++] = key;
  }

  /** Returns a sum of what it read. Keep it, or the compiler may leave the reads out. */
  int fetch() {
    SortedRun<?>[] leaves = new SortedRun<?>[count];
    for (int i = 0; i < count; i++) {
      leaves[i] = indexes[i].directory().leafOf(keys[i]);
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += leaves[i].touch();
    }
    for (int i = 0; i < count; i++) {
      positions[i] = leaves[i].floor(keys[i]);
    }
    for (int i = 0; i < count; i++) {
      pages[i] = positions[i] < 0 ? null : (Page) leaves[i].value(positions[i]);
    }
    return sum + readPages();
  }

  private int readPages() {
    for (int i = 0; i < count; i++) {
      Page page = pages[i];
      pages[i] = page != null && page.endsAfter(keys[i]) ? page : null;
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      Page page = pages[i];
      sum += page == null ? 0 : page.touchMarks();
    }
    for (int i = 0; i < count; i++) {
      Page page = pages[i];
      positions[i] = page == null ? 0 : page.markBelow(keys[i]);
    }
    for (int i = 0; i < count; i++) {
      Page page = pages[i];
      sum += page == null ? 0 : page.touchFrom(positions[i]);
    }
    return sum;
  }

  /**
   * The page that held the next key when it was fetched, if this is that key. Null tells nothing.
   */
  @Nullable Page take(HeldIndex index, byte[] key) {
    return taken < count && indexes[taken].equals(index) && Arrays.equals(keys[taken], key)
        ? pages[taken++]
        : null;
  }
}
