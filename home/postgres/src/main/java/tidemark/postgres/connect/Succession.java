package tidemark.postgres.connect;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.postgres.connect.PostgresUrl.Host;

/**
 * Which of a URL's hosts may be used. A primary that has been replaced does not know it, and goes
 * on answering reads with its old rows. Only its successor's later timeline gives it away. Until a
 * {@link HostWatch} has found a primary, every host may be tried. Thread-safe.
 */
public final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

  /** Timelines can be compared only within one system, which an upgrade replaces. */
  record Reign(long system, long timeline) {
    boolean follows(Reign other) {
      return system == other.system && timeline > other.timeline;
    }
  }

  private record Use(Host host, Runnable end) {}

  /** As each host was when it was last seen as a primary, so that an outage revives nobody. */
  private final Map<Host, Reign> reigns = new HashMap<>();

  private final Map<Object, Use> uses = new LinkedHashMap<>();

  private final List<Standby> standbys = new CopyOnWriteArrayList<>();

  private volatile Runnable onChange = () -> {};

  /** Takes up what an earlier process knew, before any host is used. */
  synchronized void recall(Map<Host, Reign> earlier) {
    reigns.putAll(earlier);
  }

  synchronized Map<Host, Reign> reigns() {
    return Map.copyOf(reigns);
  }

  void onChange(Runnable listener) {
    onChange = listener;
  }

  void watchWith(Standby standby) {
    standbys.add(standby);
  }

  /** Whether a host may be used, by what every standby within reach says after this call. */
  public CompletableFuture<Boolean> confirm(Host host) {
    return CompletableFuture.allOf(
            standbys.stream().map(Standby::ask).toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> allows(host));
  }

  public synchronized boolean allows(Host host) {
    Reign own = reigns.get(host);
    return own == null
        ? reigns.isEmpty()
        : reigns.values().stream().noneMatch(other -> other.follows(own));
  }

  /**
   * Notes a connection, which {@code end} must close without blocking once its host may no longer
   * be used. That may be at once.
   */
  public void enter(Object connection, Host host, Runnable end) {
    synchronized (this) {
      if (allows(host)) {
        uses.put(connection, new Use(host, end));
        return;
      }
    }
    end.run();
  }

  public synchronized void leave(Object connection) {
    uses.remove(connection);
  }

  void onPrimary(Host host, Reign reign) {
    List<Use> ended = new ArrayList<>();
    synchronized (this) {
      if (reign.equals(reigns.put(host, reign))) {
        return;
      }
      reigns.keySet().stream()
          .filter(each -> !allows(each))
          .forEach(each -> LOG.warn("Not using {}, as another host has a later timeline", each));
      uses.values().removeIf(use -> !allows(use.host) && ended.add(use));
    }
    ended.forEach(use -> use.end.run());
    onChange.run();
  }
}
