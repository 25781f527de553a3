package tidemark.postgres.stream;

import tidemark.core.Scheduler;

/**
 * How much is followed row by row. Beyond any limit a table is compared afterwards instead.
 *
 * @param tableRows the changes of one transaction to one table that are not ready before its commit
 * @param heldBytes the memory for unfinished transactions, and as much again for each seal
 * @param backlogNanos how far a running transaction may leave the stream behind. Sites can bear
 *     about 1.6 s, and the backlog grows a little more before the table is unpublished.
 * @param sealBytes the small commits that are worth a seal, though no heartbeat has come
 */
public record StreamLimits(int tableRows, long heldBytes, long backlogNanos, long sealBytes) {
  /** About as many rows as can cross to a site with spare packets. */
  private static final long USUAL_SEAL_BYTES = 400 << 10;

  public static final StreamLimits DEFAULT =
      new StreamLimits(400_000, Runtime.getRuntime().maxMemory() / 8, 900 * Scheduler.MILLIS);

  public StreamLimits(int tableRows, long heldBytes, long backlogNanos) {
    this(tableRows, heldBytes, backlogNanos, USUAL_SEAL_BYTES);
  }
}
