package tidemark.frontend.routing.overwrite;

import java.util.Map;
import java.util.Set;
import tidemark.sql.catalog.Reaction;

/**
 * A use of a relation, which may set off its {@link Reaction}s.
 *
 * @param events as a reaction has them
 * @param columns those that an update sets; none if it may set any
 * @param rows the values to which its rows are confined
 */
record Change(String relation, int events, Set<String> columns, Map<String, Set<Object>> rows) {
  static Change anywhereIn(String relation, int events) {
    return new Change(relation, events, Set.of(), Map.of());
  }

  boolean is(int event) {
    return (events & event) != 0;
  }
}
