package tidemark.sql;

/**
 * Tells which rows of its ranges one call depends on. It may claim too many, never too few. It is
 * for one thread at a time.
 */
public interface ScanFilters {
  /** The columns that a scan uses, a bit each. The top bit stands for column 63 and all later. */
  long columns(int scan);

  /** Some of the columns that have one value in all the rows that a scan keeps. */
  default long pinnedColumns(int scan) {
    return 0;
  }

  /** False only if two rows are the same in all the scan's columns, whatever their bits say. */
  default boolean mayTellApart(int scan, byte[] before, byte[] after) {
    return true;
  }

  /** False only if the scan certainly discards this row. Never throws. */
  boolean mayKeep(int scan, byte[] row, int offset, int length);
}
