package tidemark.sql;

import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;

/** Gathers a result's rows, up to the limit on its size. */
final class ResultWriter implements Selection.RowSink {
  private final int width;
  private final ByteWriter rows = new ByteWriter();
  private final ByteWriter row = new ByteWriter();
  private int count;

  ResultWriter(int width) {
    this.width = width;
  }

  @Override
  public boolean accept(@Nullable Object[] values) {
    row.clear();
    for (int i = 0; i < width; i++) {
      Rows.append(row, values[i]);
      if (rows.size() + row.size() > Limits.RESULT_BYTES) {
        throw Errors.limit("result is larger than " + (Limits.RESULT_BYTES >> 20) + " MB");
      }
    }
    rows.varLong(row.size()).raw(row.array(), 0, row.size());
    count++;
    return true;
  }

  ResultRows finish() {
    return new ResultRows(count, rows.toBytes());
  }
}
