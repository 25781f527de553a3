package tidemark.store.rows;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * Rows packed into one array: for each, the stored key and the row, with their lengths. Those of a
 * run are sorted.
 */
public final class Chunk {
  private final byte[] bytes;
  private final int[] keyStarts;
  private final int[] keyEnds;
  private final int size;

  /** When a later commit replaced each row, or 0. Only the applier writes it. */
  @SuppressWarnings("AtomicArrayElement")
  private volatile long @Nullable [] replacedTs;

  public Chunk(byte[] bytes) {
    this.bytes = bytes;
    int count = 0;
    for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; count++) {
      in.skip(in.varInt());
      in.skip(in.varInt());
    }
    size = count;
    keyStarts = new int[size];
    keyEnds = new int[size];
    ByteReader in = new ByteReader(bytes);
    for (int i = 0; i < size; i++) {
      keyStarts[i] = in.skip(in.varInt());
      keyEnds[i] = in.position();
      in.skip(in.varInt());
    }
  }

  public static void append(ByteWriter out, byte[] key, byte[] row) {
    out.bytes(key).bytes(row);
  }

  public byte[] bytes() {
    return bytes;
  }

  public int size() {
    return size;
  }

  public byte[] key(int entry) {
    return Arrays.copyOfRange(bytes, keyStarts[entry], keyEnds[entry]);
  }

  public byte[] row(int entry) {
    return new ByteReader(bytes, keyEnds[entry], bytes.length - keyEnds[entry]).bytes();
  }

  /** Whether each key is above the one before. */
  public boolean isAscending() {
    for (int i = 1; i < size; i++) {
      if (Arrays.compareUnsigned(
              bytes, keyStarts[i - 1], keyEnds[i - 1], bytes, keyStarts[i], keyEnds[i])
          >= 0) {
        return false;
      }
    }
    return true;
  }

  int compare(int entry, byte[] key) {
    return Arrays.compareUnsigned(bytes, keyStarts[entry], keyEnds[entry], key, 0, key.length);
  }

  /** The first entry whose key is at or above this one; the size if there is none. */
  int ceiling(byte[] key) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(middle, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public boolean isReplaced(int entry, long atTs) {
    long[] replaced = replacedTs;
    return replaced != null && replaced[entry] != 0 && replaced[entry] <= atTs;
  }

  public void replace(int entry, long ts) {
    long[] replaced = replacedTs;
    if (replaced == null) {
      replaced = new long[size];
      replacedTs = replaced;
    }
    replaced[entry] = ts;
  }
}
