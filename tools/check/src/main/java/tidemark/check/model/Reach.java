package tidemark.check.model;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The rows of one table that a statement may read or change, by their keys. It errs wide.
 *
 * @param table its name without the prefix
 * @param first the values of the first column of the key
 * @param slot those of the second, which only items have
 */
public record Reach(String table, Span first, Span slot) {
  private static final String ITEMS = "items";
  private static final String SHELVES = "shelves";
  private static final String RECEIPTS = "receipts";

  /** From one value to another, both included. */
  public record Span(long low, long high) {
    static final Span ALL = new Span(Long.MIN_VALUE, Long.MAX_VALUE);

    static Span around(List<Long> values) {
      return new Span(Collections.min(values), Collections.max(values));
    }

    boolean meets(Span other) {
      return low <= other.high && other.low <= high;
    }
  }

  /** The rows that have these values. Columns outside the key narrow nothing. */
  public static Reach ofRow(String table, Map<String, Long> values) {
    return new Reach(
        table, spanOf(values, table.equals(ITEMS) ? "shelf" : "id"), spanOf(values, "slot"));
  }

  private static Span spanOf(Map<String, Long> values, String column) {
    Long value = values.get(column);
    return value == null ? Span.ALL : new Span(value, value);
  }

  /** Of a join, this gives the items. */
  public static Reach of(Statement s) {
    return switch (s.form()) {
      case POINT, INSERT, PUT, ADD, RETAG, DELETE -> new Reach(ITEMS, span(s, 1), span(s, 2));
      case RANGE -> new Reach(ITEMS, span(s, 1), span(s, 2, 3));
      case MOVE -> new Reach(ITEMS, span(s, 1, 3), span(s, 2, 4));
      case FILTER, LAST_SLOTS, LARGEST -> new Reach(ITEMS, span(s, 1), Span.ALL);
      case TOTAL, FULLEST_SHELVES, DEAREST_ITEMS, FILL, REPRICE, ROTATE_TAGS, SHIFT, CLEAR ->
          new Reach(ITEMS, span(s, 1, 2), Span.ALL);
      case REPRICE_LISTED -> new Reach(ITEMS, Span.around(s.args()), Span.ALL);
      case TAGGED,
          ZONE_JOIN,
          TAG_JOIN,
          CHEAPEST_SHELVES,
          FARTHEST_ITEMS,
          EVERYTHING,
          REPRICE_TAGS ->
          ofRow(ITEMS, Map.of());
      case REZONE -> new Reach(SHELVES, span(s, 1), Span.ALL);
      case BUILD_SHELVES -> ofRow(SHELVES, Map.of());
      case SIGN, RECEIPTS -> new Reach(RECEIPTS, Span.around(s.args()), Span.ALL);
      case ALL_RECEIPTS -> ofRow(RECEIPTS, Map.of());
      case STATUS, CREATE_INDEX, DROP_INDEX -> ofRow("", Map.of());
    };
  }

  private static Span span(Statement s, int... places) {
    return Span.around(IntStream.of(places).mapToObj(place -> s.args().get(place - 1)).toList());
  }

  /** Whether a query may read any of these rows. */
  public static boolean reads(Statement query, Reach rows) {
    return of(query).meets(rows)
        || (rows.table.equals(SHELVES) && query.form().template().contains("check_shelves"));
  }

  public boolean meets(Reach other) {
    return table.equals(other.table) && first.meets(other.first) && slot.meets(other.slot);
  }
}
