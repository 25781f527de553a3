package tidemark.home;

import java.util.Arrays;
import tidemark.protocol.Ration;

/** Whoever wants less than an equal part gets what it wants, and the others share the rest. */
final class FairShare {
  private FairShare() {}

  /** The most that any one party gets, or {@link Ration#UNLIMITED} if there is enough for all. */
  static long level(long[] wishes, long total) {
    long[] wanted = Arrays.stream(wishes).sorted().toArray();
    long left = total;
    for (int i = 0; i < wanted.length; i++) {
      long equalPart = left / (wanted.length - i);
      if (wanted[i] > equalPart) {
        return Math.max(1, equalPart);
      }
      left -= wanted[i];
    }
    return Ration.UNLIMITED;
  }
}
