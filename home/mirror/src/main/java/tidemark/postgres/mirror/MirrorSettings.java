package tidemark.postgres.mirror;

import java.util.function.Supplier;
import tidemark.postgres.admin.PlannedStop;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.stream.StreamLimits;

/**
 * What to mirror.
 *
 * @param filter may change at any time, and any thread may ask for it
 * @param plannedStop is told of a stop that an operator announces
 */
public record MirrorSettings(
    PostgresUrl url, Supplier<TableFilter> filter, StreamLimits limits, PlannedStop plannedStop) {
  public MirrorSettings(PostgresUrl url, TableFilter filter, StreamLimits limits) {
    this(url, () -> filter, limits, new PlannedStop());
  }
}
