package tidemark.disk;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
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

  private final DiskReader reader;
  private final Executor helpers;
  private final Pace pace;
  private final Map<KeyRange, FutureTask<@Nullable Slice>> expected = new HashMap<>();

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
    for (KeyRange range : ranges) {
      FutureTask<@Nullable Slice> task =
          new FutureTask<>(
              () -> {
                try (DiskReader own = reader.another()) {
                  return pace.time(own, range, false, maxBytes);
                }
              });
      if (expected.putIfAbsent(range, task) == null) {
        helpers.execute(task);
      }
    }
  }

  @Override
  public @Nullable Slice read(KeyRange range, boolean descending, int maxBytes) {
    FutureTask<@Nullable Slice> task =
        descending || expected.isEmpty() ? null : expected.remove(range);
    if (task == null) {
      return pace.time(reader, range, descending, maxBytes);
    }
    // This does nothing if a helper has begun, so a query never waits for a helper to be free.
    task.run();
    try {
      return task.get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    expected.values().forEach(task -> task.cancel(false));
    reader.close();
  }
}
