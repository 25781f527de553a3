package tidemark.disk.blocks;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;

/**
 * Short entries that are much alike, with only the bits in which they differ. Any one of them can
 * be had without the others, so they are searched as they lie.
 *
 * <p>Each entry is padded to one width, and each place in it is then a column of bytes. The byte of
 * entry {@code i} is {@code base + step * i + (stored bits << shift)}. That knows nothing of types,
 * yet a constant or a counter takes no bits, and a small number few.
 *
 * <pre>
 * count, width, varying columns; the bases;
 * for each varying column its place, its step, and its shift and number of bits;
 * each entry's bits in turn; a byte of padding
 * </pre>
 */
final class BitRows {
  static final int MAX_COUNT = 128;
  static final int MAX_WIDTH = 96;
  private static final int HEADER_BYTES = 3;
  private static final int BYTES_PER_COLUMN = 3;

  final int count;

  /** The last entry that was loaded, and some padding. */
  final byte[] entry;

  private final byte[] data;
  private final int basesAt;
  private final int columnsAt;
  private final int bitsAt;
  private final int bitsPerEntry;
  private final int keyColumnsEnd;

  BitRows(byte[] data, int from) {
    this.data = data;
    count = data[from] & 0xFF;
    basesAt = from + HEADER_BYTES;
    columnsAt = basesAt + data[from + 1];
    bitsAt = columnsAt + BYTES_PER_COLUMN * data[from + 2];
    entry = Arrays.copyOfRange(data, basesAt, columnsAt + Long.BYTES);
    // An entry's first byte is the length of its key, and the row's length follows the key.
    int lastOfKey = bitsAt > columnsAt && data[columnsAt] == 0 ? MAX_WIDTH : entry[0] + 1;
    int keyEnd = columnsAt;
    int bits = 0;
    for (int at = columnsAt; at < bitsAt; at += BYTES_PER_COLUMN) {
      bits += data[at + 2] & 15;
      keyEnd = data[at] <= lastOfKey ? at + BYTES_PER_COLUMN : keyEnd;
    }
    keyColumnsEnd = keyEnd;
    bitsPerEntry = bits;
  }

  void load(int index) {
    load(index, bitsAt);
  }

  /** Leaves the row as it was. */
  void loadKey(int index) {
    load(index, keyColumnsEnd);
  }

  private void load(int index, int columnsEnd) {
    int bit = index * bitsPerEntry;
    for (int at = columnsAt; at < columnsEnd; at += BYTES_PER_COLUMN) {
      int place = data[at];
      int bits = data[at + 2] & 15;
      int first = bitsAt + (bit >>> 3);
      int stored = ((data[first] & 0xFF) | (data[first + 1] & 0xFF) << 8) >>> (bit & 7);
      int offset = (stored & ((1 << bits) - 1)) << (data[at + 2] >>> 4);
      entry[place] = (byte) (data[basesAt + place] + data[at + 1] * index + offset);
      bit += bits;
    }
  }

  private record Column(int place, int base, int step, int shift, int bits) {
    static Column of(byte[] padded, int width, int place, int step) {
      int least = 0;
      int most = 0;
      int any = 0;
      int expected = padded[place];
      for (int at = place; at < padded.length; at += width, expected += step) {
        int offset = (byte) (padded[at] - expected);
        least = Math.min(least, offset);
        most = Math.max(most, offset);
        any |= offset;
      }
      int shift = any == 0 ? 0 : Integer.numberOfTrailingZeros(any);
      int bits = Integer.SIZE - Integer.numberOfLeadingZeros((most - least) >>> shift);
      return new Column(place, padded[place] + least, step, shift, bits);
    }
  }

  /**
   * Null unless it would halve them.
   *
   * @param starts where each of at least two entries starts, and where the last ends
   */
  static byte @Nullable [] encode(byte[] entries, int[] starts, int count) {
    int width = 0;
    for (int i = 0; i < count; i++) {
      width = Math.max(width, starts[i + 1] - starts[i]);
    }
    if (width > MAX_WIDTH) {
      return null;
    }
    byte[] padded = new byte[count * width];
    for (int i = 0; i < count; i++) {
      System.arraycopy(entries, starts[i], padded, i * width, starts[i + 1] - starts[i]);
    }
    int spareBits = ((starts[count] - starts[0]) / 2 - width) * Byte.SIZE;
    byte[] bases = new byte[width];
    Column[] varying = new Column[width];
    int found = 0;
    for (int place = 0; place < width && spareBits >= 0; place++) {
      Column column = Column.of(padded, width, place, 0);
      int step = (byte) (padded[width + place] - padded[place]);
      Column stepped = step == 0 ? column : Column.of(padded, width, place, step);
      column = stepped.bits < column.bits ? stepped : column;
      bases[place] = (byte) column.base;
      if (column.bits != 0 || column.step != 0) {
        varying[found++] = column;
        spareBits -= BYTES_PER_COLUMN * Byte.SIZE + count * column.bits;
      }
    }
    return spareBits < 0 ? null : write(padded, bases, Arrays.copyOf(varying, found));
  }

  private static byte[] write(byte[] padded, byte[] bases, Column[] varying) {
    int count = padded.length / bases.length;
    ByteWriter out = new ByteWriter(padded.length / 2);
    out.int8(count).int8(bases.length).int8(varying.length).raw(bases);
    for (Column column : varying) {
      out.int8(column.place).int8(column.step).int8(column.shift << 4 | column.bits);
    }
    int pending = 0;
    int pendingBits = 0;
    for (int i = 0; i < count; i++) {
      for (Column column : varying) {
        int offset = padded[i * bases.length + column.place] - column.base - column.step * i;
        pending |= ((offset & 0xFF) >>> column.shift) << pendingBits;
        pendingBits += column.bits;
        if (pendingBits >= Byte.SIZE) {
          out.int8(pending);
          pending >>>= Byte.SIZE;
          pendingBits -= Byte.SIZE;
        }
      }
    }
    return out.int8(pending).int8(0).toBytes();
  }
}
