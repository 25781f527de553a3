package tidemark.origin;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.log.KeyChange;
import tidemark.log.LogPoint;
import tidemark.log.Touch;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Origin;
import tidemark.sql.footprint.TablePart;

/**
 * A cache's log as one read finds it. It tells a session what it may know of the {@link LogPoint}.
 *
 * @param history the cache's own name for the line of commits that it holds
 * @param epoch the last of that line's {@link Epochs}, by which home knows it
 * @param floorTs what the read must reflect, which the log may not have reached yet
 * @param isFloorProved false if it would take a trip home to say how fresh is fresh enough
 * @param early the early changes, if the log is short of the floor and they are whole up to there.
 *     The catalog is then the same at the floor.
 */
public record LogSight(
    UUID history,
    UUID epoch,
    LogPoint point,
    Catalog catalog,
    long floorTs,
    boolean isFloorProved,
    @Nullable LogPoint early) {
  public long closedTs() {
    return point.closedTs();
  }

  public long redefinedTs() {
    return point.redefinedTs();
  }

  /** Whether the catalog may have changed after one timestamp and no later than another. */
  public boolean mayHaveSchemaChange(long afterTs, long throughTs) {
    // A cache that has joined the log again has a catalog of which its log says nothing.
    return catalog.version() > afterTs
        && (catalog.version() <= throughTs || point.mayHaveSchemaChange(afterTs, throughTs));
  }

  /** The log forgets a table that has gone, so only the catalog tells of that. */
  public boolean isUntouchedSince(List<Integer> tables, long ts) {
    for (int table : tables) {
      if (!Touch.stands(table, id -> catalog.tableOfIndex(id) != null)) {
        return false;
      }
    }
    return point.isUntouchedSince(tables, ts);
  }

  public List<Scanned> suspectsAmong(List<Scanned> ranges, long afterTs) {
    return point.suspectsAmong(ranges, afterTs);
  }

  public @Nullable List<KeyChange> missedBy(
      Scanned one, ScanFilters filters, long afterTs, long throughTs) {
    return point.missedBy(one, filters, afterTs, throughTs);
  }

  public @Nullable KeyChange lastChangeOf(int indexId, byte[] key, long afterTs) {
    return point.lastChangeOf(indexId, key, afterTs);
  }

  public boolean isUntouchedSince(TablePart part, long ts) {
    return catalog.tableOfIndex(part.table()) != null && point.isUntouchedSince(part, ts);
  }

  /**
   * Whether no table has been written since a timestamp. It cannot tell unless all are mirrored.
   */
  public boolean isQuietSince(long ts) {
    Origin origin = catalog.origin();
    return point.isQuietSince(ts)
        && origin != null
        && origin.definitions().mirrorsEveryTable()
        && point.isUntouchedSince(
            catalog.tables().stream().map(table -> table.primaryKey().id()).toList(), ts)
        && point.isUntouchedSince(List.of(Touch.RELATIONS), ts);
  }

  /** PostgreSQL's time, if the log has had it since a timestamp; otherwise 0. */
  public long microsSince(long ts) {
    return point.clock().commitTs() > ts ? point.clock().micros() : 0;
  }
}
