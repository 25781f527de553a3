package tidemark.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.disk.Store.Cursor;
import tidemark.disk.Store.Edit;
import tidemark.sql.catalog.Catalog;

/**
 * What a cache puts in its {@link Store}. A key's first byte gives its kind.
 *
 * <pre>
 * 0                    version, history, timestamp
 * 1                    the catalog at that timestamp
 * 2, index, low key    high key: every row between the two is here, as at that timestamp
 * 3, index, key        1 and the row; or 0 and the timestamp of a change whose row has not come
 * </pre>
 */
final class Format {
  /** Raise it when this, or the encoding of keys, rows or the catalog, changes. */
  static final int VERSION = 1;

  static final int KEY_PREFIX_BYTES = 1 + Integer.BYTES;

  /** The timestamp of a hole that no repair may fill. */
  static final long UNDATED = 0;

  private static final byte[] HEAD = {0};
  private static final byte[] CATALOG = {1};
  private static final byte SPAN = 2;
  private static final byte ROW = 3;
  private static final byte IS_HOLE = 0;
  private static final byte IS_ROW = 1;

  /** Which rows a store holds, and as of when. */
  record Contents(UUID history, long ts, Catalog catalog, Spans coverage) {}

  private Format() {}

  static Edit head(UUID history, long ts) {
    return new Edit(HEAD, new ByteWriter().varLong(VERSION).uuid(history).int64(ts).toBytes());
  }

  static Edit catalog(Catalog catalog) {
    return new Edit(
        CATALOG, new ByteWriter().int64(catalog.version()).bytes(catalog.encode()).toBytes());
  }

  static Edit span(KeyRange span, boolean covered) {
    return new Edit(key(SPAN, span.indexId(), span.low()), covered ? span.high() : null);
  }

  /** Null if the store is empty. */
  static @Nullable Contents read(Cursor cursor) {
    if (!cursor.seek(HEAD)) {
      return null;
    }
    ByteReader head = new ByteReader(cursor.value());
    if (!Arrays.equals(cursor.key(), HEAD) || head.varLong() != VERSION) {
      throw new UnusableException("its format is not version " + VERSION);
    }
    UUID history = head.uuid();
    long ts = head.int64();
    if (!cursor.next() || !Arrays.equals(cursor.key(), CATALOG)) {
      throw new UnusableException("it has no catalog");
    }
    ByteReader in = new ByteReader(cursor.value());
    long catalogVersion = in.int64();
    Catalog catalog = Catalog.decode(in.bytes()).withVersion(catalogVersion);
    List<KeyRange> spans = new ArrayList<>();
    while (cursor.next() && cursor.key()[0] == SPAN) {
      byte[] key = cursor.key();
      spans.add(new KeyRange(ByteBuffer.wrap(key).getInt(1), indexKey(key), cursor.value()));
    }
    return new Contents(history, ts, catalog, new Spans(spans));
  }

  static byte[] rowKey(int indexId, byte[] key) {
    return key(ROW, indexId, key);
  }

  static byte[] indexKey(byte[] storeKey) {
    return Arrays.copyOfRange(storeKey, KEY_PREFIX_BYTES, storeKey.length);
  }

  /** The value for a row as a slice has it, where no bytes mean a hole. */
  static byte[] value(byte[] row) {
    return row.length == 0
        ? hole(UNDATED)
        : ByteBuffer.allocate(1 + row.length).put(IS_ROW).put(row).array();
  }

  static byte[] hole(long changedTs) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(IS_HOLE).putLong(changedTs).array();
  }

  /** A value's row starts at its second byte, and has this many. A hole has none. */
  static int rowLength(byte[] value) {
    return value[0] == IS_HOLE ? 0 : value.length - 1;
  }

  private static byte[] key(byte kind, int indexId, byte[] key) {
    return ByteBuffer.allocate(KEY_PREFIX_BYTES + key.length)
        .put(kind)
        .putInt(indexId)
        .put(key)
        .array();
  }
}
