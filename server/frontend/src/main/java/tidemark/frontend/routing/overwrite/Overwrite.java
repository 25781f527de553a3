package tidemark.frontend.routing.overwrite;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * What a statement may put in the place of a table's values, whatever those are by then.
 *
 * @param table its name without its schema, or {@link #ANY_TABLE}
 * @param columns those that it sets with no regard to their values
 * @param rows the values to which its rows are confined
 * @param stamps the times that it gives to columns which record when a row was last changed
 */
record Overwrite(
    Kind kind,
    String table,
    Set<String> columns,
    Map<String, Set<Object>> rows,
    Map<String, Long> stamps) {
  static final String ANY_TABLE = "";

  /** What code does that the site cannot read. */
  static final Overwrite ANYTHING = wholeRows(Kind.REPLACE, ANY_TABLE, Map.of());

  enum Kind {
    UPDATE,
    /** The update of an {@code ON CONFLICT}, which meets rows that nobody has seen. */
    UPSERT,
    /** It may remove or change all of a row. */
    REPLACE,
    /** It overwrites nothing but the deletion of a row that was read. */
    INSERT
  }

  static Overwrite wholeRows(Kind kind, String table, Map<String, Set<Object>> rows) {
    return new Overwrite(kind, table, Set.of(), rows, Map.of());
  }

  boolean isOfAnyTable() {
    return table.equals(ANY_TABLE);
  }

  /** Whether it may undo a change that a read has missed. */
  boolean undoes(Difference missed) {
    if ((!isOfAnyTable() && !table.equals(missed.table().name()))
        || !Conditions.mayMeet(rows, missed.rows())) {
      return false;
    } else if (missed.kind() == Difference.Kind.AS_READ) {
      return undoesUnchecked(missed);
    }
    return switch (kind) {
      case REPLACE -> missed.kind() != Difference.Kind.MAYBE_DELETED;
      case INSERT -> missed.kind().mayBeDeletion();
      case UPSERT -> missed.kind().mayBeInsertion() || setsAny(missed);
      case UPDATE -> setsAny(missed);
    };
  }

  /** What a condition checks is as it was read, or no row matches. A version never comes back. */
  private boolean undoesUnchecked(Difference missed) {
    Set<String> unchecked = new HashSet<>(missed.columns());
    for (Map.Entry<String, Set<Object>> condition : rows.entrySet()) {
      Layout.Field column = missed.table().columns().get(condition.getKey());
      if (column != null && column.isVersion() && unchecked.contains(column.name())) {
        return false;
      } else if (condition.getValue().size() == 1) {
        unchecked.remove(condition.getKey());
      }
    }
    return !unchecked.isEmpty()
        && undoes(
            new Difference(Difference.Kind.CHANGED, missed.table(), unchecked, missed.rows()));
  }

  private boolean setsAny(Difference missed) {
    return missed.columns().stream()
        .anyMatch(column -> columns.contains(column) || turnsBack(column, missed));
  }

  private boolean turnsBack(String column, Difference missed) {
    Long stamp = stamps.get(column);
    boolean isUnknown =
        !missed.rows().containsKey(column)
            && (missed.kind() == Difference.Kind.CHANGED
                || missed.kind() == Difference.Kind.COMPUTED);
    return stamp != null
        && (missed.kind() == Difference.Kind.UNSEEN
            || isUnknown
            || missed.rows().getOrDefault(column, Set.of()).stream()
                .anyMatch(newer -> newer instanceof Long time && time > stamp));
  }
}
