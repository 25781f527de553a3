package tidemark.store.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;
import tidemark.core.ByteWriter;

/** Keys as they are stored: a row's key follows the four bytes of its index's id. */
public final class StorageKeys {
  public static final int PREFIX = Integer.BYTES;
  public static final Comparator<byte[]> ORDER = Arrays::compareUnsigned;
  public static final byte[] FIRST = {};

  @SuppressWarnings("MutablePublicArray") // No key is ever changed.
  public static final byte[] LAST = {(byte) 0xFF};

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private static final int LONG_VALUES = 1 << 30;

  private StorageKeys() {}

  public static byte[] of(int indexId, byte[] key) {
    byte[] stored = new byte[PREFIX + key.length];
    INTS.set(stored, 0, indexId);
    System.arraycopy(key, 0, stored, PREFIX, key.length);
    return stored;
  }

  public static byte[] startOf(int indexId) {
    return of(indexId, FIRST);
  }

  public static byte[] endOf(int indexId) {
    return of(indexId, LAST);
  }

  public static int indexId(byte[] stored) {
    return (int) INTS.get(stored, 0);
  }

  /** The id under which a table keeps the values that are apart from its {@link LeanRow}s. */
  public static int longValuesOf(int primaryIndexId) {
    return primaryIndexId | LONG_VALUES;
  }

  public static boolean isOfLongValues(int id) {
    return (id & LONG_VALUES) != 0;
  }

  public static byte[] indexKey(byte[] stored) {
    return Arrays.copyOfRange(stored, PREFIX, stored.length);
  }

  /** A key that sorts as a number that is not negative does. */
  public static byte[] ofNumber(long number) {
    return new ByteWriter(Long.BYTES).int64(number).array();
  }
}
