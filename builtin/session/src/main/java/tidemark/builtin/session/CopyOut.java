package tidemark.builtin.session;

import java.time.ZoneId;
import java.util.List;
import tidemark.builtin.session.copy.LineWriter;
import tidemark.core.ByteReader;
import tidemark.session.requests.Step;
import tidemark.session.requests.UnsentRows;
import tidemark.session.wire.Output;
import tidemark.sql.ResultColumn;
import tidemark.sql.syntax.Statement;

/** {@code COPY ... TO STDOUT}: a CopyOutResponse, a CopyData for each row, and a CopyDone. */
final class CopyOut implements Step {
  private final UnsentRows rows;
  private final LineWriter lines;
  private final int columns;
  private final boolean hasHeader;
  private boolean isStarted;
  private long sentRows;

  CopyOut(UnsentRows rows, List<ResultColumn> columns, Statement.CopyOptions options, ZoneId zone) {
    this.rows = rows;
    this.columns = columns.size();
    hasHeader = options.header();
    lines = new LineWriter(options, columns, zone);
  }

  @Override
  public boolean writeTo(Output out) {
    if (!isStarted) {
      isStarted = true;
      out.copyResponse('H', columns);
      if (hasHeader) {
        lines.writeHeader(out.begin('d').body());
        out.end();
      }
    }
    for (ByteReader row; out.size() < CHUNK_BYTES && (row = rows.next()) != null; sentRows++) {
      lines.write(row, out.begin('d').body());
      out.end();
    }
    if (rows.isOver()) {
      out.signal('c');
      out.commandComplete("COPY", sentRows);
    }
    return rows.isOver();
  }
}
