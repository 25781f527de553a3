package tidemark.gateway.lending;

import tidemark.postgres.catalog.NamePatterns;

/**
 * What an operator has said about the pool.
 *
 * @param size the most connections of all home nodes together; 0 for half of PostgreSQL's {@code
 *     max_connections}
 * @param stateless the routines that are vouched to leave nothing in a session
 */
public record PoolSettings(int size, NamePatterns stateless) {
  public static PoolSettings ofSize(int size) {
    return new PoolSettings(size, NamePatterns.NONE);
  }
}
