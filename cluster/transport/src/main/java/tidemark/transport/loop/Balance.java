package tidemark.transport.loop;

import java.util.Arrays;

/** Decides which lanes should move from the busiest threads to the idlest. */
final class Balance {
  /** Below this share of its time, a thread's clients hardly wait for each other. */
  private static final double BUSY = 0.3;

  /**
   * A move must narrow the gap between two threads by this much, or noise would keep lanes moving.
   */
  private static final double LEAST_GAIN = 0.1;

  private Balance() {}

  /**
   * Each lane's thread after the moves.
   *
   * @param loads the share of one thread's time that each lane takes
   */
  static int[] of(int threads, int[] threadOfLane, double[] loads) {
    int[] placed = threadOfLane.clone();
    double[] threadLoads = new double[threads];
    for (int lane = 0; lane < placed.length; lane++) {
      threadLoads[placed[lane]] += loads[lane];
    }
    int moves = 0;
    while (moves < threads && moveOne(placed, loads, threadLoads)) {
      moves++;
    }
    return placed;
  }

  private static boolean moveOne(int[] placed, double[] loads, double[] threadLoads) {
    double least = Arrays.stream(threadLoads).min().orElseThrow();
    int best = -1;
    double bestGain = LEAST_GAIN;
    for (int lane = 0; lane < placed.length; lane++) {
      double own = threadLoads[placed[lane]];
      double gap = own - least;
      double gain = gap - Math.abs(gap - 2 * loads[lane]);
      if (own > BUSY && gain > bestGain) {
        best = lane;
        bestGain = gain;
      }
    }
    if (best < 0) {
      return false;
    }
    int idlest = 0;
    while (threadLoads[idlest] > least) {
      idlest++;
    }
    threadLoads[placed[best]] -= loads[best];
    threadLoads[idlest] += loads[best];
    placed[best] = idlest;
    return true;
  }
}
