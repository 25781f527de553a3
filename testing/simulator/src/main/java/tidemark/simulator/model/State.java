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

/** The model's whole database at one time. It is immutable. */
public final class State {
  public static final State EMPTY = new State(Map.of());

  /** A table's rows, by key. A row's cells are in the order of {@link TableShape#COLUMNS}. */
  record Contents(NavigableMap<Long, @Nullable Long[]> rows, Layout layout) {}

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
      throw new Failure("42P01");
    }
    return contents;
  }

  /** For a table that is missing, any type that the column can have. */
  ValueType type(TableShape table, int column) {
    return has(table) ? table.type(column, of(table).layout()) : table.spelling(column);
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
        throw new Failure("23505");
      }
    }
    return with(table, new Contents(byKey, of(table).layout()));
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
                    contents.layout,
                    contents.rows.values().stream().map(Arrays::asList).toList())));
    return description;
  }
}
