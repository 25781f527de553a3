package tidemark.store.intake;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;

/**
 * The heap that one seal may take, counted in {@link Footprint}s. Its tables come one at a time,
 * and any thread may count the rows of the current one.
 */
final class SealRoom {
  /** A seal is heavy from this part of its room on. */
  private static final int HEAVY_DIVISOR = 4;

  private final long maxBytes;
  private final IntConsumer onHeavy;
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicBoolean isAnnounced = new AtomicBoolean();
  private volatile boolean isFull;
  private int table;
  private long bytesBeforeTable;
  private int largestTable;
  private long largestBytes = -1;

  /** The listener hears of the primary index of the table that takes most of a heavy seal. */
  SealRoom(long maxBytes, IntConsumer onHeavy) {
    this.maxBytes = maxBytes;
    this.onHeavy = onHeavy;
  }

  void beginTable(int primaryIndexId) {
    if (bytes.get() > 0 && isLargest()) {
      largestTable = table;
      largestBytes = bytes.get() - bytesBeforeTable;
    }
    table = primaryIndexId;
    bytesBeforeTable = bytes.get();
    isAnnounced.set(false);
  }

  /** False if there is no room for it, nor for anything after it. */
  boolean take(long footprint) {
    long taken = bytes.addAndGet(footprint);
    if (taken > maxBytes / HEAVY_DIVISOR
        && !isAnnounced.get()
        && isLargest()
        && !isAnnounced.getAndSet(true)) {
      onHeavy.accept(table);
    }
    if (taken > maxBytes || (taken > Footprint.PIECE_BYTES && HeapReserve.isSpent())) {
      isFull = true;
    }
    return !isFull;
  }

  /** Throws {@link UnstorableRows}, for the table that has taken most, if anything was refused. */
  void requireFit() {
    if (isFull) {
      throw new UnstorableRows(isLargest() ? table : largestTable);
    }
  }

  private boolean isLargest() {
    return bytes.get() - bytesBeforeTable > largestBytes;
  }
}
