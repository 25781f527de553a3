package tidemark.sql;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * Rows that a mutation has computed but not yet stored. It reads everything before it changes
 * anything, so that it never meets its own changes.
 */
final class PendingRows {
  private final ByteWriter rows = new ByteWriter();

  void add(byte[] row, int offset, int length) {
    if (rows.size() + length > Limits.CHANGED_BYTES) {
      throw Errors.limit(
          "statement changes more than %d MB of rows".formatted(Limits.CHANGED_BYTES >> 20));
    }
    rows.varLong(length).raw(row, offset, length);
  }

  void add(byte[] row) {
    add(row, 0, row.length);
  }

  /** Gives the rows in order, each from {@link ByteReader#bytes}. */
  ByteReader reader() {
    return new ByteReader(rows.array(), 0, rows.size());
  }
}
