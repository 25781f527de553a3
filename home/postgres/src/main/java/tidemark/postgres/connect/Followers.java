package tidemark.postgres.connect;

import java.util.HashMap;
import java.util.Map;
import tidemark.postgres.connect.PostgresUrl.Host;

/**
 * How many replicas stream from each primary. An ordinary role can count them, but cannot see which
 * host is which. So one that the URL does not list is known only by the count being too high.
 */
final class Followers {
  private final Map<Host, Integer> streaming = new HashMap<>();
  private final Map<Host, Integer> unlisted = new HashMap<>();

  void onLook(Host primary, int count) {
    streaming.put(primary, count);
  }

  /**
   * Notes how many more have streamed for a while than listed hosts could explain.
   *
   * @param isExact false if a listed host cannot be asked, since that one may have left
   */
  void onSurplus(Host primary, int surplus, boolean isExact) {
    unlisted.merge(primary, Math.max(0, surplus), isExact ? (_, now) -> now : Math::max);
  }

  void forget(Host primary) {
    unlisted.remove(primary);
  }

  /** Whether enough stream from it for so many listed hosts to be among them. */
  boolean mayInclude(Host primary, int listed) {
    return streaming.getOrDefault(primary, listed) >= listed + unlisted.getOrDefault(primary, 0);
  }
}
