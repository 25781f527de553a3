package tidemark.cache.fetch;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tidemark.cache.placement.Neighbours;
import tidemark.cache.placement.Placement;
import tidemark.core.Scheduler;
import tidemark.disk.DiskTier;
import tidemark.protocol.HomeClient;
import tidemark.protocol.HomeRoute;

/**
 * The parts of a cache node that outlast a rejoin.
 *
 * @param workers threads for queries that run long
 * @param disk null if the node keeps nothing on disk
 */
public record CacheParts(
    Scheduler scheduler,
    Executor workers,
    HomeRoute route,
    HomeClient home,
    Neighbours neighbours,
    Placement placement,
    LogWait logWait,
    @Nullable DiskTier disk,
    CacheSettings settings) {}
