package tidemark.rows;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.log.IndexBulk;
import tidemark.log.KeyChange;
import tidemark.log.RecentChanges;

/**
 * Makes every change to a directory's pages, on the thread that follows the log. A row change is
 * applied as it arrives, and a bulk change just before the page is next changed or passed on.
 */
final class PageWriter {
  /** Repeating a bulk statement on a page costs about as much as visiting this many. */
  private static final int REWRITE_WORK = 20;

  final PageDirectory pages = new PageDirectory();
  private final int indexId;
  private final RecentChanges log;
  private final HeldRows owner;
  private long bytes;

  PageWriter(int indexId, RecentChanges log, HeldRows owner) {
    this.indexId = indexId;
    this.log = log;
    this.owner = owner;
  }

  long bytes() {
    return bytes;
  }

  /** The change must be in the recent log already, where readers of older rows will look for it. */
  void apply(KeyChange change, @Nullable Page prefetched) {
    Page page =
        prefetched != null && pages.has(prefetched) ? prefetched : pages.search(change.key());
    page = catchUp(page, change.commitTs());
    if (page != null) {
      put(page, change.key(), owner.patched.rowAfter(change, page), change.commitTs());
    }
  }

  void put(Page page, byte[] key, byte[] row, long ts) {
    if (KeyChange.isUnknown(row) && owner.hasTooManyHoles()) {
      // Nobody would fill this hole. Fetching ahead finds a missing page by itself.
      drop(page);
      return;
    }
    Page successor = page.put(key, row, ts);
    if (successor != null) {
      replace(page, successor);
    }
    if (KeyChange.isUnknown(row)) {
      owner.onHole(indexId, key);
    }
  }

  @Nullable Page catchUp(@Nullable Page page) {
    return catchUp(page, Long.MAX_VALUE);
  }

  /** Applies the bulk changes up to a timestamp. Gives null if the page had to be dropped. */
  private @Nullable Page catchUp(@Nullable Page page, long upToTs) {
    if (page == null || page.bulkTs() >= log.lastBulkTs()) {
      return page;
    }
    List<IndexBulk> missed = MissedBulks.of(page, indexId, log.now(), upToTs);
    Page current = MissedBulks.repeat(missed, page);
    if (missed == null || current == null) {
      drop(page);
      return null;
    }
    owner.addWork(REWRITE_WORK * missed.size());
    current.passBulks(Math.min(upToTs, log.lastBulkTs()));
    if (!current.equals(page)) {
      swap(page, current);
    }
    return current;
  }

  private void replace(Page page, Page successor) {
    List<Page> parts = successor.parts();
    swap(page, parts.getFirst());
    parts.subList(1, parts.size()).forEach(this::add);
  }

  private void swap(Page page, Page successor) {
    pages.replace(page, successor);
    resize(successor.data.length - page.data.length);
  }

  void add(Page page) {
    pages.insert(page);
    resize(page.weight());
  }

  void drop(Page page) {
    pages.remove(page);
    resize(-page.weight());
  }

  /** Stops counting its pages. It must not be used afterwards. */
  void release() {
    resize(-bytes);
  }

  private void resize(long change) {
    if (change != 0) {
      bytes += change;
      owner.resize(change);
    }
  }
}
