package tidemark.disk.blocks;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.rows.Entries;

/**
 * The changes that override a block's rows, in order of their keys. They are {@link Entries} whose
 * rows have a byte put before them, so that one with no bytes at all can stand for a deletion.
 */
final class Changes {
  static final byte[] NONE = {};

  private Changes() {}

  /** A null row deletes its key. */
  record Put(byte[] key, byte @Nullable [] row) {}

  /** The puts must be in order of their keys. The last one to a key counts. */
  static byte[] with(byte[] changes, List<Put> puts) {
    ByteWriter out = new ByteWriter(changes.length + 128 * puts.size());
    Entries entry = new Entries();
    int copied = 0;
    for (int i = 0; i < puts.size(); i++) {
      Put put = puts.get(i);
      if (i + 1 < puts.size() && Arrays.equals(put.key, puts.get(i + 1).key)) {
        continue;
      }
      entry.reset(changes, copied, changes.length);
      boolean replaces = skipBelow(entry, put.key) && entry.compareKeyTo(put.key) == 0;
      out.raw(changes, copied, entry.start() - copied).bytes(put.key);
      if (put.row == null) {
        out.varLong(0);
      } else {
        out.varLong(1L + put.row.length).int8(0).raw(put.row);
      }
      copied = replaces ? entry.position() : entry.start();
    }
    return out.raw(changes, copied, changes.length - copied).toBytes();
  }

  /**
   * Writes a block's current rows in a range, as a slice has them. Gives the key of the first one
   * that it left out for want of room, or null.
   */
  static byte @Nullable [] copyRows(
      byte[] image, byte[] changes, KeyRange range, int maxBytes, ByteWriter out) {
    Entries change = Entries.of(changes, 0, changes.length);
    ImageCursor rows = new ImageCursor(image);
    boolean hasRow = rows.seek(range.low());
    for (boolean more = skipBelow(change, range.low()); ; more = change.next()) {
      boolean isLast = !more || change.compareKeyTo(range.high()) >= 0;
      byte[] limit = isLast ? range.high() : change.key();
      long prefix = Entries.prefixOf(limit);
      for (; hasRow && rows.entry.isKeyBelow(limit, prefix); hasRow = rows.next()) {
        if (out.size() >= maxBytes) {
          return rows.entry.key();
        }
        rows.entry.copyTo(out);
      }
      if (isLast) {
        return null;
      }
      if (hasRow && rows.entry.compareKeyTo(limit) == 0) {
        hasRow = rows.next();
      }
      int rowBytes = change.position() - change.rowOffset() - 1;
      if (rowBytes >= 0) {
        if (out.size() >= maxBytes) {
          return limit;
        }
        out.bytes(limit).varLong(rowBytes).raw(changes, change.rowOffset() + 1, rowBytes);
      }
    }
  }

  static int count(byte[] changes) {
    int count = 0;
    for (Entries entry = Entries.of(changes, 0, changes.length); entry.next(); ) {
      count++;
    }
    return count;
  }

  /** Leaves the entries at the first that is not below a key, and tells whether there is one. */
  static boolean skipBelow(Entries entry, byte[] key) {
    long prefix = Entries.prefixOf(key);
    boolean more = entry.next();
    while (more && entry.isKeyBelow(key, prefix)) {
      more = entry.next();
    }
    return more;
  }
}
