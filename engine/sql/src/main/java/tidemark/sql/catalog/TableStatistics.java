package tidemark.sql.catalog;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * What the planner is told of a table's contents. It has no value from any row, so it gives away
 * nothing that a role may not read.
 *
 * @param columns by position. Those beyond its end are unknown
 */
public record TableStatistics(long rows, List<Spread> columns) {
  /** Every plan for a table that is smaller than this is cheap. */
  private static final long FEW_ROWS = 250;

  /** For a table that has not been counted yet. */
  public static final TableStatistics SMALL = new TableStatistics(FEW_ROWS, List.of());

  private static final long FEW_VALUES = 10;
  private static final int FACTOR = 4;

  /**
   * How a column's values are spread.
   *
   * @param values how many different ones it has besides null; 0 if that is unknown
   */
  public record Spread(long values, int nullPercent) {
    public static final Spread UNKNOWN = new Spread(0, 0);
  }

  public Spread column(int position) {
    return position < columns.size() ? columns.get(position) : Spread.UNKNOWN;
  }

  /** Whether plans that were made with the other figures are likely to be as good with these. */
  public boolean isCloseTo(TableStatistics other) {
    boolean isClose = areClose(rows, other.rows, FEW_ROWS);
    boolean isSmall = Math.max(rows, other.rows) < FACTOR * FEW_ROWS;
    for (int i = 0; isClose && !isSmall && i < columns.size(); i++) {
      long own = column(i).values;
      long earlier = other.column(i).values;
      isClose = own == 0 || (earlier != 0 && areClose(own, earlier, FEW_VALUES));
    }
    return isClose;
  }

  private static boolean areClose(long one, long other, long few) {
    return Math.max(one, other) < FACTOR * Math.max(few, Math.min(one, other));
  }

  void writeTo(ByteWriter out) {
    out.varLong(rows).list(columns, (each, to) -> to.varLong(each.values).int8(each.nullPercent));
  }

  static TableStatistics readFrom(ByteReader in) {
    return new TableStatistics(
        in.varLong(), in.list(from -> new Spread(from.varLong(), from.int8())));
  }
}
