package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.sql.RowCursor;

/**
 * Tells the row source which ranges the next table of a join is about to be read in, so that it can
 * find them together. It changes no result.
 */
final class Lookahead {
  /** Few at first, since a limit may end the join early. */
  private static final int FIRST_ROWS = 8;

  private static final int MAX_ROWS = 32;
  private static final int MAX_BYTES = 256 << 10;

  private final Access next;
  private final RowLoader keyColumns;

  private Lookahead(Access next, RowLoader keyColumns) {
    this.next = next;
    this.keyColumns = keyColumns;
  }

  /** Null unless each row of the relation gives one range of the next, with no side effect. */
  static @Nullable Lookahead of(Relation relation, Access next) {
    List<Expr> bounds = next.restrictions().stream().map(Restriction::value).toList();
    BitSet slots = Expr.slotsOf(bounds);
    return next.hasOneRange()
            && slots.intersects(relation.slots())
            && bounds.stream().noneMatch(bound -> bound.depends(Expr.ON_TABLES | Expr.ON_CHANCE))
        ? new Lookahead(next, RowLoader.of(relation, slots))
        : null;
  }

  boolean helps(Run run) {
    return run.source.prefetches(next.index().id());
  }

  /**
   * Announces the ranges of the current row and some after it, and returns how many rows that was.
   * The current row must be loaded afterwards.
   */
  int announce(RowCursor rows, boolean first, Run run) {
    List<KeyRange> ranges = new ArrayList<>(MAX_ROWS);
    RowCursor ahead = rows.preview();
    int count = 0;
    long bytes = 0;
    while (ahead != null
        && count < (first ? FIRST_ROWS : MAX_ROWS)
        && bytes < MAX_BYTES
        && ahead.next()) {
      count++;
      keyColumns.load(ahead.array(), ahead.offset(), ahead.length(), run.slots);
      try {
        KeyRange range = next.onlyRange(run);
        if (range != null) {
          ranges.add(range);
          bytes += range.keyBytes();
        }
      } catch (SqlException ignored) {
        // The join raises it, if it comes to this row.
      }
    }
    run.source.prefetch(ranges);
    return Math.max(1, count);
  }
}
