package tidemark.store.rocks;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksIterator;
import tidemark.store.rows.Cursor;

/**
 * A RocksDB iterator over a range.
 *
 * <p>It gives RocksDB a bound, so that a walk does not go on through deleted keys beyond its range.
 * The bound has a fixed size and is rewritten in place for each range, which spares a join a new
 * iterator for each of its rows. It may lie a little outside the range; the exact test is made
 * here.
 */
final class RocksCursor implements Cursor {
  private static final int BOUND_BYTES = 48;
  private static final int USUAL_BYTES = 256;

  /** The collector is slow to free direct buffers, so each thread reuses its own. */
  private static final ThreadLocal<ArrayDeque<ByteBuffer>> SPARE_BOUNDS =
      ThreadLocal.withInitial(ArrayDeque::new);

  private final RocksStorage storage;
  private final boolean descending;
  private final ByteBuffer boundBytes;
  private final DirectSlice bound;
  private final ReadOptions options;
  private final RocksIterator iterator;
  private final byte[] buffer = new byte[USUAL_BYTES];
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
      RocksStorage storage) {
    this.storage = storage;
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
    if (descending) {
      return false;
    }
    low = newLow;
    high = newHigh;
    started = false;
    setUpperBound();
    return true;
  }

  @Override
  public boolean next() {
    storage.checkOpen();
    if (!started) {
      started = true;
      if (descending) {
        iterator.seekForPrev(high);
      } else {
        iterator.seek(low);
      }
      return read() && (!descending || !Arrays.equals(key, high) || next());
    }
    if (key == null) {
      return false;
    }
    if (descending) {
      iterator.prev();
    } else {
      iterator.next();
    }
    return read();
  }

  private boolean read() {
    key = null;
    value = null;
    if (!iterator.isValid()) {
      RocksStorage.check(iterator::status);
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
