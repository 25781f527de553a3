package tidemark.sql;

import java.util.List;
import tidemark.core.KeyRange;

/** One snapshot of the tables: the database's, or the rows that a cache holds. */
public interface RowSource {
  /** The whole rows whose keys lie in a range of any index, in key order or its reverse. */
  RowCursor scan(KeyRange range, boolean descending);

  /** Like {@link #scan}, for a range that can hold only the key {@code range.low()}. */
  default RowCursor lookUp(KeyRange range) {
    return scan(range, false);
  }

  /** Whether {@link #prefetch} is worth calling for an index. */
  default boolean prefetches(int indexId) {
    return false;
  }

  /** A hint that these ranges will probably be scanned next. It does not count as reading them. */
  default void prefetch(List<KeyRange> ranges) {}

  /**
   * While this is set the statement can do without what it reads. A source that lacks the rows then
   * throws, and stays fit for use.
   */
  default void setTentative(boolean isTentative) {}

  /**
   * Called after every few thousand rows of a statement's work, joins in memory included. It may
   * throw to end the statement.
   */
  default void checkpoint() {}

  /** Called far more often than that. It may throw, or let other statements have a turn. */
  default void pulse() {}

  /** Told now and then what the statement's sorts, groups and joins hold. It may throw. */
  default void onWorkingBytes(long bytes) {}

  /** Told now and then how large the result has grown, unless that is small. It may throw. */
  default void onResultBytes(long bytes) {}
}
