package tidemark.net;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import tidemark.core.Scheduler;

/** The reads a second that each of some parties has lately said it would like to send. */
public final class Wishes {
  private static final long KEPT_NANOS = 500 * Scheduler.MILLIS;

  private record Wish(long perSecond, long heardNanos) {}

  private final Map<String, Wish> wishes = new HashMap<>();

  public void note(String party, long perSecond, long nowNanos) {
    wishes.put(party, new Wish(perSecond, nowNanos));
  }

  public LongStream perSecond(long nowNanos) {
    wishes.values().removeIf(wish -> nowNanos - wish.heardNanos > KEPT_NANOS);
    return wishes.values().stream().mapToLong(Wish::perSecond);
  }
}
