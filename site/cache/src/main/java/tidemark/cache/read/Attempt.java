package tidemark.cache.read;

import java.util.List;
import tidemark.core.SqlException;
import tidemark.results.Fill;
import tidemark.rows.HeldSnapshot.Gap;

/** How a run of a query over held rows ended. */
sealed interface Attempt {
  record Answered(Fill fill) implements Attempt {}

  /** The query itself fails on the rows as they were at a timestamp. */
  record Failed(SqlException error, long ts) implements Attempt {}

  /** The gaps are the rows to gather, if that is this node's job and would help. */
  record Lacking(List<Gap> gaps) implements Attempt {}

  /** It would have kept others waiting. */
  record TooLong() implements Attempt {}
}
