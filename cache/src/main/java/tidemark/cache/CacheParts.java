package tidemark.cache;

import tidemark.api.HomeRoute;
import tidemark.core.Scheduler;
import tidemark.home.HomeClient;

/** The parts of a cache node that outlast a rejoin. */
record CacheParts(
    Scheduler scheduler,
    HomeRoute route,
    HomeClient home,
    Neighbours neighbours,
    Placement placement,
    LogWait logWait,
    CacheSettings settings) {}
