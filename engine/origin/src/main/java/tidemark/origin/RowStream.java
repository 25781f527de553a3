package tidemark.origin;

import tidemark.core.Reply;
import tidemark.sql.ResultRows;

/**
 * The later pages of a large result, all from the snapshot of its first. It lasts for as long as
 * the reply that brought it is wanted.
 */
@FunctionalInterface
public interface RowStream {
  /** Some rows. Only the last page may have none. */
  record Page(ResultRows rows, boolean isLast) {}

  /** Asks for the next page, once the one before has come. An error ends the stream. */
  void next(Reply<Page> reply);
}
