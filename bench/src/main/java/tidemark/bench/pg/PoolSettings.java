package tidemark.bench.pg;

import java.util.List;

/**
 * How a thread connects.
 *
 * @param maxConnections to one node, from one thread
 * @param pipeline how many reads that fall due together may share a connection
 */
public record PoolSettings(Login login, List<Sql> statements, int maxConnections, int pipeline) {}
