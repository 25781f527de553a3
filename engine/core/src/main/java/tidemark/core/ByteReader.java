package tidemark.core;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/** Reads what a {@link ByteWriter} wrote. Truncated or malformed input throws 08P01. */
public final class ByteReader {
  private final byte[] buffer;
  private final int end;
  private int position;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = offset;
    this.end = offset + length;
  }

  /** The next byte, from 0 to 255. */
  public int int8() {
    return buffer[skip(1)] & 0xFF;
  }

  public boolean bool() {
    return int8() != 0;
  }

  public long int64() {
    return (long) ByteWriter.LONGS.get(buffer, skip(Long.BYTES));
  }

  public long varLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = int8();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw malformed();
  }

  /** A {@link #varLong} that must fit an int and not be negative. */
  public int varInt() {
    long value = varLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw malformed();
    }
    return (int) value;
  }

  public byte[] raw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(buffer, start, start + length);
  }

  public byte[] bytes() {
    return raw(varInt());
  }

  public String string() {
    int length = varInt();
    return new String(buffer, skip(length), length, StandardCharsets.UTF_8);
  }

  public UUID uuid() {
    return new UUID(int64(), int64());
  }

  /** The element of {@code choices} whose index is the next byte. */
  public <T> T oneOf(T[] choices) {
    int index = int8();
    if (index >= choices.length) {
      throw malformed();
    }
    return choices[index];
  }

  /** Reads a list whose items each take at least one byte. */
  public <T> List<T> list(Function<ByteReader, T> readItem) {
    int count = varInt();
    if (count > remaining()) {
      throw malformed();
    }
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(readItem.apply(this));
    }
    return items;
  }

  /** Passes over bytes, and returns where in {@link #array} they start. */
  public int skip(int length) {
    if (length < 0 || length > end - position) {
      throw malformed();
    }
    int start = position;
    position += length;
    return start;
  }

  public byte[] array() {
    return buffer;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  public static SqlException malformed() {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed or truncated message");
  }
}
