package tidemark.store.rows;

/**
 * The sizes at which the database changes its ways. Tests shrink them to reach those ways cheaply.
 *
 * @param inlineRows how many rows a part may touch in the sequencer before it moves to a worker
 * @param bulkRows how many changed rows of one table a commit lists in the log
 * @param chunkBytes the size of the pieces in which a large commit's rows are replicated
 * @param transactionBytes the memory that one transaction may hold; all together get a quarter as
 *     much again
 * @param keptLogMicros how long frames are kept
 * @param keptLogBytes how many bytes of frames are kept
 */
public record StoreLimits(
    int inlineRows,
    int bulkRows,
    int chunkBytes,
    long transactionBytes,
    long keptLogMicros,
    long keptLogBytes) {

  public static final StoreLimits DEFAULT =
      new StoreLimits(
          600, 2_000, 256 << 10, Runtime.getRuntime().maxMemory() / 4, 300_000_000, 512 << 20);

  /** Long enough for a cache that was down for hours to keep the rows on its disk. */
  private static final long DISK_LOG_MICROS = 6 * 3_600_000_000L;

  /**
   * The defaults for a replica whose disk has this much free, of which the log may take a tenth.
   */
  public static StoreLimits onDisk(long freeBytes) {
    return new StoreLimits(
        DEFAULT.inlineRows,
        DEFAULT.bulkRows,
        DEFAULT.chunkBytes,
        DEFAULT.transactionBytes,
        DISK_LOG_MICROS,
        Math.clamp(freeBytes / 10, DEFAULT.keptLogBytes, 8L << 30));
  }

  /** The memory that a mirror's seal may hold. */
  public long sealBytes() {
    return Runtime.getRuntime().maxMemory() / 3;
  }

  /** The memory that all running queries may hold. */
  public long queryBytes() {
    return Runtime.getRuntime().maxMemory() / 6;
  }
}
