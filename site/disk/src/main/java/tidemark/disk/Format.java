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
 * 3, index, key        a change: 1 and the row; 2 for none; or 0 and the timestamp of a hole
 * 3, index, key, 0     3 and a run of rows as a slice has them, of which that key is the last
 * </pre>
 */
final class Format {
  /** Raise it when this, or the encoding of keys, rows or the catalog, changes. */
  static final int VERSION = 2;

  static final int KEY_PREFIX_BYTES = 1 + Integer.BYTES;

  private static final byte[] HEAD = {0};
  private static final byte[] CATALOG = {1};
  private static final byte SPAN = 2;
  private static final byte ROW = 3;
  private static final byte IS_HOLE = 0;
  private static final byte IS_ROW = 1;
  private static final byte IS_DELETION = 2;
  private static final byte IS_RUN = 3;

  static final byte[] DELETION = {IS_DELETION};
  static final byte[] EMPTY_RUN = {IS_RUN};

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

  static boolean isOfIndex(byte[] storeKey, int indexId) {
    return storeKey[0] == ROW && ByteBuffer.wrap(storeKey).getInt(1) == indexId;
  }

  static Edit run(int indexId, byte[] lastKey, byte[] entries, int from, int to) {
    ByteBuffer value = ByteBuffer.allocate(1 + to - from).put(IS_RUN).put(entries, from, to - from);
    return new Edit(padded(indexId, lastKey, 1), value.array());
  }

  static Edit noRun(int indexId, byte[] lastKey) {
    return new Edit(padded(indexId, lastKey, 1), null);
  }

  static Edit noChange(int indexId, byte[] key) {
    return new Edit(rowKey(indexId, key), null);
  }

  /** Sorts after a key's change and run, and before any other's: no column starts with a zero. */
  static byte[] afterRun(int indexId, byte[] lastKey) {
    return padded(indexId, lastKey, 2);
  }

  private static byte[] padded(int indexId, byte[] key, int zeros) {
    return rowKey(indexId, Arrays.copyOf(key, key.length + zeros));
  }

  static byte[] lastKeyOfRun(byte[] storeKey) {
    return Arrays.copyOfRange(storeKey, KEY_PREFIX_BYTES, storeKey.length - 1);
  }

  static boolean isRun(byte[] value) {
    return value[0] == IS_RUN;
  }

  static boolean isDeletion(byte[] value) {
    return value[0] == IS_DELETION;
  }

  static boolean isHole(byte[] value) {
    return value[0] == IS_HOLE;
  }

  static byte[] value(byte[] row) {
    return ByteBuffer.allocate(1 + row.length).put(IS_ROW).put(row).array();
  }

  static byte[] hole(long changedTs) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(IS_HOLE).putLong(changedTs).array();
  }

  /** A change's row starts at its second byte, and has this many. A hole has none. */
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
