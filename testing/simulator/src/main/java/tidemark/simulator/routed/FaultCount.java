package tidemark.simulator.routed;

/**
 * Tells how many faults a request has met: those begun by its end, less those ended by its start.
 */
final class FaultCount {
  int begun;
  int ended;
}
