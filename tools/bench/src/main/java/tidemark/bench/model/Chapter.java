package tidemark.bench.model;

import java.util.List;

/**
 * The next stretch of all generators' writes, in commit order.
 *
 * @param completeThrough no later chapter has a write at or below this timestamp
 * @param highestSeen the highest timestamp that any generator has met
 * @param highestConfirmed the highest commit confirmed to any generator
 */
public record Chapter(
    List<Commit> commits, long completeThrough, long highestSeen, long highestConfirmed) {
  public boolean isLast() {
    return completeThrough == Long.MAX_VALUE;
  }
}
