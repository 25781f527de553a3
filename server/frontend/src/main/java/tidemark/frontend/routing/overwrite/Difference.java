package tidemark.frontend.routing.overwrite;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A change to a table that a read in the site has missed, or may have.
 *
 * @param columns those that it read, and that may have changed
 * @param rows the values that the changed rows are known to have now
 */
record Difference(Kind kind, Layout table, Set<String> columns, Map<String, Set<Object>> rows) {
  enum Kind {
    CHANGED,
    /**
     * It goes with the last, and has the values that were read. A write may find its row by those
     * of them that have come back since the second look, and overwrite the others.
     */
    AS_READ,
    /** A row has left the result. */
    VANISHED,
    /**
     * It goes with another, of a row whose key the result lacks. Its values are only those by which
     * that row would be known again.
     */
    MAYBE_DELETED,
    APPEARED,
    /** A value has changed that is computed from some rows. */
    COMPUTED,
    /** Rows have changed places in a result that is sorted, or may have swapped values. */
    MOVED,
    /** The results have not been compared, so any of these may have happened. */
    UNSEEN;

    boolean mayBeDeletion() {
      return this == VANISHED || this == MAYBE_DELETED || this == UNSEEN;
    }

    boolean mayBeInsertion() {
      return this == APPEARED || this == UNSEEN || this == COMPUTED;
    }
  }

  /** One that stands for several of one kind. */
  static Difference covering(List<Difference> all) {
    Set<String> columns = new HashSet<>();
    Map<String, Set<Object>> rows = new HashMap<>();
    all.getFirst().rows.keySet().forEach(column -> rows.put(column, new HashSet<>()));
    for (Difference each : all) {
      columns.addAll(each.columns);
      rows.keySet().retainAll(each.rows.keySet());
      rows.forEach((column, values) -> values.addAll(each.rows.getOrDefault(column, Set.of())));
    }
    return new Difference(all.getFirst().kind, all.getFirst().table, columns, rows);
  }

  static Difference anyIn(Layout table) {
    return new Difference(Kind.UNSEEN, table, table.columns().keySet(), Map.of());
  }
}
