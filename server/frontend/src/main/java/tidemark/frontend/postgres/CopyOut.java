package tidemark.frontend.postgres;

import java.time.ZoneId;
import tidemark.core.ByteReader;
import tidemark.frontend.copy.LineWriter;
import tidemark.frontend.session.Answer;
import tidemark.frontend.wire.Output;
import tidemark.sql.syntax.Statement;

/** {@code COPY ... TO STDOUT}: a CopyData for each row. */
final class CopyOut implements Transfer {
  private final Answer answer;
  private final ByteReader rows;
  private final LineWriter lines;

  CopyOut(Answer answer, Statement.CopyOptions options, ZoneId zone, Output out) {
    this.answer = answer;
    rows = new ByteReader(answer.rows().bytes());
    lines = new LineWriter(options, answer.columns(), zone);
    out.copyResponse('H', answer.columns().size());
    if (options.header()) {
      lines.writeHeader(out.begin('d').body());
      out.end();
    }
  }

  @Override
  public Progress proceed(Output out) {
    while (rows.remaining() > 0) {
      if (out.size() >= Conversation.CHUNK_BYTES) {
        return Progress.MORE;
      }
      lines.write(rows, out.begin('d').body());
      out.end();
    }
    out.signal('c');
    out.commandComplete("COPY", answer.rows().count());
    return Progress.DONE;
  }

  @Override
  public long heldBytes() {
    return rows.array().length;
  }
}
