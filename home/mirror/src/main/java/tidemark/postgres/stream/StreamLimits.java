package tidemark.postgres.stream;

import tidemark.core.Scheduler;

/**
 * How much is followed row by row. Beyond any limit a table is compared afterwards instead.
 *
 * @param tableRows the changes of one transaction to one table that are not ready before its commit
 * @param heldBytes the memory for unfinished transactions, and as much again for each seal
 * @param backlogNanos how far a running transaction may leave the stream behind. Sites can bear
 *     about 1.6 s, and the backlog grows a little more before the table is unpublished.
 */
public record StreamLimits(int tableRows, long heldBytes, long backlogNanos) {
  public static final StreamLimits DEFAULT =
      new StreamLimits(400_000, Runtime.getRuntime().maxMemory() / 8, 900 * Scheduler.MILLIS);
}
