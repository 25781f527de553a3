package tidemark.session.requests;

import org.jspecify.annotations.Nullable;
import tidemark.origin.RowStream;
import tidemark.sql.ResultRows;

/**
 * The rows of a large result after its first page. They are to be had until the transaction ends.
 */
public final class LaterRows {
  private final RowStream stream;
  private final Runnable wake;
  private final Runnable onClose;
  private @Nullable Pending<RowStream.Page> asked;
  private boolean isOver;

  public LaterRows(RowStream stream, Runnable wake, Runnable onClose) {
    this.stream = stream;
    this.wake = wake;
    this.onClose = onClose;
  }

  public boolean isOver() {
    return isOver;
  }

  /** The next page, or null while the session waits for it. */
  public @Nullable ResultRows next() {
    if (asked == null) {
      asked = new Pending<>();
      stream.next(asked);
    }
    if (!asked.isDoneOr(wake)) {
      return null;
    }
    RowStream.Page page = asked.get();
    asked = null;
    if (page.isLast()) {
      close();
    }
    return page.rows();
  }

  /** Stops the query, if it is still running. */
  public void close() {
    isOver = true;
    onClose.run();
  }
}
