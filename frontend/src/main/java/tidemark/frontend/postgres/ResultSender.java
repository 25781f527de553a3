package tidemark.frontend.postgres;

import tidemark.core.ByteReader;
import tidemark.frontend.session.Answer;
import tidemark.sql.ResultRows;

/** Sends one Execute's share of a result, no faster than the client takes it. */
final class ResultSender implements Transfer {
  /** Results up to this size keep their bytes, so that the next hit is one copy. */
  private static final int MAX_REMEMBERED_BYTES = 64 << 10;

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
    ByteReader rows = portal.unsent;
    if (rows != null && rows.position() == 0 && isSmall(answer.rows())) {
      sendWhole(answer.rows(), rows, out);
    } else if (rows != null) {
      for (; rows.remaining() > 0 && sentRows < maxRows; sentRows++) {
        if (out.size() >= Conversation.CHUNK_BYTES) {
          return Progress.MORE;
        }
        format.writeRow(rows, out);
      }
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

  private boolean isSmall(ResultRows result) {
    return result.count() < maxRows && result.bytes().length <= MAX_REMEMBERED_BYTES;
  }

  private void sendWhole(ResultRows result, ByteReader rows, Output out) {
    sentRows = result.count();
    ResultRows.Rendering last = result.rendering();
    if (last != null && format.equals(last.format())) {
      out.raw(last.bytes());
      return;
    }
    int start = out.size();
    while (rows.remaining() > 0) {
      format.writeRow(rows, out);
    }
    if (out.size() - start <= MAX_REMEMBERED_BYTES) {
      result.remember(new ResultRows.Rendering(format, out.since(start)));
    }
  }
}
