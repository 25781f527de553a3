package tidemark.rows;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;

/**
 * One index's pages, which never overlap, in key order: a tree, and a linked list.
 *
 * <p>One thread changes it, and any may look pages up. A page that has been replaced or removed
 * keeps its links, so every page that a reader comes to was current at some moment since that
 * reader began. A reader may also miss a page that is just being moved, which costs only time.
 */
final class PageDirectory {
  private static final KeyRange EVERY_KEY = KeyRange.all(0);

  final PageTree tree = new PageTree();
  final PageHints hints = new PageHints();

  /** For the changing thread alone. */
  final Coverage coverage = new Coverage();

  private @Nullable Page first;

  /** The stretches of keys that no page holds. */
  private int gaps = 1;

  /** For the changing thread: whether every key is on some page. */
  boolean isWhole() {
    return gaps == 0;
  }

  /** The page that holds a key, or null. */
  @Nullable Page holder(byte[] key) {
    int slot = hints.slotOf(key);
    Page page = hints.at(slot);
    page = page == null ? null : page.towards(key);
    if (page != null && page.holds(key)) {
      hints.onRight(slot);
      return page;
    }
    page = search(key);
    hints.onWrong(slot, page);
    return page;
  }

  /** The same without hints. */
  @Nullable Page search(byte[] key) {
    Page page = tree.floor(key);
    return page != null && page.holds(key) ? page : null;
  }

  /** The page that holds the keys just below one, or null. */
  @Nullable Page below(byte[] key) {
    Page page = tree.floor(key);
    if (page != null && Arrays.equals(page.low, key)) {
      page = page.previous;
    }
    return page != null
            && Arrays.compareUnsigned(page.low, key) < 0
            && Arrays.compareUnsigned(page.high, key) >= 0
        ? page
        : null;
  }

  /** The page that starts where this one ends, or null. */
  static @Nullable Page after(Page page) {
    Page next = page.next;
    return next != null && Arrays.equals(next.low, page.high) ? next : null;
  }

  /** For the changing thread: the page that holds a key, or else the first one after it. */
  @Nullable Page ceiling(byte[] key) {
    Page page = tree.floor(key);
    return page == null ? first : page.endsAfter(key) ? page : page.next;
  }

  /** Whether a page has been neither replaced nor removed. */
  boolean has(Page page) {
    return hints.has(page);
  }

  void insert(Page page) {
    Page before = tree.floor(page.low);
    coverage.add(page.low, page.high);
    link(before, page, before == null ? first : before.next);
    gaps += gapsAddedBy(page);
    hints.add(page);
    tree.insert(page);
  }

  /** The successor starts at the same key, and ends no later. */
  void replace(Page page, Page successor) {
    link(page.previous, successor, page.next);
    if (!Arrays.equals(page.high, successor.high)) {
      gaps += gapsAddedBy(successor) - gapsAddedBy(page);
    }
    hints.replace(page, successor);
    tree.replace(successor);
  }

  void remove(Page page) {
    Page before = page.previous;
    Page after = page.next;
    gaps -= gapsAddedBy(page);
    hints.remove(page);
    join(before, after);
    coverage.clearBetween(before == null ? null : before.high, after == null ? null : after.low);
    tree.remove(page);
  }

  private static int gapsAddedBy(Page linked) {
    return gapsBetween(linked.previous, linked)
        + gapsBetween(linked, linked.next)
        - gapsBetween(linked.previous, linked.next);
  }

  private static int gapsBetween(@Nullable Page before, @Nullable Page after) {
    byte[] from = before == null ? EVERY_KEY.low() : before.high;
    return Arrays.equals(from, after == null ? EVERY_KEY.high() : after.low) ? 0 : 1;
  }

  private void link(@Nullable Page before, Page page, @Nullable Page after) {
    page.previous = before;
    join(page, after);
    join(before, page);
  }

  private void join(@Nullable Page before, @Nullable Page after) {
    if (before == null) {
      first = after;
    } else {
      before.next = after;
    }
    if (after != null) {
      after.previous = before;
    }
  }
}
