package tidemark.disk.blocks;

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

  /** With a key's row set, or deleted by null. */
  static byte[] with(byte[] changes, byte[] key, byte @Nullable [] row) {
    Entries entry = Entries.of(changes, 0, changes.length);
    boolean more = skipBelow(entry, key);
    int rest = more && entry.compareKeyTo(key) == 0 ? entry.position() : entry.start();
    int rowBytes = row == null ? 0 : 1 + row.length;
    ByteWriter out = new ByteWriter(changes.length + key.length + rowBytes + 20);
    out.raw(changes, 0, entry.start()).bytes(key).varLong(rowBytes);
    if (row != null) {
      out.int8(0).raw(row);
    }
    return out.raw(changes, rest, changes.length - rest).toBytes();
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
