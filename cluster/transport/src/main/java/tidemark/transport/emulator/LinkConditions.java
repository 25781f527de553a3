package tidemark.transport.emulator;

/**
 * How an emulated link behaves, alike in each direction.
 *
 * @param meanBurstMillis if positive, packets are lost in outages of this mean length, which add up
 *     to {@code lossPercent} of the time; if 0, each packet is lost independently
 * @param megabitsPerSecond infinite for no cap
 * @param queueMillis how long a packet may wait for a capped link before it is dropped
 */
public record LinkConditions(
    double roundTripMillis,
    double lossPercent,
    double meanBurstMillis,
    double megabitsPerSecond,
    double queueMillis) {
  private static final double USUAL_QUEUE_MILLIS = 100;

  public LinkConditions {
    if (!(roundTripMillis >= 0 && meanBurstMillis >= 0 && queueMillis >= 0)) {
      throw new IllegalArgumentException("a link's times cannot be negative");
    }
    if (!(lossPercent >= 0 && lossPercent <= 100)) {
      throw new IllegalArgumentException("loss is from 0 to 100 percent, not " + lossPercent);
    }
    if (!(megabitsPerSecond > 0)) {
      throw new IllegalArgumentException("a link's bandwidth must be positive");
    }
  }

  public static LinkConditions of(double roundTripMillis, double lossPercent) {
    return new LinkConditions(
        roundTripMillis, lossPercent, 0, Double.POSITIVE_INFINITY, USUAL_QUEUE_MILLIS);
  }

  public LinkConditions withBursts(double meanMillis) {
    return new LinkConditions(
        roundTripMillis, lossPercent, meanMillis, megabitsPerSecond, queueMillis);
  }

  public LinkConditions withBandwidth(double megabits) {
    return new LinkConditions(roundTripMillis, lossPercent, meanBurstMillis, megabits, queueMillis);
  }

  public LinkConditions withQueue(double millis) {
    return new LinkConditions(
        roundTripMillis, lossPercent, meanBurstMillis, megabitsPerSecond, millis);
  }
}
