package tidemark.sql;

import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;

/** Gathers a result's rows, up to the limit on its size. */
final class ResultWriter implements Selection.RowSink {
  private final int width;
  private final ByteWriter rows;
  private final ByteWriter row = new ByteWriter(32);
  private int count;

  ResultWriter(int width) {
    this(width, 128);
  }

  ResultWriter(int width, int expectedBytes) {
    this.width = width;
    this.rows = new ByteWriter(expectedBytes);
  }

  @Override
  public boolean accept(@Nullable Object[] values) {
    row.clear();
    for (int i = 0; i < width; i++) {
      Rows.append(row, values[i]);
      checkRoomFor(row.size());
    }
    addEncoded(row.array(), 0, row.size());
    return true;
  }

  void addEncoded(byte[] encoded, int offset, int length) {
    checkRoomFor(length);
    rows.varLong(length).raw(encoded, offset, length);
    count++;
  }

  ResultRows finish() {
    return new ResultRows(count, rows.toBytes());
  }

  private void checkRoomFor(int bytes) {
    if (rows.size() + bytes > Limits.RESULT_BYTES) {
      throw Errors.limit("result is larger than " + (Limits.RESULT_BYTES >> 20) + " MB");
    }
  }
}
