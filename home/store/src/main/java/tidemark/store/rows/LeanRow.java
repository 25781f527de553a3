package tidemark.store.rows;

import java.util.Arrays;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;

/**
 * A mirrored row whose long values are stored apart, once for all its indexes. An update that
 * leaves them alone then neither reads nor writes them.
 *
 * @param owner the row's stored key in its primary index
 * @param apart the columns that are stored apart, with the lengths of their encoded values
 * @param image the row, with nulls in their places
 */
public record LeanRow(byte[] owner, SortedMap<Integer, Integer> apart, byte[] image) {
  /** PostgreSQL itself moves a value out of its row from about half of this. */
  public static final int LONG_BYTES = 4 << 10;

  /** No encoded row starts with it. */
  private static final byte MARK = (byte) 0xFF;

  public static boolean isLean(byte[] stored) {
    return stored.length > 0 && stored[0] == MARK;
  }

  /** Takes a stored row in either form. The owner is used if it is whole. */
  public static LeanRow of(byte[] stored, byte[] owner) {
    return isLean(stored) ? decode(stored) : new LeanRow(owner, new TreeMap<>(), stored);
  }

  public static LeanRow decode(byte[] stored) {
    ByteReader in = new ByteReader(stored, 1, stored.length - 1);
    byte[] owner = in.bytes();
    SortedMap<Integer, Integer> apart = new TreeMap<>();
    for (int count = in.varInt(); count > 0; count--) {
      apart.put(in.varInt(), in.varInt());
    }
    return new LeanRow(owner, apart, in.raw(in.remaining()));
  }

  /** The image itself, if nothing is apart. */
  public byte[] encode() {
    if (apart.isEmpty()) {
      return image;
    }
    ByteWriter out = new ByteWriter(image.length + 32).int8(MARK).bytes(owner);
    out.varLong(apart.size());
    apart.forEach((column, length) -> out.varLong(column).varLong(length));
    return out.raw(image).toBytes();
  }

  /** That of a stored row in either form, or 0 for none. */
  public static int wholeLength(byte @Nullable [] stored) {
    return stored == null ? 0 : isLean(stored) ? decode(stored).wholeLength() : stored.length;
  }

  public int wholeLength() {
    return image.length + apart.values().stream().mapToInt(length -> length - 1).sum();
  }

  /** Where a column's value is stored while it is apart. */
  public byte[] keyOf(int column) {
    byte[] key = new ByteWriter().raw(StorageKeys.indexKey(owner)).varLong(column).toBytes();
    return StorageKeys.of(StorageKeys.longValuesOf(StorageKeys.indexId(owner)), key);
  }

  /** Takes the long values out of its image too, and hands each over with its stored key. */
  public LeanRow leaner(BiConsumer<byte[], byte[]> onValue) {
    if (image.length < LONG_BYTES) {
      return this;
    }
    SortedMap<Integer, Integer> all = new TreeMap<>(apart);
    ByteWriter out = new ByteWriter();
    for (int column = 0, at = 0; at < image.length; column++) {
      int end = Rows.skip(image, at);
      if (end - at >= LONG_BYTES) {
        all.put(column, end - at);
        onValue.accept(keyOf(column), Arrays.copyOfRange(image, at, end));
        Rows.append(out, null);
      } else {
        out.raw(image, at, end - at);
      }
      at = end;
    }
    return new LeanRow(owner, all, out.toBytes());
  }

  /** The function gives the encoded value of each column that is apart. */
  public byte[] whole(IntFunction<byte[]> values) {
    ByteWriter out = new ByteWriter(wholeLength());
    for (int column = 0, at = 0; at < image.length; column++) {
      int end = Rows.skip(image, at);
      if (apart.containsKey(column)) {
        out.raw(values.apply(column));
      } else {
        out.raw(image, at, end - at);
      }
      at = end;
    }
    return out.toBytes();
  }

  /** Takes the values that are apart from an earlier form of the row, which must be whole. */
  public byte[] wholeAfter(byte[] earlier) {
    return whole(column -> valueIn(earlier, column));
  }

  /** The image of an earlier, whole form of the row, less the values that are apart here. */
  public byte[] imageOf(byte[] earlier) {
    return new LeanRow(owner, apart, earlier).whole(_ -> Rows.encode(new Object[1]));
  }

  /** A stored row as statements and sites know it. The layers are topmost first. */
  static byte[] whole(byte[] stored, Iterable<Layer> layers) {
    if (!isLean(stored)) {
      return stored;
    }
    LeanRow row = decode(stored);
    return row.whole(column -> Objects.requireNonNull(Layer.first(layers, row.keyOf(column))));
  }

  private static byte[] valueIn(byte[] row, int column) {
    int at = 0;
    for (int i = 0; i < column; i++) {
      at = Rows.skip(row, at);
    }
    return Arrays.copyOfRange(row, at, Rows.skip(row, at));
  }
}
