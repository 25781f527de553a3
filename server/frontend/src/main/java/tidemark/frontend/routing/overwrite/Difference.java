package tidemark.frontend.routing.overwrite;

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
    /** A row has left the result. */
    VANISHED,
    APPEARED,
    /** A value has changed that is computed from some rows. */
    COMPUTED,
    /** The results have not been compared, so any of these may have happened. */
    UNSEEN;

    boolean mayBeDeletion() {
      return this == VANISHED || this == UNSEEN;
    }

    boolean mayBeInsertion() {
      return this == APPEARED || this == UNSEEN || this == COMPUTED;
    }
  }

  static Difference anyIn(Layout table) {
    return new Difference(Kind.UNSEEN, table, table.columns().keySet(), Map.of());
  }
}
