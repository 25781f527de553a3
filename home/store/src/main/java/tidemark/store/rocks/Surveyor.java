package tidemark.store.rocks;

import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import tidemark.core.SqlException;
import tidemark.store.rows.Cursor;

/**
 * Looks for {@link Gaps} on a thread of its own, where scans or deletes suggest that there are
 * some.
 */
final class Surveyor implements AutoCloseable {
  private static final int MAX_WAITING = 16;

  private final RocksStorage storage;
  private final Gaps gaps;
  private final ExecutorService thread =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_WAITING),
          Thread.ofPlatform().name("db-surveyor").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  Surveyor(RocksStorage storage, Gaps gaps) {
    this.storage = storage;
    this.gaps = gaps;
  }

  /** Asks for the deleted keys at the start of a walk over this range to be noted. */
  void request(byte[] low, byte[] high, boolean descending) {
    if (Arrays.compareUnsigned(low, high) < 0) {
      thread.execute(() -> survey(low, high, descending));
    }
  }

  private void survey(byte[] low, byte[] high, boolean descending) {
    gaps.claim(low, high);
    byte[] emptyFrom = low;
    byte[] emptyTo = low;
    long sequence = 0;
    try {
      RocksStorage.RocksSnapshot snapshot = storage.snapshotAfterOpenEdits();
      try (Cursor rows = snapshot.scanForSurvey(low, high, descending)) {
        sequence = snapshot.sequence();
        boolean found = rows.next();
        emptyFrom = found && descending ? RocksCursor.after(rows.key()) : low;
        emptyTo = found && !descending ? rows.key() : high;
      } finally {
        snapshot.release();
      }
    } catch (SqlException _) {
      // The storage is closing.
    } finally {
      gaps.confirm(emptyFrom, emptyTo, sequence, System.nanoTime());
    }
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
