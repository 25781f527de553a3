package tidemark.cache.fetch;

import tidemark.cache.placement.Neighbours;
import tidemark.cache.placement.Placement;
import tidemark.core.Scheduler;
import tidemark.protocol.HomeClient;
import tidemark.protocol.HomeRoute;

/** The parts of a cache node that outlast a rejoin. */
public record CacheParts(
    Scheduler scheduler,
    HomeRoute route,
    HomeClient home,
    Neighbours neighbours,
    Placement placement,
    LogWait logWait,
    CacheSettings settings) {}
