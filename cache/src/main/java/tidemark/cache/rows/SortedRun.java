package tidemark.cache.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sorted array of keys with their values. A search mostly reads just the array of eight-byte
 * prefixes, where a tree would miss the processor's cache at every level.
 */
public final class SortedRun<T> {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** A shorter stem is not worth the look at it. */
  private static final int MIN_STEM_BYTES = 4;

  private static final byte[] NO_STEM = new byte[0];

  /** What all keys but the first start with. The prefixes are of the bytes after it. */
  private byte[] stem = NO_STEM;

  private long[] prefixes = new long[4];
  private byte[][] keys = new byte[4][];
  private @Nullable Object[] values = new Object[4];
  private int size;

  /** Eight bytes of a key from an offset, padded with zeros, as a number that sorts as they do. */
  static long prefix(byte[] key, int offset) {
    if (key.length - offset >= Long.BYTES) {
      return (long) LONGS.get(key, offset) ^ Long.MIN_VALUE;
    }
    long prefix = 0;
    for (int i = offset; i < key.length; i++) {
      prefix |= (key[i] & 0xFFL) << (56 - 8 * (i - offset));
    }
    return prefix ^ Long.MIN_VALUE;
  }

  /** A number that is not lower for a higher key. */
  long prefixOf(byte[] key) {
    int length = stem.length;
    int order =
        length == 0
            ? 0
            : Arrays.compareUnsigned(key, 0, Math.min(key.length, length), stem, 0, length);
    return order == 0 ? prefix(key, length) : order < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  /**
   * All ones if the key at a position is at or below this one, else zero. It branches only on a
   * tie, since a wrong guess would throw away the reads that the processor has started since.
   */
  int maskIfAtOrBelow(int position, long prefix, byte[] key) {
    long there = prefixes[position];
    if (there == prefix && position < size) {
      return Arrays.compareUnsigned(keys[position], key) <= 0 ? -1 : 0;
    }
    long difference = there - prefix;
    long overflow = (there ^ prefix) & (there ^ difference);
    return (int) ((difference ^ overflow) >> 63);
  }

  /** The position of the last key at or below this one, or -1. */
  public int floor(byte[] key) {
    long prefix = prefixOf(key);
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      long there = prefixes[middle];
      if (there < prefix || (there == prefix && Arrays.compareUnsigned(keys[middle], key) <= 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  public void insert(int position, byte[] key, T value) {
    if (size == keys.length) {
      prefixes = Arrays.copyOf(prefixes, 2 * size);
      keys = Arrays.copyOf(keys, 2 * size);
      values = Arrays.copyOf(values, 2 * size);
    }
    move(position, position + 1);
    prefixes[position] = prefixOf(key);
    keys[position] = key;
    values[position] = value;
    size++;
    findStem();
  }

  void remove(int position) {
    move(position + 1, position);
    values[--size] = null;
  }

  /** Moves the upper half into a new run. */
  SortedRun<T> splitOff() {
    SortedRun<T> upper = new SortedRun<>();
    int kept = size / 2;
    for (int i = kept; i < size; i++) {
      upper.insert(upper.size, keys[i], value(i));
      values[i] = null;
    }
    size = kept;
    findStem();
    return upper;
  }

  public int size() {
    return size;
  }

  public byte[] key(int position) {
    return keys[position];
  }

  @SuppressWarnings("unchecked")
  public T value(int position) {
    return (T) Objects.requireNonNull(values[position]);
  }

  /** The first key is left out because an index's is empty. */
  private void findStem() {
    int shared = size < 3 ? 0 : Arrays.mismatch(keys[1], keys[size - 1]);
    byte[] found = shared < MIN_STEM_BYTES ? NO_STEM : Arrays.copyOf(keys[1], shared);
    if (!Arrays.equals(found, stem)) {
      stem = found;
      for (int i = 0; i < size; i++) {
        prefixes[i] = prefixOf(keys[i]);
      }
    }
  }

  private void move(int from, int to) {
    System.arraycopy(prefixes, from, prefixes, to, size - from);
    System.arraycopy(keys, from, keys, to, size - from);
    System.arraycopy(values, from, values, to, size - from);
  }
}
