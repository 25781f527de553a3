package tidemark.frontend.postgres;

import java.util.Objects;
import tidemark.core.ByteReader;
import tidemark.frontend.session.Answer;
import tidemark.frontend.wire.Output;
import tidemark.frontend.wire.RowFormat;

/** Sends one Execute's share of a result, no faster than the client takes it. */
final class ResultSender implements Transfer {

  private final Portal portal;
  private final Answer answer;
  private final RowFormat format;
  private final long maxRows;
  private long sentRows;

  ResultSender(Portal portal, Answer answer, RowFormat format, long maxRows) {
    this.portal = portal;
    this.answer = answer;
    this.format = format;
    this.maxRows = maxRows;
  }

  @Override
  public Progress proceed(Output out) {
    UnsentRows rows = Objects.requireNonNull(portal.unsent);
    for (; sentRows < maxRows; sentRows++) {
      ByteReader row = rows.next();
      if (row == null && rows.isOver()) {
        break;
      }
      if (row == null) {
        return Progress.WAITING;
      }
      if (out.size() >= Conversation.CHUNK_BYTES) {
        return Progress.MORE;
      }
      format.writeRow(row, out);
    }
    if (sentRows == maxRows) {
      out.signal('s');
      return Progress.DONE;
    }
    portal.finish();
    boolean countsRowsSent = answer.count() != Answer.NO_COUNT && answer.tag().equals("SELECT");
    out.commandComplete(answer.tag(), countsRowsSent ? sentRows : answer.count());
    return Progress.DONE;
  }
}
