package tidemark.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;

/**
 * Remembers, by the hash of a key's first column, a page where such a key was found. That page or
 * its neighbour usually holds the next one too, which spares the several waits for memory of a
 * search.
 *
 * <p>It goes by pages' numbers, so that it keeps no dropped page alive. One thread numbers the
 * pages. All write hints, and may overwrite each other's, since whoever follows a hint checks it.
 */
final class PageHints {
  static final int NO_SLOT = -1;

  private static final int MIN_PAGES = 8;
  private static final int LARGE_PAGES = 512;
  private static final int MAX_CREDIT = 32;

  /** One slot in so many shows whether hints are right, and stays in use when most are wrong. */
  private static final int SAMPLED_SLOTS = 16;

  /** In the middle of its array, so that writing it disturbs nothing that other cores read. */
  private static final int CREDIT = 16;

  private static final VarHandle PAGES = MethodHandles.arrayElementVarHandle(Page[].class);

  private volatile @Nullable Page[] byNumber = new Page[MIN_PAGES];
  private volatile int[] numbers = new int[MIN_PAGES];
  private int count;

  /** Right hints less wrong ones, lately. */
  private final int[] credit = new int[2 * CREDIT];

  private boolean mostlyWrong;

  void add(Page page) {
    if (count == byNumber.length) {
      resize(2 * count);
    }
    place(page, count++);
  }

  /** Whether there are too many pages for them to stay in the processor's cache. */
  boolean isLarge() {
    return byNumber.length > LARGE_PAGES;
  }

  void replace(Page page, Page successor) {
    place(successor, page.number);
  }

  /** The last page takes over the number, and the hints to both are then wrong once. */
  void remove(Page page) {
    place(Objects.requireNonNull(byNumber[--count]), page.number);
    byNumber[count] = null;
    if (count < byNumber.length / 4 && byNumber.length > MIN_PAGES) {
      resize(byNumber.length / 2);
    }
  }

  boolean has(Page page) {
    return page.number < count && page.equals(byNumber[page.number]);
  }

  private void place(Page page, int number) {
    page.number = number;
    PAGES.setRelease(byNumber, number, page);
  }

  /** The key's slot, or {@link #NO_SLOT} if a hint is unlikely to help. */
  int slotOf(byte[] key) {
    int slot =
        (int) Keys.hash(key, 0, Keys.firstColumnLength(key, 0, key.length)) & Integer.MAX_VALUE;
    return !mostlyWrong || slot % SAMPLED_SLOTS == 0 ? slot : NO_SLOT;
  }

  @Nullable Page at(int slot) {
    if (slot == NO_SLOT) {
      return null;
    }
    int[] hints = numbers;
    @Nullable Page[] pages = byNumber;
    return (Page) PAGES.getAcquire(pages, hints[slot & (hints.length - 1)] & (pages.length - 1));
  }

  void onRight(int slot) {
    score(slot, 1);
  }

  /** Takes the page that a search found instead. */
  void onWrong(int slot, @Nullable Page found) {
    if (slot != NO_SLOT) {
      score(slot, -1);
      if (found != null) {
        int[] hints = numbers;
        hints[slot & (hints.length - 1)] = found.number;
      }
    }
  }

  private void score(int slot, int points) {
    if (slot % SAMPLED_SLOTS == 0) {
      int scored = credit[CREDIT] + points;
      if (Math.abs(scored) <= MAX_CREDIT) {
        credit[CREDIT] = scored;
      } else if (mostlyWrong != scored < 0) {
        mostlyWrong = scored < 0;
      }
    }
  }

  private void resize(int pages) {
    byNumber = Arrays.copyOf(byNumber, pages);
    numbers = new int[pages];
  }
}
