package tidemark.cli.fit;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.TableVerdict;
import tidemark.postgres.connect.Link;

/** The room that the mirrored rows take at a home node before compression, so it errs high. */
final class DiskForecast {
  /** A row's header and pointer in PostgreSQL, which the mirror does without. */
  private static final int HEAP_OVERHEAD_BYTES = 28;

  private static final int KEY_BYTES = 16;

  /** A secondary index holds a copy of a narrower row, and refers to any other. */
  private static final int NARROW_BYTES = 256;

  /** Of a table whose rows PostgreSQL has not counted. */
  private static final int ASSUMED_ROW_BYTES = 128;

  private static final String SIZES =
      """
      SELECT oid, greatest(reltuples, pg_stat_get_live_tuples(oid))::int8, pg_relation_size(oid),
        pg_relation_size(nullif(reltoastrelid, 0))
      FROM pg_class WHERE oid = ANY (?::oid[])
      """;

  private DiskForecast() {}

  static long bytes(Link link, List<TableVerdict> verdicts) throws SQLException {
    Map<Long, Integer> indexesByLeaf = new HashMap<>();
    for (TableVerdict verdict : verdicts) {
      if (verdict instanceof Followable table) {
        table.leaves().forEach(leaf -> indexesByLeaf.put(leaf.table().oid(), table.keys().size()));
      }
    }
    long[] leaves = indexesByLeaf.keySet().stream().mapToLong(Long::longValue).toArray();
    return link
        .list(
            SIZES,
            row ->
                bytesOf(
                        row.getLong(2),
                        row.getLong(3),
                        Objects.requireNonNull(indexesByLeaf.get(row.getLong(1))))
                    + row.getLong(4),
            (Object) leaves)
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private static long bytesOf(long countedRows, long heapBytes, int indexes) {
    long rows = countedRows > 0 ? countedRows : heapBytes / ASSUMED_ROW_BYTES;
    long width = rows == 0 ? 0 : Math.max(0, heapBytes / rows - HEAP_OVERHEAD_BYTES);
    long secondary = KEY_BYTES + (width < NARROW_BYTES ? width : KEY_BYTES);
    return rows * (KEY_BYTES + width + (indexes - 1) * secondary);
  }
}
