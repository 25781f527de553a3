package tidemark.postgres.mirror;

import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import tidemark.postgres.admin.PlannedStop;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.stream.StreamLimits;
import tidemark.sql.catalog.TakenOut;

/**
 * What to mirror.
 *
 * @param filter may change at any time, and any thread may ask for it
 * @param plannedStop is told of a stop that an operator announces
 * @param takenOut is set by the node, and the next seal takes it up
 */
public record MirrorSettings(
    PostgresUrl url,
    Supplier<TableFilter> filter,
    StreamLimits limits,
    PlannedStop plannedStop,
    AtomicReference<TakenOut> takenOut) {
  public MirrorSettings(
      PostgresUrl url, Supplier<TableFilter> filter, StreamLimits limits, PlannedStop plannedStop) {
    this(url, filter, limits, plannedStop, new AtomicReference<>(TakenOut.NOTHING));
  }

  public MirrorSettings(PostgresUrl url, TableFilter filter, StreamLimits limits) {
    this(url, () -> filter, limits, new PlannedStop());
  }
}
