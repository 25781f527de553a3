package tidemark.cache.rows;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Draws what some look-ups will read into the processor's cache. It changes nothing.
 *
 * <p>One look-up is a chain of about ten reads from memory, each waiting for the one before. Java
 * has no prefetch instruction, so this takes each step for all the keys in one short loop, where
 * the processor overlaps the waits.
 */
final class Prefetcher {
  static final int BATCH = 32;

  private final byte[][] keys = new byte[BATCH][];
  private final SortedRun<?>[] runs = new SortedRun<?>[BATCH];
  private final long[] prefixes = new long[BATCH];
  private final int[] positions = new int[BATCH];
  private final int[] lengths = new int[BATCH];
  private final @Nullable Page[] pages = new Page[BATCH];
  private int count;

  /** The sum of what was read, so that the compiler cannot leave the reads out. */
  int checksum;

  /** Takes up to {@link #BATCH} keys between calls of {@link #fetch}. */
  void add(PageDirectory directory, byte[] key) {
    runs[count] = directory.leaves();
    keys[count++] = key;
  }

  void fetch() {
    if (count > 1) {
      search();
      for (int i = 0; i < count; i++) {
        runs[i] = (SortedRun<?>) runs[i].value(positions[i]);
      }
      search();
      for (int i = 0; i < count; i++) {
        pages[i] = runs[i].size() == 0 ? null : (Page) runs[i].value(positions[i]);
      }
      readPages();
    }
    // These would keep dropped pages alive.
    Arrays.fill(runs, 0, count, null);
    Arrays.fill(pages, 0, count, null);
    count = 0;
  }

  /** Binary searches in step: each key's last position at or below it in its run, or else 0. */
  private void search() {
    int longest = 0;
    for (int i = 0; i < count; i++) {
      positions[i] = 0;
      lengths[i] = runs[i].size();
      longest = Math.max(longest, lengths[i]);
      prefixes[i] = runs[i].prefixOf(keys[i]);
    }
    for (; longest > 1; longest -= longest >>> 1) {
      for (int i = 0; i < count; i++) {
        int half = lengths[i] >>> 1;
        lengths[i] -= half;
        positions[i] += half & runs[i].maskIfAtOrBelow(positions[i] + half, prefixes[i], keys[i]);
      }
    }
  }

  private void readPages() {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      Page page = pages[i];
      sum += page == null ? 0 : page.high.length + page.data.length;
    }
    for (int i = 0; i < count; i++) {
      Page page = pages[i];
      sum += page == null ? 0 : page.touchMarks();
    }
    for (int i = 0; i < count; i++) {
      Page page = pages[i];
      positions[i] = page != null && page.endsAfter(keys[i]) ? page.markBelow(keys[i]) : -1;
    }
    for (int i = 0; i < count; i++) {
      Page page = pages[i];
      sum += page == null || positions[i] < 0 ? 0 : page.touchFrom(positions[i]);
    }
    checksum += sum;
  }
}
