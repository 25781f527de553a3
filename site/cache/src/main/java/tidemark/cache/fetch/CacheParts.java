package tidemark.cache.fetch;

import java.util.concurrent.Executor;
import tidemark.cache.placement.Neighbours;
import tidemark.cache.placement.Placement;
import tidemark.core.Scheduler;
import tidemark.protocol.HomeClient;
import tidemark.protocol.HomeRoute;

/**
 * The parts of a cache node that outlast a rejoin.
 *
 * @param workers threads for queries that run long
 */
public record CacheParts(
    Scheduler scheduler,
    Executor workers,
    HomeRoute route,
    HomeClient home,
    Neighbours neighbours,
    Placement placement,
    LogWait logWait,
    CacheSettings settings) {}
