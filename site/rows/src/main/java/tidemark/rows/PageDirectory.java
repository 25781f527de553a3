package tidemark.rows;

import org.jspecify.annotations.Nullable;

/** One index's pages, which never overlap, in key order: two levels of runs, and a linked list. */
final class PageDirectory {
  private static final int MAX_LEAF = 128;

  /** Each leaf under a key that none of its pages is below. Only the first may be empty. */
  private final SortedRun<SortedRun<Page>> leaves = new SortedRun<>();

  final PageHints hints = new PageHints();

  final Coverage coverage = new Coverage();

  private @Nullable Page first;

  PageDirectory() {
    leaves.insert(0, new byte[0], new SortedRun<>());
  }

  SortedRun<Page> leafOf(byte[] key) {
    return leaves.value(leaves.floor(key));
  }

  /** The page that holds a key, or null. */
  @Nullable Page holder(byte[] key) {
    int slot = hints.slotOf(key);
    Page page = hints.at(slot);
    page = page == null ? null : page.towards(key);
    if (page != null && page.holds(key)) {
      hints.onRight();
      return page;
    }
    page = floor(key);
    page = page != null && page.endsAfter(key) ? page : null;
    hints.onWrong(slot, page);
    return page;
  }

  /** The last page that starts at or below a key. */
  @Nullable Page floor(byte[] key) {
    SortedRun<Page> leaf = leafOf(key);
    int position = leaf.floor(key);
    return position >= 0 ? leaf.value(position) : leaf.size() == 0 ? null : leaf.value(0).previous;
  }

  /** The page that holds a key, or else the first one after it. */
  @Nullable Page ceiling(byte[] key) {
    Page page = floor(key);
    return page == null ? first : page.endsAfter(key) ? page : page.next;
  }

  void insert(Page page) {
    coverage.add(page.low, page.high);
    hints.add(page);
    Page before = floor(page.low);
    link(page, before == null ? first : before.next);
    link(before, page);
    int leafPosition = leaves.floor(page.low);
    SortedRun<Page> leaf = leaves.value(leafPosition);
    leaf.insert(leaf.floor(page.low) + 1, page.low, page);
    if (leaf.size() == MAX_LEAF) {
      SortedRun<Page> upper = leaf.splitOff();
      leaves.insert(leafPosition + 1, upper.key(0), upper);
    }
  }

  /** The page keeps its own links, so that a walk can go on from it. */
  void remove(Page page) {
    hints.remove(page);
    link(page.previous, page.next);
    coverage.clearBetween(
        page.previous == null ? null : page.previous.high,
        page.next == null ? null : page.next.low);
    int leafPosition = leaves.floor(page.low);
    SortedRun<Page> leaf = leaves.value(leafPosition);
    leaf.remove(leaf.floor(page.low));
    if (leaf.size() == 0 && leafPosition > 0) {
      leaves.remove(leafPosition);
    }
  }

  private void link(@Nullable Page before, @Nullable Page after) {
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
