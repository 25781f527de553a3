package tidemark.disk;

import java.util.concurrent.Executor;

/**
 * A node's disk, and the threads that may wait for it.
 *
 * @param writer runs one task at a time, in order
 * @param readers run queries
 * @param loaders copy rows into memory, which must not wait behind the queries that it would spare
 * @param queueBytes the log and rows that may wait in memory to be written
 */
public record DiskSettings(
    Disk disk, Executor writer, Executor readers, Executor loaders, long queueBytes) {}
