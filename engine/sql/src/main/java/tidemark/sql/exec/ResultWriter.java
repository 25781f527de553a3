package tidemark.sql.exec;

import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.ResultRows;

/** Gathers a result's rows, up to the limit on its size. */
public final class ResultWriter implements Selection.RowSink {
  private final int width;
  private final ByteWriter rows;
  private final ByteWriter row = new ByteWriter(32);
  private int count;

  public ResultWriter(int width) {
    this(width, 128);
  }

  public ResultWriter(int width, int expectedBytes) {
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

  public void addEncoded(byte[] encoded, int offset, int length) {
    checkRoomFor(length);
    rows.varLong(length).raw(encoded, offset, length);
    count++;
  }

  public ResultRows finish() {
    return new ResultRows(count, rows.toBytes());
  }

  private void checkRoomFor(int bytes) {
    if (rows.size() + bytes > Limits.RESULT_BYTES) {
      throw Errors.limit("result is larger than " + (Limits.RESULT_BYTES >> 20) + " MB");
    }
  }
}
