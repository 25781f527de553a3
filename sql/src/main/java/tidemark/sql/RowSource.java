package tidemark.sql;

import tidemark.core.KeyRange;

/** One snapshot of the tables: the database's, or the rows that a cache holds. */
public interface RowSource {
  /** The whole rows whose keys lie in a range of any index, in key order or its reverse. */
  RowCursor scan(KeyRange range, boolean descending);

  /** Like {@link #scan}, for a range that can hold only the key {@code range.low()}. */
  default RowCursor lookUp(KeyRange range) {
    return scan(range, false);
  }

  /**
   * Called after every few thousand rows of a statement's work, joins in memory included. It may
   * throw to end the statement.
   */
  default void checkpoint() {}
}
