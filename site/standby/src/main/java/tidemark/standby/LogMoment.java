package tidemark.standby;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.origin.Backend;
import tidemark.origin.LogSight;
import tidemark.origin.Read;
import tidemark.sql.catalog.Origin;

/**
 * The site's log at one seal.
 *
 * @param redefinedTs no earlier than the last change of anything but rows
 * @param clockMicros the last time of the primary's that it has had, which is mostly a commit's
 */
record LogMoment(Primary primary, long closedTs, long redefinedTs, long clockMicros) {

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
        sight.microsSince(0));
  }
}
