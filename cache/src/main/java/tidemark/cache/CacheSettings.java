package tidemark.cache;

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
}
