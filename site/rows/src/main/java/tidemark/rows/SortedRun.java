package tidemark.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sorted array of keys with their values. A search mostly reads just the array of eight-byte
 * prefixes, where a tree would miss the processor's cache at every level.
 *
 * <p>Once other threads can see it, only {@link #set} may change it.
 */
public final class SortedRun<T> {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** A shorter stem is not worth the look at it. */
  private static final int MIN_STEM_BYTES = 4;

  private static final VarHandle VALUES = MethodHandles.arrayElementVarHandle(Object[].class);

  private static final byte[] NO_STEM = new byte[0];

  /** What all keys but the first start with. The prefixes are of the bytes after it. */
  private byte[] stem = NO_STEM;

  private long[] prefixes;
  private byte[][] keys;
  private @Nullable Object[] values;
  private int size;

  public SortedRun() {
    this(new long[4], new byte[4][], new Object[4]);
  }

  private SortedRun(long[] prefixes, byte[][] keys, @Nullable Object[] values) {
    this.prefixes = prefixes;
    this.keys = keys;
    this.values = values;
  }

  /** A copy with room for one more. */
  SortedRun<T> copy() {
    SortedRun<T> copy =
        new SortedRun<>(
            Arrays.copyOf(prefixes, size + 1),
            Arrays.copyOf(keys, size + 1),
            Arrays.copyOf(values, size + 1));
    copy.stem = stem;
    copy.size = size;
    return copy;
  }

  /**
   * The first 63 bits of some bytes, padded with zeros. It is not lower for higher bytes, and never
   * negative, so that the difference of two cannot overflow.
   */
  static long prefix(byte[] bytes, int offset, int length) {
    long prefix = 0;
    if (bytes.length - offset >= Long.BYTES) {
      prefix = (long) LONGS.get(bytes, offset);
      prefix &= length < Long.BYTES ? ~(-1L >>> (8 * length)) : -1;
    } else if (length >= Integer.BYTES) {
      long last = Integer.toUnsignedLong((int) INTS.get(bytes, offset + length - Integer.BYTES));
      prefix = (long) (int) INTS.get(bytes, offset) << 32 | last << (64 - 8 * length);
    } else {
      for (int i = 0; i < length; i++) {
        prefix |= (bytes[offset + i] & 0xFFL) << (56 - 8 * i);
      }
    }
    return prefix >>> 1;
  }

  static long prefix(byte[] key, int offset) {
    return prefix(key, offset, key.length - offset);
  }

  private long prefixOf(byte[] key) {
    int length = stem.length;
    int order =
        length == 0
            ? 0
            : Arrays.compareUnsigned(key, 0, Math.min(key.length, length), stem, 0, length);
    return order == 0 ? prefix(key, length) : order < 0 ? 0 : Long.MAX_VALUE;
  }

  /** The position of the last key at or below this one, or -1. */
  public int floor(byte[] key) {
    long prefix = prefixOf(key);
    int position = countUpTo(prefix) - 1;
    if (position < 0 || prefixes[position] != prefix) {
      return position;
    }
    boolean tiesAlone = position == 0 || prefixes[position - 1] != prefix;
    int low = tiesAlone ? position : countUpTo(prefix - 1);
    int found = Arrays.binarySearch(keys, low, position + 1, key, Arrays::compareUnsigned);
    return found >= 0 ? found : -found - 2;
  }

  private int countUpTo(long prefix) {
    return countUpTo(prefixes, size, prefix);
  }

  /** A binary search without branches, which the processor would guess wrong half the time. */
  static int countUpTo(long[] sorted, int size, long prefix) {
    int low = 0;
    for (int length = size; length > 1; length -= length >>> 1) {
      int half = length >>> 1;
      low += half & ~(int) ((prefix - sorted[low + half]) >> 63);
    }
    return size > 0 && sorted[low] <= prefix ? low + 1 : low;
  }

  /** Reads the prefixes that a search starts with, for the {@link Prefetcher}. */
  int touch() {
    return (int) (prefixes[size / 4] + prefixes[size / 2] + prefixes[size * 3 / 4]) + values.length;
  }

  /** Likewise for nearly all that a lone search can need. */
  long touchAll() {
    long sum = values.length;
    for (int i = 0; i < size; i += 8) {
      sum += prefixes[i];
    }
    return sum;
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
    return (T) Objects.requireNonNull(VALUES.getAcquire(values, position));
  }

  void set(int position, T value) {
    VALUES.setRelease(values, position, value);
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
