package tidemark.sql.exec;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.sql.Errors;
import tidemark.sql.Limits;

/**
 * Rows that a mutation has computed but not yet stored. It reads everything before it changes
 * anything, so that it never meets its own changes.
 */
public final class PendingRows {
  private final ByteWriter rows = new ByteWriter();

  public void add(byte[] row, int offset, int length) {
    if (rows.size() + length > Limits.CHANGED_BYTES) {
      throw Errors.limit(
          "statement changes more than %d MB of rows".formatted(Limits.CHANGED_BYTES >> 20));
    }
    rows.varLong(length).raw(row, offset, length);
  }

  public void add(byte[] row) {
    add(row, 0, row.length);
  }

  /** Gives the rows in order, each from {@link ByteReader#bytes}. */
  public ByteReader reader() {
    return new ByteReader(rows.array(), 0, rows.size());
  }
}
