package tidemark.log;

import java.util.List;

/**
 * Tells of the versions of a table's rows that came and went within one seal, and so are in no
 * {@link RowChange}. Only answers that came from PostgreSQL itself can have seen them. A table
 * whose changes net to nothing always has one.
 *
 * <p>Where a row goes from A over B to C, it describes the step from B to C. Whatever differs
 * between A and B differs in that step too, or else in the change from A to C.
 *
 * @param table the id of its primary index
 * @param changedColumns in any such step, as in a {@link RowChange}
 * @param slots the {@link #slotOf} every key on either side of a step; none if they may be any
 */
public record Passing(long commitTs, int table, long changedColumns, List<Integer> slots)
    implements LogRecord {
  static final int SLOTS = 1 << 10;

  /** It is the same for all keys of an index that have the same first column. */
  public static int slotOf(int indexId, byte[] key) {
    return RecentChanges.group(indexId, key) % SLOTS;
  }

  public Passing anywhere() {
    return new Passing(commitTs, table, changedColumns, List.of());
  }
}
