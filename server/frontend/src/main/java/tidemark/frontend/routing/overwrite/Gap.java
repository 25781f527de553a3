package tidemark.frontend.routing.overwrite;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.origin.LogSight;
import tidemark.sql.footprint.Footprint;

/**
 * The part of the log that has every commit which a read may have missed.
 *
 * @param throughTs 0 until the log has brought all of it
 */
record Gap(UUID history, long afterTs, long throughTs) {
  private static final int MAX_KEYS = 256;

  Gap through(long ts) {
    return new Gap(history, afterTs, ts);
  }

  Gap and(Gap other) {
    return new Gap(
        other.history,
        history.equals(other.history) ? Math.min(afterTs, other.afterTs) : 0,
        throughTs == 0 || other.throughTs == 0 ? 0 : Math.max(throughTs, other.throughTs));
  }

  /** Whether the log shows that none of these commits has touched any of some rows. */
  boolean spares(Layout table, Map<String, Set<Object>> rows, @Nullable LogSight sight) {
    if (throughTs == 0
        || sight == null
        || !sight.history().equals(history)
        || sight.closedTs() < throughTs
        || !sight.isUntouchedSince(List.of(table.id() | Footprint.DEFINITION), afterTs)) {
      return false;
    }
    List<List<Object>> prefixes = List.of(List.of());
    for (String name : table.key()) {
      Set<Object> values = rows.getOrDefault(name, Set.of());
      Layout.Field column = table.columns().get(name);
      if (column == null
          || column.type().isTemporal()
          || values.isEmpty()
          || values.size() * prefixes.size() > MAX_KEYS) {
        break;
      }
      prefixes = extended(prefixes, values);
    }
    return !prefixes.getFirst().isEmpty()
        && prefixes.stream()
            .map(prefix -> KeyRange.prefix(table.id(), Keys.of(prefix.toArray())))
            .allMatch(range -> sight.isUntouchedBetween(range, afterTs, throughTs));
  }

  private static List<List<Object>> extended(List<List<Object>> prefixes, Set<Object> values) {
    return prefixes.stream()
        .flatMap(
            prefix ->
                values.stream()
                    .map(last -> Stream.concat(prefix.stream(), Stream.of(last)).toList()))
        .toList();
  }
}
