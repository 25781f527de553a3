package tidemark.postgres.mirror;

import java.util.function.Supplier;
import tidemark.postgres.admin.PlannedStop;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.catalog.TakeOutList;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.stream.StreamLimits;

/**
 * What to mirror.
 *
 * @param filter may change at any time, and any thread may ask for it
 * @param plannedStop is told of a stop that an operator announces
 * @param takeOutList may change at any time, and the next seal takes that up
 */
public record MirrorSettings(
    PostgresUrl url,
    Supplier<TableFilter> filter,
    StreamLimits limits,
    PlannedStop plannedStop,
    TakeOutList takeOutList) {
  public MirrorSettings(
      PostgresUrl url, Supplier<TableFilter> filter, StreamLimits limits, PlannedStop plannedStop) {
    this(url, filter, limits, plannedStop, TakeOutList.EMPTY);
  }

  public MirrorSettings(PostgresUrl url, TableFilter filter, StreamLimits limits) {
    this(url, () -> filter, limits, new PlannedStop());
  }

  public MirrorSettings with(TakeOutList list) {
    return new MirrorSettings(url, filter, limits, plannedStop, list);
  }
}
