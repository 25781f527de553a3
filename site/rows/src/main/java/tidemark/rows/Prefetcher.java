package tidemark.rows;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tidemark.core.Prefetch;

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

  void fetch() {
    Prefetch.keep(followHints() + searchForRest() + readPages());
  }

  /** Leaves each key's slot among the hints in {@link #positions}. */
  private int followHints() {
    for (int i = 0; i < count; i++) {
      positions[i] = hints(i).slotOf(keys[i]);
    }
    for (int i = 0; i < count; i++) {
      pages[i] = hints(i).at(positions[i]);
    }
    int sum = touchPages();
    for (int i = 0; i < count; i++) {
      Page page = pages[i];
      pages[i] = page == null ? null : page.towards(keys[i]);
    }
    sum += touchPages();
    for (int i = 0; i < count; i++) {
      Page page = pages[i];
      if (page != null && page.holds(keys[i])) {
        hints(i).onRight(positions[i]);
      } else {
        pages[i] = null;
      }
    }
    return sum;
  }

  private int searchForRest() {
    int[] rest = new int[count];
    int restCount = 0;
    for (int i = 0; i < count; i++) {
      if (pages[i] == null) {
        rest[restCount++] = i;
      }
    }
    SortedRun<?>[] leaves = new SortedRun<?>[restCount];
    for (int j = 0; j < restCount; j++) {
      leaves[j] = indexes[rest[j]].directory().tree.leafOf(keys[rest[j]]);
    }
    int sum = 0;
    for (int j = 0; j < restCount; j++) {
      sum += leaves[j].touch();
    }
    int[] floors = new int[restCount];
    for (int j = 0; j < restCount; j++) {
      floors[j] = leaves[j].floor(keys[rest[j]]);
    }
    for (int j = 0; j < restCount; j++) {
      pages[rest[j]] = floors[j] < 0 ? null : (Page) leaves[j].value(floors[j]);
    }
    for (int j = 0; j < restCount; j++) {
      int i = rest[j];
      Page page = pages[i];
      pages[i] = page != null && page.endsAfter(keys[i]) ? page : null;
      hints(i).onWrong(positions[i], pages[i]);
    }
    return sum;
  }

  private PageHints hints(int i) {
    return indexes[i].directory().hints;
  }

  private int touchPages() {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      Page page = pages[i];
      sum += page == null ? 0 : page.touch();
    }
    return sum;
  }

  private int readPages() {
    Entries entries = new Entries();
    int sum = 0;
    for (int i = 0; i < count; i++) {
      Page page = pages[i];
      sum += page == null ? 0 : page.touchMarks();
    }
    for (int i = 0; i < count; i++) {
      Page page = pages[i];
      positions[i] = page == null ? 0 : page.markBelow(keys[i], entries);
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
