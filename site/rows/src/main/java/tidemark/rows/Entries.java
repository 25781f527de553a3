package tidemark.rows;

import java.util.Arrays;

/**
 * Walks keys and rows packed as in a {@link Slice}. A row of no bytes is a hole: the key exists,
 * but only a summary of its last change has arrived.
 */
final class Entries {
  private static final byte[] NO_DATA = new byte[0];

  byte[] data = NO_DATA;
  int start;
  int keyOffset;
  int keyLength;
  int rowOffset;
  int rowLength;
  private int position;
  private int end;

  static Entries of(byte[] data, int from, int end) {
    Entries entries = new Entries();
    entries.reset(data, from, end);
    return entries;
  }

  void reset(byte[] newData, int from, int newEnd) {
    data = newData;
    position = from;
    end = newEnd;
  }

  boolean next() {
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

  /** Where the current entry ends. */
  int position() {
    return position;
  }

  boolean isHole() {
    return rowLength == 0;
  }

  int compareKeyTo(byte[] key) {
    return Arrays.compareUnsigned(data, keyOffset, keyOffset + keyLength, key, 0, key.length);
  }

  /** Whether the key is below another, given that one's prefix after the bytes that they share. */
  boolean isKeyBelow(byte[] key, long prefix, int shared) {
    long own = SortedRun.prefix(data, keyOffset + shared, keyLength - shared);
    return own < prefix || (own == prefix && compareKeyTo(key) < 0);
  }

  byte[] key() {
    return Arrays.copyOfRange(data, keyOffset, keyOffset + keyLength);
  }

  byte[] row() {
    return Arrays.copyOfRange(data, rowOffset, rowOffset + rowLength);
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
