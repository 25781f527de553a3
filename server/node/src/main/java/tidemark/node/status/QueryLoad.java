package tidemark.node.status;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * How a read has fared lately. Reads and invalidations are for each second, and calls for all time.
 *
 * @param sql with placeholders where its values were
 * @param invalidatedBy what last made one of its results stale
 * @param p99Ms that of the node where it is worst
 * @param whyNotLocal empty if hardly any call leaves its site
 */
public record QueryLoad(
    String sql,
    long reads,
    long invalidations,
    String invalidatedBy,
    long calls,
    double localShare,
    double p99Ms,
    String whyNotLocal) {
  void writeTo(ByteWriter out) {
    out.string(sql).varLong(reads).varLong(invalidations).string(invalidatedBy).varLong(calls);
    out.int64(Double.doubleToLongBits(localShare)).int64(Double.doubleToLongBits(p99Ms));
    out.string(whyNotLocal);
  }

  static QueryLoad readFrom(ByteReader in) {
    return new QueryLoad(
        in.string(),
        in.varLong(),
        in.varLong(),
        in.string(),
        in.varLong(),
        Double.longBitsToDouble(in.int64()),
        Double.longBitsToDouble(in.int64()),
        in.string());
  }

  QueryLoad plus(QueryLoad other) {
    String cause =
        other.invalidations > invalidations || invalidatedBy.isEmpty()
            ? other.invalidatedBy
            : invalidatedBy;
    double weight = (other.reads + 1.0) / (reads + other.reads + 2);
    return new QueryLoad(
        sql,
        reads + other.reads,
        invalidations + other.invalidations,
        cause,
        calls + other.calls,
        localShare + (other.localShare - localShare) * weight,
        Math.max(p99Ms, other.p99Ms),
        other.localShare < localShare ? other.whyNotLocal : whyNotLocal);
  }

  /** The busiest first. */
  static List<QueryLoad> top(Collection<QueryLoad> queries, int count) {
    return queries.stream()
        .sorted(Comparator.comparingLong(QueryLoad::reads).reversed().thenComparing(QueryLoad::sql))
        .limit(count)
        .toList();
  }
}
