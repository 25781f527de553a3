package tidemark.rows;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;

/**
 * Remembers, by the hash of a key's first column, a page where such a key was found. That page or
 * its neighbour usually holds the next one too, which spares the several waits for memory of a
 * search.
 *
 * <p>It goes by pages' numbers, so that it keeps no dropped page alive.
 */
final class PageHints {
  static final int NO_SLOT = -1;

  private static final int MIN_PAGES = 8;
  private static final int MAX_CREDIT = 256;

  /** Where most hints are wrong, one slot in so many stays in use to show if that changes. */
  private static final int SAMPLED_SLOTS = 16;

  private @Nullable Page[] byNumber = new Page[MIN_PAGES];
  private int[] numbers = new int[MIN_PAGES];
  private int count;

  /** Right hints less wrong ones, lately. */
  private int credit;

  void add(Page page) {
    if (count == byNumber.length) {
      resize(2 * count);
    }
    page.number = count;
    byNumber[count++] = page;
  }

  /** The last page takes over the number, and the hints to both are then wrong once. */
  void remove(Page page) {
    Page last = Objects.requireNonNull(byNumber[--count]);
    last.number = page.number;
    byNumber[last.number] = last;
    byNumber[count] = null;
    if (count < byNumber.length / 4 && byNumber.length > MIN_PAGES) {
      resize(byNumber.length / 2);
    }
  }

  /** The key's slot, or {@link #NO_SLOT} if a hint is unlikely to help. */
  int slotOf(byte[] key) {
    long hash = Keys.hash(key, 0, Keys.firstColumnLength(key, 0, key.length));
    int slot = (int) hash & (numbers.length - 1);
    return credit >= 0 || slot % SAMPLED_SLOTS == 0 ? slot : NO_SLOT;
  }

  @Nullable Page at(int slot) {
    return slot == NO_SLOT ? null : byNumber[numbers[slot]];
  }

  void onRight() {
    credit = Math.min(credit + 1, MAX_CREDIT);
  }

  /** Takes the page that a search found instead. */
  void onWrong(int slot, @Nullable Page found) {
    if (slot != NO_SLOT) {
      credit = Math.max(credit - 1, -MAX_CREDIT);
      if (found != null) {
        numbers[slot] = found.number;
      }
    }
  }

  private void resize(int pages) {
    byNumber = Arrays.copyOf(byNumber, pages);
    numbers = new int[pages];
  }
}
