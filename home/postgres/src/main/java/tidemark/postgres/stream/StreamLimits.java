package tidemark.postgres.stream;

/**
 * How much is followed row by row. Beyond either limit a table is copied again instead.
 *
 * @param tableRows the changes of one transaction to one table
 * @param heldBytes the memory for unfinished transactions, and as much again for each seal
 */
public record StreamLimits(int tableRows, long heldBytes) {
  public static final StreamLimits DEFAULT =
      new StreamLimits(400_000, Runtime.getRuntime().maxMemory() / 8);
}
