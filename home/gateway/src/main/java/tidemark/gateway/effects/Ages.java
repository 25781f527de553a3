package tidemark.gateway.effects;

import java.util.HashMap;
import java.util.Map;

/**
 * Since when each name has stood for the same code, as a position of the WAL. It errs late, since
 * it goes by the first reading that had that code.
 */
final class Ages {
  private record Age(long stamp, long position) {}

  private final String server;
  private final Map<String, Age> byName = new HashMap<>();

  Ages(String server) {
    this.server = server;
  }

  /**
   * @param stamps by name, of a reading that was made before this position
   */
  Ages next(String ofServer, Map<String, Long> stamps, long position) {
    Ages next = new Ages(ofServer);
    stamps.forEach(
        (name, stamp) -> {
          Age known = server.equals(ofServer) ? byName.get(name) : null;
          next.byName.put(
              name, known != null && known.stamp == stamp ? known : new Age(stamp, position));
        });
    return next;
  }

  /** 0 if nothing that lasts has the name. */
  long of(String name) {
    Age age = byName.get(name);
    return age == null ? 0 : age.position;
  }
}
