package tidemark.store.rocks;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import tidemark.store.rows.Cursor;

/**
 * A RocksDB iterator over a range.
 *
 * <p>It gives RocksDB a bound, so that a walk does not go on through deleted keys beyond its range.
 * The bound has a fixed size and is rewritten in place for each range, which spares a join a new
 * iterator for each of its rows. It may lie a little outside the range; the exact test is made
 * here.
 *
 * <p>Over rows, RocksDB is allowed to pass only so many deleted keys in one step. When it gives up,
 * the cursor jumps the {@link Gaps} that are known, or else asks for a survey and walks on with
 * more patience.
 */
final class RocksCursor implements Cursor {
  private static final int BOUND_BYTES = 48;
  private static final int USUAL_BYTES = 256;

  /** The collector is slow to free direct buffers, so each thread reuses its own. */
  private static final ThreadLocal<ArrayDeque<ByteBuffer>> SPARE_BOUNDS =
      ThreadLocal.withInitial(ArrayDeque::new);

  /** The deleted keys that a step may pass, at each try. RocksDB takes 0 for any number. */
  private static final long[] PATIENCE = {128, 8_192, 0};

  /** How a walk gets past deleted rows. */
  interface Shortcuts {
    /** As {@link Gaps#skipUp}, or {@link Gaps#skipDown}. */
    byte[] skip(byte[] from, boolean descending);

    /** As {@link Gaps#ahead}. */
    byte @Nullable [] gapAhead(byte[] from, boolean descending);

    /** A walk that knows of no gap, and stops at its range's end. */
    Cursor plainScan(byte[] low, byte[] high, boolean descending);

    void survey(byte[] low, byte[] high, boolean descending);
  }

  private final RocksStorage storage;
  private final Function<ReadOptions, RocksIterator> open;
  private final @Nullable Shortcuts shortcuts;
  private final boolean descending;
  private final ByteBuffer boundBytes;
  private final DirectSlice bound;
  private final ReadOptions options;

  private final byte[] buffer = new byte[USUAL_BYTES];
  private RocksIterator iterator;
  private int patience;
  private Runnable beforeSlowStep = () -> {};
  private byte[] low;
  private byte[] high;
  private boolean started;
  private byte @Nullable [] key;
  private byte @Nullable [] value;

  /** The storage has counted it in, and is told when it closes. */
  RocksCursor(
      ReadOptions at,
      Function<ReadOptions, RocksIterator> open,
      byte[] low,
      byte[] high,
      boolean descending,
      RocksStorage storage,
      @Nullable Shortcuts shortcuts) {
    this.storage = storage;
    this.open = open;
    this.shortcuts = shortcuts;
    this.descending = descending;
    this.low = low;
    this.high = high;
    ByteBuffer spare = SPARE_BOUNDS.get().poll();
    boundBytes = spare == null ? ByteBuffer.allocateDirect(BOUND_BYTES) : spare;
    options = new ReadOptions(at);
    if (descending) {
      int length = Math.min(low.length, BOUND_BYTES);
      bound = new DirectSlice(boundBytes.put(0, low, 0, length), length);
      options.setIterateLowerBound(bound);
    } else {
      bound = new DirectSlice(boundBytes, BOUND_BYTES);
      setUpperBound();
      options.setIterateUpperBound(bound);
    }
    if (shortcuts != null) {
      options.setMaxSkippableInternalKeys(PATIENCE[0]);
    }
    iterator = open.apply(options);
  }

  private void setUpperBound() {
    byte[] padded = Arrays.copyOf(high, BOUND_BYTES);
    if (high.length > BOUND_BYTES) {
      // Rounds up. No stored key starts with 0xFF, so the carry ends.
      int last = BOUND_BYTES - 1;
      while (++padded[last] == 0) {
        last--;
      }
    }
    boundBytes.put(0, padded);
  }

  @Override
  public boolean restart(byte[] newLow, byte[] newHigh) {
    if (descending || patience > 0) {
      return false;
    }
    low = newLow;
    high = newHigh;
    started = false;
    setUpperBound();
    return true;
  }

