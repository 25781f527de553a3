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

  /**
   * A block is of no use once the log since its snapshot is forgotten. So while rows are coming,
   * the log has a part of the room that they have yet to take.
   */
  long warmingLogBytes(long rowBytes) {
    return Math.clamp((settledRowBytes() - rowBytes) / 2, 0, 512L << 20);
  }

  /** Smaller blocks would spread an index over more nodes, but each costs a fetch and memory. */
  int leastFetchedBytes() {
    return (int) Math.min(memoryBytes >> 15, 32 << 10);
  }

  /** A smaller secondary index comes sooner with its rows than by waiting for the primary one. */
  long leastBytesByKeys() {
    return Math.min(memoryBytes >> 8, 4 << 20);
  }

  /** What held rows are planned to take, and are evicted down to. */
  long settledRowBytes() {
    return percent(72);
  }

  /** What the disk may take just to follow the log. */
  long leastBlockBytes() {
    return memoryBytes / 16;
  }

  /**
   * The disk's hot blocks have what held rows leave of the most that they may take. The less of the
   * reads the disk covers, the more of that goes to results, which save a trip home.
   */
  long blockBytes(long rowBytes, double coveredPart) {
    double part = coveredPart * coveredPart;
    return Math.max(leastBlockBytes(), (long) (part * (double) (overgrownRowBytes() - rowBytes)));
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
