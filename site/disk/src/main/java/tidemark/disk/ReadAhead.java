package tidemark.disk;

import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.origin.Slice;
import tidemark.rows.StoredRows;

/**
 * Lets one query have several reads at the disk at once. A join over a hundred ranges would
 * otherwise wait for the device a hundred times in a row.
 */
public final class ReadAhead implements StoredRows, AutoCloseable {
  /** How long a node's reads have lately taken. Threads may lose each other's counts. */
  static final class Pace {
    /** Quicker reads come from the page cache, and cost less than waking a thread for them. */
    private static final long SLOW_NANOS = 80_000;

    /** One long pause is no sign of a slow disk. */
    private static final long MAX_COUNTED_NANOS = 1_000_000;

    private static final int MEMORY = 256;

    private final LongSupplier clock;
    private long meanNanos;

    Pace(LongSupplier clock) {
      this.clock = clock;
    }

    @Nullable Slice time(StoredRows stored, KeyRange range, boolean descending, int maxBytes) {
      long startNanos = clock.getAsLong();
      Slice slice = stored.read(range, descending, maxBytes);
      meanNanos +=
          (Math.min(clock.getAsLong() - startNanos, MAX_COUNTED_NANOS) - meanNanos) / MEMORY;
      return slice;
    }

    boolean isSlow() {
      return meanNanos > SLOW_NANOS;
    }
  }

  private final class Expected {
    final KeyRange range;
    final int maxBytes;
    final CompletableFuture<@Nullable Slice> result = new CompletableFuture<>();

    Expected(KeyRange range, int maxBytes) {
      this.range = range;
      this.maxBytes = maxBytes;
    }

    void run(DiskReader with) {
      result.complete(pace.time(with, range, false, maxBytes));
    }
  }

  /** Waking a helper and opening its cursor cost about as much as a read from the page cache. */
  private static final int READS_PER_HELPER = 2;

  private final DiskReader reader;
  private final Executor helpers;
  private final Pace pace;
  private final Map<KeyRange, Expected> expected = new HashMap<>();

  /** Whoever takes one from here runs it. */
  private final Deque<Expected> unread = new ConcurrentLinkedDeque<>();

  ReadAhead(DiskReader reader, Executor helpers, Pace pace) {
    this.reader = reader;
    this.helpers = helpers;
    this.pace = pace;
  }

  @Override
  public boolean readsAhead() {
    return pace.isSlow();
  }

  @Override
  public void expect(List<KeyRange> ranges, int maxBytes) {
    int added = 0;
    for (KeyRange range : ranges) {
      Expected read = new Expected(range, maxBytes);
      if (expected.putIfAbsent(range, read) == null) {
        unread.add(read);
        added++;
      }
    }
    // The query itself takes the first.
    for (int i = Math.ceilDiv(added - 1, READS_PER_HELPER); i > 0; i--) {
      helpers.execute(this::help);
    }
  }

  /** Works from the end that the query will come to last. */
  private void help() {
    if (unread.isEmpty()) {
      return;
    }
    try (DiskReader own = reader.another()) {
      for (Expected read; (read = unread.pollLast()) != null; ) {
        read.run(own);
      }
    }
  }

  @Override
  public @Nullable Slice read(KeyRange range, boolean descending, int maxBytes) {
    Expected read = descending || expected.isEmpty() ? null : expected.remove(range);
    if (read == null) {
      return pace.time(reader, range, descending, maxBytes);
    }
    // A query never waits for a helper to be free.
    if (unread.remove(read)) {
      read.run(reader);
    }
    return read.result.join();
  }

  @Override
  public void close() {
    unread.clear();
    reader.close();
  }
}
