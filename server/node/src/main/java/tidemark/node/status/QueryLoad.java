package tidemark.node.status;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * How busy a statement is, be that in all or in a second.
 *
 * @param sql with placeholders where its values were
 * @param invalidatedBy what last made one of its results stale
 */
public record QueryLoad(String sql, long reads, long invalidations, String invalidatedBy) {
  void writeTo(ByteWriter out) {
    out.string(sql).varLong(reads).varLong(invalidations).string(invalidatedBy);
  }

  static QueryLoad readFrom(ByteReader in) {
    return new QueryLoad(in.string(), in.varLong(), in.varLong(), in.string());
  }

  QueryLoad plus(QueryLoad other) {
    String cause =
        other.invalidations > invalidations || invalidatedBy.isEmpty()
            ? other.invalidatedBy
            : invalidatedBy;
    return new QueryLoad(sql, reads + other.reads, invalidations + other.invalidations, cause);
  }

  /** The busiest first. */
  static List<QueryLoad> top(Collection<QueryLoad> queries, int count) {
    return queries.stream()
        .sorted(Comparator.comparingLong(QueryLoad::reads).reversed().thenComparing(QueryLoad::sql))
        .limit(count)
        .toList();
  }
}
