package tidemark.bench.model;

import java.util.List;

/**
 * News from one generator.
 *
 * @param planned the words of writes that it will send. They are numbered from 0 across the run.
 * @param completeThrough every write of that generator's at or below this timestamp has now been
 *     reported
 * @param highestSeen the highest timestamp that it has met
 */
public record Progress(
    List<long[]> planned, List<Ending> endings, long completeThrough, long highestSeen) {
  public enum Outcome {
    /** Comes just before the CONFIRMED of a write whose exact place is not known. */
    POSSIBLE,
    CONFIRMED,
    UNKNOWN,
    NO_EFFECT
  }

  /** How the planned write with this number ended. {@code ts} is as in {@link Commit}. */
  public record Ending(long number, Outcome outcome, long ts) {}

  public boolean isLast() {
    return completeThrough == Long.MAX_VALUE;
  }
}
