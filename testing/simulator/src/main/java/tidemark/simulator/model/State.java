package tidemark.simulator.model;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;

/** The model's whole database at one time. It is immutable. */
public final class State {
  public static final State EMPTY = new State(Map.of());

  /**
   * A table's rows, by key.
   *
   * @param addedDefaults the value that every row has in each column added since its creation
   */
  record Contents(NavigableMap<Long, @Nullable Long[]> rows, List<Long> addedDefaults) {}

  private final Map<String, Contents> tables;

  private State(Map<String, Contents> tables) {
    this.tables = tables;
  }

  boolean has(TableShape table) {
    return tables.containsKey(table.name());
  }

  Contents of(TableShape table) {
    Contents contents = tables.get(table.name());
    if (contents == null) {
      throw new SqlException("42P01", "no table " + table.name());
    }
    return contents;
  }

  /** Null drops the table. */
  State with(TableShape table, @Nullable Contents contents) {
    Map<String, Contents> next = new HashMap<>(tables);
    next.compute(table.name(), (_, _) -> contents);
    return new State(next);
  }

  /** Throws 23505 if the rows break a key. */
  State withRows(TableShape table, Collection<@Nullable Long[]> rows) {
    TreeMap<Long, @Nullable Long[]> byKey = new TreeMap<>();
    Set<Long> uniques = new HashSet<>();
    for (@Nullable Long[] row : rows) {
      Long unique = table.unique() ? row[TableShape.U] : null;
      if (byKey.put(table.key(row), row) != null || (unique != null && !uniques.add(unique))) {
        throw new SqlException("23505", "duplicate key in " + table.name());
      }
    }
    return with(table, new Contents(byKey, of(table).addedDefaults()));
  }

  public boolean hasSameData(State other) {
    return describe().equals(other.describe());
  }

  private Map<String, Object> describe() {
    Map<String, Object> description = new HashMap<>();
    tables.forEach(
        (name, contents) ->
            description.put(
                name,
                List.of(
                    contents.addedDefaults,
                    contents.rows.values().stream().map(Arrays::asList).toList())));
    return description;
  }
}
