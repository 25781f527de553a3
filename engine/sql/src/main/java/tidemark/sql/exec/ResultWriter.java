package tidemark.sql.exec;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.ResultRows;
import tidemark.sql.RowSource;

/** Gathers a result's rows, up to the limit on its size. */
public final class ResultWriter implements Selection.RowSink {
  private static final int BYTES_PER_REPORT = 64 << 10;

  private final int width;
  private final LongConsumer onGrowth;
  private final ByteWriter rows;
  private final ByteWriter row = new ByteWriter(32);
  private int count;
  private int reportedBytes;

  public ResultWriter(int width, RowSource source) {
    this(width, 128, source::onResultBytes);
  }

  public ResultWriter(int width, int expectedBytes) {
    this(width, expectedBytes, _ -> {});
  }

  private ResultWriter(int width, int expectedBytes, LongConsumer onGrowth) {
    this.onGrowth = onGrowth;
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
    if (rows.size() - reportedBytes >= BYTES_PER_REPORT) {
      reportedBytes = rows.size();
      onGrowth.accept(reportedBytes);
    }
  }

  public int size() {
    return rows.size();
  }

  /** Takes the rows so far. Any that follow start a new result. */
  public ResultRows finish() {
    ResultRows result = new ResultRows(count, rows.toBytes());
    rows.clear();
    count = 0;
    reportedBytes = 0;
    return result;
  }

  private void checkRoomFor(int bytes) {
    if (rows.size() + bytes > Limits.RESULT_BYTES) {
      throw Errors.limit("result is larger than " + (Limits.RESULT_BYTES >> 20) + " MB");
    }
  }
}
