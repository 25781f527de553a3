package tidemark.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;

/**
 * Rearranges a slice's entries so that they compress better and sooner. Each column's values go
 * together, and a key or a value that is close to the one before it gives only the difference.
 *
 * <p>A key gives how many bytes it shares with the last one and how many follow, and then those,
 * the first as a difference. A value gives a code: {@link #SAME}, {@link #WHOLE}, or a small step
 * from the last row's value in its final byte, which suits counters and dates of any type.
 */
final class ByColumns {
  private static final int SAME = 0;
  private static final int MAX_STEP = 3;
  private static final int WHOLE = MAX_STEP + 1;

  /** Later columns share the last one's streams. */
  private static final int MAX_COLUMNS = 64;

  /** The streams before the columns', which have two each: codes, and whole values. */
  private static final int LENGTHS = 0;

  private static final int KEYS = 1;
  private static final int FIRST_COLUMN = 2;

  /** Where a column's last value lies among the entries. */
  private final int[] lastAt = new int[MAX_COLUMNS];

  private final int[] lastSize = new int[MAX_COLUMNS];

  private int lastKeyAt;
  private int lastKeySize;

  private ByColumns() {}

  static void split(byte[] entries, ByteWriter out) {
    List<ByteWriter> streams = new ByColumns().split(entries);
    out.varLong(entries.length)
        .list(
            streams,
            (stream, to) -> to.varLong(stream.size()).raw(stream.array(), 0, stream.size()));
  }

  static byte[] join(ByteReader in, int maxBytes) {
    int size = in.varInt();
    if (size > maxBytes) {
      throw ByteReader.malformed();
    }
    List<ByteReader> streams =
        in.list(
            from -> {
              int length = from.varInt();
              return new ByteReader(from.array(), from.skip(length), length);
            });
    try {
      return new ByColumns().join(streams.toArray(ByteReader[]::new), new byte[size]);
    } catch (IndexOutOfBoundsException _) {
      throw ByteReader.malformed();
    }
  }

  private List<ByteWriter> split(byte[] entries) {
    ByteWriter[] streams = new ByteWriter[FIRST_COLUMN + 2 * MAX_COLUMNS];
    int used = 0;
    for (; used < FIRST_COLUMN; used++) {
      streams[used] = new ByteWriter(entries.length / 8 + 16);
    }
    for (ByteReader in = new ByteReader(entries); in.remaining() > 0; ) {
      int keySize = in.varInt();
      int keyAt = in.skip(keySize);
      int rowSize = in.varInt();
      int at = in.skip(rowSize);
      int shared = shared(entries, lastKeyAt, keyAt, Math.min(lastKeySize, keySize));
      streams[LENGTHS].varLong(shared).varLong(keySize - shared).varLong(rowSize);
      if (shared < keySize) {
        int before = shared < lastKeySize ? entries[lastKeyAt + shared] : 0;
        streams[KEYS].int8(entries[keyAt + shared] - before);
        streams[KEYS].raw(entries, keyAt + shared + 1, keySize - shared - 1);
      }
      lastKeyAt = keyAt;
      lastKeySize = keySize;
      for (int column = 0; at < in.position(); column = Math.min(column + 1, MAX_COLUMNS - 1)) {
        int stream = FIRST_COLUMN + 2 * column;
        for (; used <= stream + 1; used++) {
          streams[used] = new ByteWriter(entries.length / 16 + 16);
        }
        at += splitValue(entries, at, column, streams[stream], streams[stream + 1]);
      }
    }
    return new ArrayList<>(Arrays.asList(streams).subList(0, used));
  }

  /** Gives the value's size. */
  private int splitValue(byte[] entries, int at, int column, ByteWriter codes, ByteWriter wholes) {
    int size = Rows.skip(entries, at) - at;
    int code = WHOLE;
    // A value of one byte is no longer than a code.
    if (size > 1
        && size == lastSize[column]
        && shared(entries, lastAt[column], at, size - 1) == size - 1) {
      code = Math.min(WHOLE, (entries[at + size - 1] - entries[lastAt[column] + size - 1]) & 0xFF);
    }
    codes.int8(code);
    if (code == WHOLE) {
      wholes.raw(entries, at, size);
    }
    lastAt[column] = at;
    lastSize[column] = size;
    return size;
  }

  private static int shared(byte[] bytes, int one, int other, int most) {
    int count = 0;
    while (count < most && bytes[one + count] == bytes[other + count]) {
      count++;
    }
    return count;
  }

  private byte[] join(ByteReader[] streams, byte[] entries) {
    for (int at = 0; at < entries.length; ) {
      at = joinEntry(streams, entries, at);
    }
    return entries;
  }

  /** Apart from the loop, which a starting JVM may go on interpreting. Gives where it ends. */
  private int joinEntry(ByteReader[] streams, byte[] entries, int from) {
    int shared = streams[LENGTHS].varInt();
    int rest = streams[LENGTHS].varInt();
    int rowSize = streams[LENGTHS].varInt();
    int at = putLength(entries, from, shared + rest);
    System.arraycopy(entries, lastKeyAt, entries, at, shared);
    System.arraycopy(streams[KEYS].array(), streams[KEYS].skip(rest), entries, at + shared, rest);
    if (rest > 0 && shared < lastKeySize) {
      entries[at + shared] += entries[lastKeyAt + shared];
    }
    lastKeyAt = at;
    lastKeySize = shared + rest;
    at = putLength(entries, at + lastKeySize, rowSize);
    int end = Math.addExact(at, rowSize);
    for (int column = 0; at < end; column = Math.min(column + 1, MAX_COLUMNS - 1)) {
      int stream = FIRST_COLUMN + 2 * column;
      at += joinValue(entries, at, column, streams[stream].int8(), streams[stream + 1]);
    }
    return at;
  }

  private int joinValue(byte[] entries, int at, int column, int code, ByteReader wholes) {
    if (code == WHOLE) {
      int size = Rows.skip(wholes.array(), wholes.position()) - wholes.position();
      System.arraycopy(wholes.array(), wholes.skip(size), entries, at, size);
      lastSize[column] = size;
    } else {
      System.arraycopy(entries, lastAt[column], entries, at, lastSize[column]);
      entries[at + lastSize[column] - 1] += (byte) (code - SAME);
    }
    lastAt[column] = at;
    return lastSize[column];
  }

  /** As {@link ByteWriter#varLong} would. Gives the position after it. */
  private static int putLength(byte[] entries, int from, int length) {
    int at = from;
    int rest = length;
    for (; rest >= 0x80; rest >>>= 7) {
      entries[at++] = (byte) (rest | 0x80);
    }
    entries[at] = (byte) rest;
    return at + 1;
  }
}
