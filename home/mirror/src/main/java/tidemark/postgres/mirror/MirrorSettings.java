package tidemark.postgres.mirror;

import java.util.function.Supplier;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.stream.StreamLimits;

/**
 * What to mirror.
 *
 * @param filter may change at any time, and any thread may ask for it
 */
public record MirrorSettings(PostgresUrl url, Supplier<TableFilter> filter, StreamLimits limits) {
  public MirrorSettings(PostgresUrl url, TableFilter filter, StreamLimits limits) {
    this(url, () -> filter, limits);
  }
}
