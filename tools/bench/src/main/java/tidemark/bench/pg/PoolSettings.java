package tidemark.bench.pg;

import java.util.List;

/**
 * How a thread connects.
 *
 * @param maxConnections to one node
 * @param pipeline how many reads that fall due together may share a connection
 */
public record PoolSettings(Login login, List<Sql> statements, int maxConnections, int pipeline) {
  public PoolSettings sharedBy(int threads) {
    return new PoolSettings(login, statements, Math.ceilDiv(maxConnections, threads), pipeline);
  }
}
