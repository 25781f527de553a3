package tidemark.testkit;

/**
 * How badly a network behaves. Each figure but the jitter is a probability per message.
 *
 * @param loss it vanishes on the live lane between sites, and costs a round trip otherwise
 * @param drop it vanishes whatever its lane, as when a connection breaks
 * @param duplication it arrives twice
 * @param jitterNanos the most that is added to its delay, which reorders messages
 */
public record Weather(double loss, double drop, double duplication, long jitterNanos) {
  public static final Weather CALM = new Weather(0, 0, 0, 0);
}
