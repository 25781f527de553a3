package tidemark.simulator.routed;

/**
 * Tells how many faults a request has met: those begun by its end, less those ended by its start.
 */
final class FaultCount {
  int begun;
  int ended;

  /** Whether there has been any fault, even one that was over at once. */
  boolean hasStruck;
}
