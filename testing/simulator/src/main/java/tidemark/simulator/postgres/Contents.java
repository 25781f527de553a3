package tidemark.simulator.postgres;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;

/**
 * The whole database at one moment.
 *
 * @param catalogVersion the last transaction to have changed the catalog
 * @param namesVersion the last to have made or renamed a table
 * @param triggersVersion the last to have made or dropped a trigger
 */
public record Contents(
    SortedMap<String, Table> tables, long catalogVersion, long namesVersion, long triggersVersion) {
  public static final List<String> NAMES = List.of("t0", "t1", "t2");
  public static final int KEYS = 8;

  Table table(String name) {
    return Objects.requireNonNull(tables.get(name), name);
  }

  Optional<Table> table(long oid) {
    return tables.values().stream().filter(table -> table.oid == oid).findAny();
  }
}
