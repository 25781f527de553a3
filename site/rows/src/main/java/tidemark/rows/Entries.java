package tidemark.rows;

import java.util.Arrays;
import tidemark.core.ByteWriter;
import tidemark.sql.RowRewrite;

/**
 * Walks keys and rows packed as in a {@link Slice}. A row of no bytes is a hole: the key exists,
 * but only a summary of its last change has arrived.
 */
public final class Entries {
  private static final byte[] NO_DATA = new byte[0];

  byte[] data = NO_DATA;
  int start;
  int keyOffset;
  int keyLength;
  int rowOffset;
  int rowLength;
  private int position;
  private int end;

  public static Entries of(byte[] data, int from, int end) {
    Entries entries = new Entries();
    entries.reset(data, from, end);
    return entries;
  }

  public void reset(byte[] newData, int from, int newEnd) {
    data = newData;
    position = from;
    end = newEnd;
  }

  public boolean next() {
    start = position;
    if (position >= end) {
      return false;
    }
    keyLength = length();
    keyOffset = position;
    position += keyLength;
    rowLength = length();
    rowOffset = position;
    position += rowLength;
    return true;
  }

  /** Where the current entry starts, or after the last one where they end. */
  public int start() {
    return start;
  }

  public int keyOffset() {
    return keyOffset;
  }

  public int keyLength() {
    return keyLength;
  }

  public int rowOffset() {
    return rowOffset;
  }

  /** Where the current entry ends. */
  public int position() {
    return position;
  }

  public boolean isHole() {
    return rowLength == 0;
  }

  public int compareKeyTo(byte[] key) {
    return Arrays.compareUnsigned(data, keyOffset, keyOffset + keyLength, key, 0, key.length);
  }

  /** A number that is not lower for a higher key. Comparing these settles most comparisons. */
  public static long prefixOf(byte[] key) {
    return SortedRun.prefix(key, 0);
  }

  /** Whether the key is below another, given its {@link #prefixOf prefix}. */
  public boolean isKeyBelow(byte[] key, long prefix) {
    return isKeyBelow(key, prefix, 0);
  }

  /** Whether the key is below another, given that one's prefix after the bytes that they share. */
  boolean isKeyBelow(byte[] key, long prefix, int shared) {
    long own = SortedRun.prefix(data, keyOffset + shared, keyLength - shared);
    return own < prefix || (own == prefix && compareKeyTo(key) < 0);
  }

  public byte[] key() {
    return Arrays.copyOfRange(data, keyOffset, keyOffset + keyLength);
  }

  public byte[] row() {
    return Arrays.copyOfRange(data, rowOffset, rowOffset + rowLength);
  }

  public void copyTo(ByteWriter out) {
    out.raw(data, start, position - start);
  }

  /** Writes what a bulk statement leaves of the entry, and tells whether it selected the row. */
  public boolean rewriteTo(ByteWriter out, RowRewrite statement) {
    if (isHole() || !statement.selects(data, rowOffset, rowLength)) {
      copyTo(out);
      return false;
    }
    byte[] row = statement.rewrite(data, rowOffset, rowLength);
    if (row != null) {
      out.varLong(keyLength).raw(data, keyOffset, keyLength).bytes(row);
    }
    return true;
  }

  /** Copies the row to the start of a buffer, or of a new one if that is too short. Gives which. */
  byte[] copyRow(byte[] buffer) {
    byte[] target = buffer.length >= rowLength ? buffer : new byte[rowLength + Long.BYTES];
    System.arraycopy(data, rowOffset, target, 0, rowLength);
    return target;
  }

  private int length() {
    int next = data[position++];
    if (next >= 0) {
      return next;
    }
    int length = next & 0x7F;
    for (int shift = 7; next < 0; shift += 7) {
      next = data[position++];
      length |= (next & 0x7F) << shift;
    }
    return length;
  }
}
