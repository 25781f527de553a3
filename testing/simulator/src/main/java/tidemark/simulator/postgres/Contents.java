package tidemark.simulator.postgres;

import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import tidemark.simulator.postgres.Table.Row;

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

  /** A heap with its table. */
  record Leaf(Table table, Heap heap) {
    List<Row> rows() {
      return table.rows.values().stream()
          .filter(row -> table.heaps.get(table.heapOf(row.get(Table.ID))).equals(heap))
          .toList();
    }
  }

  /** Takes a text that has the leaf's qualified name in it. */
  Leaf leaf(String sql) throws SQLException {
    return leaves()
        .filter(leaf -> sql.contains("\"public\".\"" + leaf.table.nameOf(leaf.heap) + "\""))
        .findAny()
        .orElseThrow(() -> new SQLException("the relation does not exist", "42P01"));
  }

  Optional<Leaf> leaf(long oid) {
    return leaves().filter(leaf -> leaf.heap.oid() == oid).findAny();
  }

  /** An id for a relation or a file, above all that are in use. */
  long newOid() {
    return leaves().mapToLong(leaf -> leaf.heap.file()).max().orElse(16_384) + Table.OID_STEP;
  }

  private Stream<Leaf> leaves() {
    return tables.values().stream()
        .flatMap(table -> table.heaps.stream().map(heap -> new Leaf(table, heap)));
  }
}
