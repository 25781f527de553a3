package tidemark.cache;

import java.util.Objects;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.sql.Catalog;
import tidemark.sql.Index;
import tidemark.sql.Table;

/** Puts ranges into words, for {@code EXPLAIN}. */
final class Explanation {
  private Explanation() {}

  static String of(KeyRange range, Catalog catalog) {
    Table table = Objects.requireNonNull(catalog.tableOfIndex(range.indexId()));
    Index index = Objects.requireNonNull(catalog.index(range.indexId()));
    boolean onePartition = index.equals(table.primaryKey()) && Keys.groupLength(range) > 0;
    return "Range: %s by %s from %s to %s; %s"
        .formatted(
            table.name(),
            index.name(),
            Keys.decode(range.low()),
            Keys.decode(range.high()),
            onePartition ? "partition " + Keys.partition(range.low()) : "all 64 partitions");
  }
}
