package tidemark.core;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.UUID;
import java.util.function.BiConsumer;

/** Builds a message or a stored value. {@link ByteReader} reads it back. */
public final class ByteWriter {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(128);
  }

  public ByteWriter(int capacity) {
    buffer = new byte[capacity];
  }

  public ByteWriter int8(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter bool(boolean value) {
    return int8(value ? 1 : 0);
  }

  public ByteWriter int64(long value) {
    reserve(Long.BYTES);
    LONGS.set(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  /** The low {@code bytes} bytes of the value, the highest first. */
  public ByteWriter bigEndian(long value, int bytes) {
    reserve(Long.BYTES);
    LONGS.set(buffer, size, value << (Long.SIZE - 8 * bytes));
    size += bytes;
    return this;
  }

  /** Seven bits a byte, so small values that are not negative are short. */
  public ByteWriter varLong(long value) {
    reserve(10);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      buffer[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    buffer[size++] = (byte) rest;
    return this;
  }

  /** The bytes alone, with no length. */
  public ByteWriter raw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, buffer, size, length);
    size += length;
    return this;
  }

  public ByteWriter raw(byte[] source) {
    return raw(source, 0, source.length);
  }

  /** The length, then the bytes. */
  public ByteWriter bytes(byte[] source) {
    return varLong(source.length).raw(source);
  }

  public ByteWriter string(String value) {
    return bytes(value.getBytes(StandardCharsets.UTF_8));
  }

  public ByteWriter uuid(UUID value) {
    return int64(value.getMostSignificantBits()).int64(value.getLeastSignificantBits());
  }

  public <T> ByteWriter list(Collection<T> items, BiConsumer<T, ByteWriter> writeItem) {
    varLong(items.size());
    for (T item : items) {
      writeItem.accept(item, this);
    }
    return this;
  }

  public int size() {
    return size;
  }

  /** The backing array, good until the next write. Its first {@link #size} bytes are in use. */
  public byte[] array() {
    return buffer;
  }

  public void clear() {
    size = 0;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(buffer, size);
  }

  private void reserve(int bytes) {
    if (bytes > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, bytes), buffer.length * 2));
    }
  }
}
