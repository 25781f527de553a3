package tidemark.origin;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlException;

/** Pages that have come and are not yet taken. One thread owns it. */
public final class PageQueue implements RowStream {
  private final ArrayDeque<Page> pages = new ArrayDeque<>();
  private final Runnable onTaken;
  private @Nullable Reply<Page> waiter;
  private @Nullable SqlException error;
  private long bytes;

  public PageQueue(Runnable onTaken) {
    this.onTaken = onTaken;
  }

  public void add(Page page) {
    pages.add(page);
    bytes += page.rows().bytes().length;
    serve();
  }

  /** The error follows the pages that have come. */
  public void fail(SqlException cause) {
    error = cause;
    serve();
  }

  public long bytes() {
    return bytes;
  }

  @Override
  public void next(Reply<Page> reply) {
    waiter = reply;
    serve();
  }

  private void serve() {
    Reply<Page> reply = waiter;
    if (reply != null && !pages.isEmpty()) {
      waiter = null;
      Page page = pages.remove();
      bytes -= page.rows().bytes().length;
      onTaken.run();
      reply.succeed(page);
    } else if (reply != null && error != null) {
      waiter = null;
      reply.fail(error);
    }
  }
}
