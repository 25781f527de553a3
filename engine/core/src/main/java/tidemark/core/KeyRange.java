package tidemark.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one index from {@code low} up to, but not including, {@code high}. Keys compare as
 * unsigned bytes, and none starts with 0xFF.
 */
public record KeyRange(int indexId, byte[] low, byte[] high) {
  public static KeyRange all(int indexId) {
    return prefix(indexId, new byte[0]);
  }

  /** Every key that starts with these whole columns. */
  public static KeyRange prefix(int indexId, byte[] columns) {
    byte[] high = Arrays.copyOf(columns, columns.length + 1);
    high[columns.length] = (byte) 0xFF;
    return new KeyRange(indexId, columns, high);
  }

  public boolean contains(byte[] bytes, int offset, int length) {
    int end = offset + length;
    return Arrays.compareUnsigned(low, 0, low.length, bytes, offset, end) <= 0
        && Arrays.compareUnsigned(bytes, offset, end, high, 0, high.length) < 0;
  }

  /** Whether it is all the keys that start with its lower end. */
  public boolean isPrefix() {
    return high.length == low.length + 1
        && high[low.length] == (byte) 0xFF
        && Arrays.equals(low, 0, low.length, high, 0, low.length);
  }

  public long keyBytes() {
    return (long) low.length + high.length;
  }

  public boolean contains(byte[] key) {
    return contains(key, 0, key.length);
  }

  public boolean overlaps(KeyRange other) {
    return indexId == other.indexId
        && Arrays.compareUnsigned(low, other.high) < 0
        && Arrays.compareUnsigned(other.low, high) < 0;
  }

  /** Its parts, between ascending keys that lie inside it. */
  public List<KeyRange> cutAt(List<byte[]> cuts) {
    List<KeyRange> parts = new ArrayList<>();
    byte[] from = low;
    for (byte[] cut : cuts) {
      parts.add(new KeyRange(indexId, from, cut));
      from = cut;
    }
    parts.add(new KeyRange(indexId, from, high));
    return parts;
  }

  public void writeTo(ByteWriter out) {
    out.varLong(indexId).bytes(low).bytes(high);
  }

  public static KeyRange readFrom(ByteReader in) {
    return new KeyRange(in.varInt(), in.bytes(), in.bytes());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeyRange range
        && indexId == range.indexId
        && Arrays.equals(low, range.low)
        && Arrays.equals(high, range.high);
  }

  @Override
  public int hashCode() {
    return (int) (Keys.hash(low, 0, low.length) + 31 * Keys.hash(high, 0, high.length)) + indexId;
  }
}
