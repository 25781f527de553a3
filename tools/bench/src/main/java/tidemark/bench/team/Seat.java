package tidemark.bench.team;

import java.util.Map;

/**
 * A generator's place in a run.
 *
 * @param number 0 for the hub, and then in order of joining
 * @param sharesBefore the part of each site's load that earlier generators took
 * @param earlierRuns how many runs have written to the data
 */
public record Seat(int number, Map<String, Double> sharesBefore, int earlierRuns) {
  public static final int MAX_GENERATORS = 256;

  public boolean isHub() {
    return number == 0;
  }
}
