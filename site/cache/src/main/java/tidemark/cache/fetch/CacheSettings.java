package tidemark.cache.fetch;

import java.util.Set;

/**
 * What an operator chooses for a cache node.
 *
 * @param memoryBytes for results, held rows and the recent log together
 * @param pinnedTables fetched ahead at once, before any other
 * @param excludedTables never held as rows, though results that read them are still kept
 * @param holdRows false makes the node a plain result cache
 */
public record CacheSettings(
    long memoryBytes, Set<String> pinnedTables, Set<String> excludedTables, boolean holdRows) {

  /** The part of the memory that keeps the recent log. */
  long logBytes() {
    return Math.min(memoryBytes / 16, 64L << 20);
  }

  /** What held rows are planned to take, and are evicted down to. */
  long settledRowBytes() {
    return percent(72);
  }

  /** What the disk may take just to follow the log. */
  long leastBlockBytes() {
    return memoryBytes / 16;
  }

  /** The disk's hot blocks have what held rows leave of the most that they may take. */
  long blockBytes(long rowBytes) {
    return Math.max(leastBlockBytes(), overgrownRowBytes() - rowBytes);
  }

  /** Blocks hold more for their memory, so rows that were not planned keep out of their way. */
  long rowBytesBeside(long blockBytes) {
    return Math.clamp(
        overgrownRowBytes() - blockBytes - leastBlockBytes(),
        settledRowBytes() / 4,
        settledRowBytes());
  }

  /** Above this nothing more is fetched ahead. */
  long crowdedRowBytes() {
    return percent(76);
  }

  /** Above this no rows are taken in. */
  long maxRowBytes() {
    return percent(80);
  }

  /** Above this, which only inserts can reach, planned rows are evicted too. */
  long overgrownRowBytes() {
    return percent(84);
  }

  /** Results have whatever rows and the log leave. */
  long resultBytes(long rowBytes) {
    return Math.max(0, memoryBytes - logBytes() - rowBytes);
  }

  private long percent(int part) {
    return memoryBytes / 100 * part;
  }
}