  @Override
  public void beforeSlowStep(Runnable task) {
    beforeSlowStep = task;
  }

  /** The first key after this one. */
  static byte[] after(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  @Override
  public boolean next() {
    storage.checkOpen();
    byte[] last = key;
    if (!started) {
      started = true;
      return seek(descending ? high : low) || (gaveUp() && walkOn(descending ? high : low));
    }
    if (last == null) {
      return false;
    }
    if (descending) {
      iterator.prev();
    } else {
      iterator.next();
    }
    return read() || (gaveUp() && walkOn(descending ? last : after(last)));
  }

  /** Goes to the first key from this one on or, when descending, the last below it. */
  private boolean seek(byte[] from) {
    if (!descending) {
      iterator.seek(from);
      return read();
    }
    iterator.seekForPrev(from);
    if (read() && Arrays.equals(key, from)) {
      iterator.prev();
      return read();
    }
    return key != null;
  }

  private boolean walkOn(byte[] stuckAt) {
    Shortcuts known = Objects.requireNonNull(shortcuts);
    byte[] from = stuckAt;
    do {
      byte[] beyond = known.skip(from, descending);
      if (Arrays.equals(beyond, from)) {
        known.survey(descending ? low : from, descending ? from : high, descending);
        beyond = toNextGap(known, from);
      }
      if (Arrays.equals(beyond, from)) {
        bePatient();
      }
      from = beyond;
      if (descending
          ? Arrays.compareUnsigned(from, low) <= 0
          : Arrays.compareUnsigned(from, high) >= 0) {
        return false;
      }
    } while (!seek(from) && gaveUp());
    return key != null;
  }

  /**
   * RocksDB does not say where it gave up. A few new deletions before a gap would thus have every
   * walk go on through all of that, so the stretch up to it is walked by itself.
   *
   * @return the gap's edge, or the same key if a row comes first
   */
  private byte[] toNextGap(Shortcuts known, byte[] from) {
    byte[] edge = known.gapAhead(from, descending);
    byte[] lower = descending ? edge : from;
    byte[] upper = descending ? from : edge;
    if (lower == null
        || upper == null
        || Arrays.compareUnsigned(lower, upper) >= 0
        || Arrays.compareUnsigned(lower, low) < 0
        || Arrays.compareUnsigned(upper, high) > 0) {
      return from;
    }
    try (Cursor stretch = known.plainScan(lower, upper, descending)) {
      stretch.beforeSlowStep(beforeSlowStep);
      return stretch.next() ? from : descending ? lower : upper;
    }
  }

  private void bePatient() {
    if (PATIENCE[++patience] == 0) {
      beforeSlowStep.run();
    }
    iterator.close();
    iterator = open.apply(options.setMaxSkippableInternalKeys(PATIENCE[patience]));
  }

  /** Whether the last step found no key only because RocksDB ran out of patience. */
  private boolean gaveUp() {
    try {
      iterator.status();
      return false;
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
        return true;
      }
      throw storage.readFailure(e);
    }
  }

  private boolean read() {
    key = null;
    value = null;
    if (!iterator.isValid()) {
      return false;
    }
    // An array made here is far cheaper than one made through JNI.
    int length = iterator.key(buffer);
    byte[] found = length <= buffer.length ? Arrays.copyOf(buffer, length) : iterator.key();
    if (descending
        ? Arrays.compareUnsigned(found, low) >= 0
        : Arrays.compareUnsigned(found, high) < 0) {
      key = found;
    }
    return key != null;
  }

  @Override
  public byte[] key() {
    return Objects.requireNonNull(key);
  }

  @Override
  public byte[] value() {
    if (value == null) {
      int length = iterator.value(buffer);
      value = length <= buffer.length ? Arrays.copyOf(buffer, length) : iterator.value();
    }
    return value;
  }

  @Override
  public void close() {
    iterator.close();
    options.close();
    bound.close();
    SPARE_BOUNDS.get().push(boundBytes);
    storage.leave();
  }
}
