package tidemark.origin;

import java.util.UUID;
import tidemark.log.LogPoint;
import tidemark.sql.catalog.Catalog;

/**
 * A cache's log as one read finds it.
 *
 * @param floorTs what the read must reflect, which the log may not have reached yet
 * @param isFloorProved false if it would take a trip home to say how fresh is fresh enough
 */
public record LogSight(
    UUID history, LogPoint point, Catalog catalog, long floorTs, boolean isFloorProved) {}
