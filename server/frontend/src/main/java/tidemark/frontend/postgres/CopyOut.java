package tidemark.frontend.postgres;

import java.time.ZoneId;
import tidemark.core.ByteReader;
import tidemark.frontend.copy.LineWriter;
import tidemark.frontend.session.Answer;
import tidemark.frontend.wire.Output;
import tidemark.sql.syntax.Statement;

/** {@code COPY ... TO STDOUT}: a CopyData for each row. */
final class CopyOut implements Transfer {
  private final UnsentRows rows;
  private final LineWriter lines;
  private long sentRows;

  CopyOut(Answer answer, Statement.CopyOptions options, ZoneId zone, Output out) {
    rows = new UnsentRows(answer);
    lines = new LineWriter(options, answer.columns(), zone);
    out.copyResponse('H', answer.columns().size());
    if (options.header()) {
      lines.writeHeader(out.begin('d').body());
      out.end();
    }
  }

  @Override
  public Progress proceed(Output out) {
    for (ByteReader row = rows.next(); row != null; row = rows.next()) {
      if (out.size() >= Conversation.CHUNK_BYTES) {
        return Progress.MORE;
      }
      sentRows++;
      lines.write(row, out.begin('d').body());
      out.end();
    }
    if (!rows.isOver()) {
      return Progress.WAITING;
    }
    out.signal('c');
    out.commandComplete("COPY", sentRows);
    return Progress.DONE;
  }

  @Override
  public long heldBytes() {
    return rows.heldBytes();
  }
}
