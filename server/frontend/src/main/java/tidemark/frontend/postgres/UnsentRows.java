package tidemark.frontend.postgres;

import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.frontend.session.Answer;
import tidemark.frontend.session.LaterRows;
import tidemark.sql.ResultRows;

/** The rows of an answer that are still to be sent. It holds one page of them at a time. */
final class UnsentRows {
  private final @Nullable LaterRows later;
  private ByteReader page;

  UnsentRows(Answer answer) {
    later = answer.later();
    page = new ByteReader(answer.rows().bytes());
  }

  /** A reader that stands at the next row. Null if there is none, or none yet. */
  @Nullable ByteReader next() {
    while (page.remaining() == 0) {
      ResultRows rows = later == null || later.isOver() ? null : later.next();
      if (rows == null) {
        return null;
      }
      page = new ByteReader(rows.bytes());
    }
    return page;
  }

  boolean isOver() {
    return page.remaining() == 0 && (later == null || later.isOver());
  }

  void close() {
    if (later != null) {
      later.close();
    }
  }

  long heldBytes() {
    return page.array().length;
  }
}
