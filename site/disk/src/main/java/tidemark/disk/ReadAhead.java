package tidemark.disk;

import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.disk.blocks.Tree.Reach;
import tidemark.origin.Slice;
import tidemark.rows.StoredRows;

/**
 * Lets one query have several reads at the disk at once. A join over a hundred ranges would
 * otherwise wait for the device a hundred times in a row. Helpers only bring blocks into memory, so
 * the query never waits for one to be free.
 */
public final class ReadAhead implements StoredRows, AutoCloseable {
  /** Waking a helper costs about as much as a read from the page cache. */
  private static final int READS_PER_HELPER = 3;

  private final DiskReader reader;
  private final Executor helpers;
  private final Deque<KeyRange> unread = new ConcurrentLinkedDeque<>();

  ReadAhead(DiskReader reader, Executor helpers) {
    this.reader = reader;
    this.helpers = helpers;
  }

  @Override
  public boolean mayBlock() {
    return true;
  }

  @Override
  public void expect(List<KeyRange> ranges) {
    List<KeyRange> missing = ranges.stream().filter(range -> !isInMemory(range)).toList();
    unread.addAll(missing);
    // The query itself takes the first.
    for (int i = Math.ceilDiv(missing.size() - 1, READS_PER_HELPER); i > 0; i--) {
      helpers.execute(this::help);
    }
  }

  private boolean isInMemory(KeyRange range) {
    return DiskReader.read(reader.view(), range, false, 1, Reach.MEMORY) != null;
  }

  /** Works from the end that the query will come to last. */
  private void help() {
    for (KeyRange range; (range = unread.pollLast()) != null; ) {
      reader.read(range, false, 1);
    }
  }

  @Override
  public @Nullable Slice read(KeyRange range, boolean descending, int maxBytes) {
    return reader.read(range, descending, maxBytes);
  }

  @Override
  public void close() {
    unread.clear();
  }
}
