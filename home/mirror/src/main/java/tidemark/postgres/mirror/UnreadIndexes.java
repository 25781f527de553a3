package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.Followable.IndexKey;
import tidemark.postgres.connect.Link;

/**
 * Finds the indexes that are not worth a whole copy of their table: PostgreSQL has searched the
 * table often, and never by them. A query that needs one is passed through, which shows here.
 */
final class UnreadIndexes {
  /** With fewer, the statistics say too little of what the application reads. */
  private static final long MIN_SCANS = 100_000;

  /** An index that starts with an expression has an empty name here. */
  private static final String SCANS =
      """
      SELECT indrelid, coalesce(attname, ''), pg_stat_get_numscans(indexrelid)
      FROM pg_index LEFT JOIN pg_attribute ON (attrelid, attnum) = (indrelid, indkey[0])
      WHERE indrelid = ANY (?::oid[])
      """;

  private record Scans(long leaf, String firstColumn, long count) {}

  private final Map<Long, List<Scans>> byLeaf;

  /** It asks nothing unless one of the tables is large, and has a secondary index. */
  UnreadIndexes(Link link, Collection<Followable> tables) {
    long[] leaves =
        tables.stream()
            .filter(table -> table.keys().size() > 1)
            .filter(table -> table.leaves().stream().anyMatch(leaf -> leaf.table().isLarge()))
            .flatMap(table -> table.leaves().stream())
            .mapToLong(leaf -> leaf.table().oid())
            .toArray();
    byLeaf = leaves.length == 0 ? Map.of() : read(link, leaves);
  }

  private static Map<Long, List<Scans>> read(Link link, long[] leaves) {
    try {
      return link
          .list(
              SCANS,
              row -> new Scans(row.getLong(1), row.getString(2), row.getLong(3)),
              (Object) leaves)
          .stream()
          .collect(Collectors.groupingBy(Scans::leaf));
    } catch (SQLException _) {
      // Every index is then wanted, and the next seal meets the same trouble.
      return Map.of();
    }
  }

  /** One of the store's indexes may stand for several that start alike, so they count together. */
  Set<IndexKey> of(Followable table) {
    Map<String, Long> counts = new HashMap<>();
    for (Followable.Leaf leaf : table.leaves()) {
      for (Scans scans : byLeaf.getOrDefault(leaf.table().oid(), List.of())) {
        counts.merge(scans.firstColumn, scans.count, Long::sum);
      }
    }
    if (counts.values().stream().mapToLong(Long::longValue).sum() < MIN_SCANS) {
      return Set.of();
    }
    return table.keys().stream()
        .skip(1)
        .filter(key -> key.forms().getFirst().isPlain())
        .filter(
            key -> {
              String name = table.columns().get(key.columns().getFirst()).column().name();
              return counts.getOrDefault(name, -1L) == 0;
            })
        .collect(Collectors.toSet());
  }
}
