package tidemark.session.queries;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * The time that clients have waited lately and their round trips, by cause. Unlike latencies, these
 * can be added up, since a wait that several statements have shared counts once.
 */
public final class Waits {
  /** A wait loses all but 1/e of its weight in this time, so a steady load shows so much of it. */
  private static final double MEMORY_SECONDS = 120;

  /** A cause that has faded to less is forgotten. */
  private static final double LEAST_MILLIS = 1e-4;

  private final double[] millis = new double[Cause.ALL.length];
  private final double[] trips = new double[Cause.ALL.length];

  public static Waits sumOf(List<Waits> all) {
    Waits sum = new Waits();
    all.forEach(sum::add);
    return sum;
  }

  public double millis() {
    return Weights.sum(millis);
  }

  public double millis(Cause cause) {
    return millis[cause.index()];
  }

  public double trips() {
    return Weights.sum(trips);
  }

  public double trips(Cause cause) {
    return trips[cause.index()];
  }

  /** What part of this time so many milliseconds are, from 0 to 1. */
  public double shareOf(double partMillis) {
    return partMillis == 0 ? 0 : Math.min(1, partMillis / millis());
  }

  /** Those that have cost any time, the costliest first. */
  public List<Cause> causes() {
    return Arrays.stream(Cause.ALL)
        .filter(cause -> millis(cause) > 0)
        .sorted(Comparator.comparingDouble(cause -> -millis(cause)))
        .toList();
  }

  public Cause mainCause() {
    return causes().stream().findFirst().orElse(Cause.SITE);
  }

  void age(double seconds) {
    double kept = Math.exp(-seconds / MEMORY_SECONDS);
    for (int i = 0; i < millis.length; i++) {
      double factor = millis[i] * kept < LEAST_MILLIS ? 0 : kept;
      millis[i] *= factor;
      trips[i] *= factor;
    }
  }

  void add(Tally tally) {
    for (int i = 0; i < millis.length; i++) {
      millis[i] += tally.waitedNanos[i] / 1e6;
      trips[i] += tally.trips[i];
    }
  }

  void add(Waits other) {
    Weights.add(millis, other.millis);
    Weights.add(trips, other.trips);
  }

  public void writeTo(ByteWriter out) {
    Weights.write(millis, out);
    Weights.write(trips, out);
  }

  public static Waits readFrom(ByteReader in) {
    Waits waits = new Waits();
    Weights.read(in, waits.millis);
    Weights.read(in, waits.trips);
    return waits;
  }
}
