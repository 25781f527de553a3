package tidemark.simulator.routed;

/** Whether there has been any fault, even one that was over at once. */
final class FaultMark {
  boolean hasStruck;

  /** Whether one may have kept a home node from seeing PostgreSQL's catalog. */
  boolean mayHaveBlindedHome;

  /** Whether the only home node is paused, or has only just been resumed. */
  boolean isHomeAway;
}
