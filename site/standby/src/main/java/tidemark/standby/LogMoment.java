package tidemark.standby;

import java.util.List;
import java.util.UUID;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import tidemark.origin.Backend;
import tidemark.origin.LogSight;
import tidemark.origin.Read;
import tidemark.sql.catalog.Origin;
import tidemark.sql.footprint.Footprint;

/**
 * The site's log at one seal.
 *
 * @param redefinedTs no earlier than the last change of anything but rows
 * @param clockMicros the last time of the primary's that it has had, which is mostly a commit's
 * @param isFresh whether it has every commit that is older than a read may be stale
 * @param isUnstirredSince whether no relation can have come and gone since a seal
 */
record LogMoment(
    Primary primary,
    long closedTs,
    long redefinedTs,
    long clockMicros,
    boolean isFresh,
    LongPredicate isUnstirredSince) {

  /**
   * The run of a server that the log follows.
   *
   * @param walOffset makes a timestamp of a position in its WAL
   */
  record Primary(UUID history, String serverStart, long walOffset) {}

  /** Null unless the node follows PostgreSQL. */
  static @Nullable LogMoment of(Backend backend) {
    LogSight sight = backend.sight(0, Read.MAX_STALENESS_NANOS);
    Origin origin = sight == null ? null : sight.catalog().origin();
    if (sight == null || origin == null) {
      return null;
    }
    return new LogMoment(
        new Primary(sight.history(), origin.definitions().serverStart(), origin.walOffset()),
        sight.closedTs(),
        sight.redefinedTs(),
        sight.microsSince(0),
        sight.isFloorProved() && sight.floorTs() <= sight.closedTs(),
        ts -> sight.isUntouchedSince(List.of(Footprint.NEW_RELATIONS), ts));
  }
}
