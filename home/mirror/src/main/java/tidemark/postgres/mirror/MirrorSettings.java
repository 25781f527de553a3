package tidemark.postgres.mirror;

import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.stream.StreamLimits;

/** What to mirror. */
public record MirrorSettings(PostgresUrl url, TableFilter filter, StreamLimits limits) {}
