package tidemark.frontend.routing.overwrite;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.SqlType;
import tidemark.origin.LogSight;
import tidemark.sql.footprint.Footprint;

/**
 * The part of the log that has every commit which a read may have missed.
 *
 * @param throughTs 0 until the log has brought all of it
 * @param isFromPostgres whether the read may have seen a version that no seal has
 */
record Gap(UUID history, long afterTs, long throughTs, boolean isFromPostgres) {
  Gap through(long ts) {
    return new Gap(history, afterTs, ts, isFromPostgres);
  }

  Gap and(Gap other) {
    return new Gap(
        other.history,
        history.equals(other.history) ? Math.min(afterTs, other.afterTs) : 0,
        throughTs == 0 || other.throughTs == 0 ? 0 : Math.max(throughTs, other.throughTs),
        isFromPostgres || other.isFromPostgres);
  }

  /** Whether a log that has all of these commits shows that none has changed a relation. */
  boolean lacksMigrations(LogSight sight) {
    return sight.history().equals(history)
        && sight.redefinedTs() <= afterTs
        && sight.isUntouchedSince(List.of(Footprint.NEW_RELATIONS), afterTs);
  }

  /** Whether the log shows that none of these commits has touched any of some rows. */
  boolean spares(Layout table, Map<String, Set<Object>> rows, @Nullable LogSight sight) {
    if (sight == null || !isShownBy(sight, table)) {
      return false;
    }
    for (int length = exactColumnsOf(table); length > 0; length--) {
      List<List<Object>> prefixes = table.prefixesIn(rows, length);
      if (prefixes != null) {
        return prefixes.stream()
            .map(prefix -> KeyRange.prefix(table.id(), Keys.of(prefix.toArray())))
            .allMatch(range -> sight.isUntouchedBetween(range, afterTs, throughTs, isFromPostgres));
      }
    }
    return false;
  }

  /** The keys of all the rows that these commits have touched; null if the log cannot tell. */
  @Nullable KeyPrints touchedIn(Layout table, @Nullable LogSight sight) {
    if (sight == null || !isShownBy(sight, table) || exactColumnsOf(table) < table.key().size()) {
      return null;
    }
    List<byte[]> keys = sight.keysTouchedBetween(table.id(), afterTs, throughTs);
    return keys == null ? null : KeyPrints.ofEncoded(table, keys);
  }

  private boolean isShownBy(LogSight sight, Layout table) {
    return throughTs != 0
        && sight.history().equals(history)
        && sight.closedTs() >= throughTs
        && sight.isUntouchedSince(List.of(table.id() | Footprint.DEFINITION), afterTs);
  }

  private static int exactColumnsOf(Layout table) {
    return (int) table.key().stream().map(table.columns()::get).takeWhile(Gap::isExact).count();
  }

  /** A column may round the time that it is given. */
  private static boolean isExact(Layout.@Nullable Field column) {
    return column != null && (column.type() == SqlType.DATE || !column.type().isTemporal());
  }
}
