package tidemark.postgres.connect;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Reign;
import tidemark.postgres.connect.PostgresUrl.Host;

/**
 * The open connections of a {@link PrimaryChoice}, which are closed once their host may not be
 * used. A host's name or address may also be moved to another server, while connections to the old
 * one live on. Those are closed once a new connection has shown that. Thread-safe.
 */
public final class Connections {
  private static final Logger LOG = LoggerFactory.getLogger(Connections.class);

  /** Names are cached, so for a while a moved one may lead to either server. */
  private static final long DISPLACED_NANOS = TimeUnit.SECONDS.toNanos(60);

  private record Dialled(String server, Reign reign, long nanos) {}

  /** The server is empty until it is known. */
  private record Use(Host host, String server, Runnable end) {}

  private final Predicate<Host> isAllowed;
  private final Map<Object, Use> uses = new LinkedHashMap<>();

  /** The run of a primary to which each host last led. */
  private final Map<Host, Dialled> servers = new HashMap<>();

  /** Runs to which their host no longer leads, and since when. */
  private final Map<String, Long> displaced = new HashMap<>();

  private volatile String reachedServer = "";

  Connections(Predicate<Host> isAllowed) {
    this.isAllowed = isAllowed;
  }

  /**
   * Notes a connection, which {@code end} must close without blocking once its host may no longer
   * be used. That may be at once.
   */
  public void enter(Object connection, Host host, Runnable end) {
    synchronized (this) {
      uses.put(connection, new Use(host, "", end));
    }
    // Any later change finds the connection here.
    if (!isAllowed.test(host)) {
      endAt(host);
    }
  }

  /**
   * Notes which run of a primary a connection has reached.
   *
   * @return false if the connection must not be used, since its host has moved on from there
   */
  public synchronized boolean identify(Object connection, String server, long nowNanos) {
    Use own = uses.get(connection);
    displaced.values().removeIf(since -> nowNanos - since > DISPLACED_NANOS);
    if (own == null || displaced.containsKey(server)) {
      return false;
    }
    uses.put(connection, new Use(own.host, server, own.end));
    return true;
  }

  /**
   * Notes where a new connection to a host has led, and ends those that are on a server which is
   * not to be used. A lower timeline may be that of a former primary, to which the host has
   * strayed, or that of a restored one, to which it has moved. So the higher is used only if it is
   * dialled again.
   */
  void onDialled(Host host, String server, Reign reign, long nowNanos) {
    List<Use> ended = new ArrayList<>();
    synchronized (this) {
      displaced.values().removeIf(since -> nowNanos - since > DISPLACED_NANOS);
      Dialled now = new Dialled(server, reign, nowNanos);
      Dialled last = servers.getOrDefault(host, now);
      boolean isOther = !last.server.equals(server);
      if (isOther && last.reign.follows(reign) && nowNanos - last.nanos < DISPLACED_NANOS) {
        if (displaced.putIfAbsent(server, nowNanos) == null) {
          uses.values().removeIf(use -> use.host.equals(host) && ended.add(use));
        }
      } else {
        if (isOther) {
          LOG.info("{} has restarted, or now leads to another server", host);
          displaced.putIfAbsent(last.server, nowNanos);
        }
        servers.put(host, now);
      }
      uses.values().removeIf(use -> displaced.containsKey(use.server) && ended.add(use));
    }
    ended.forEach(use -> use.end.run());
  }

  /** A host that has moved to a standby is about to have it promoted, so its primary is left. */
  void onStandbyDialled(Host host) {
    end(use -> use.host.equals(host) && !use.server.isEmpty());
  }

  /** Refuses a server for a while, even if a host leads there. */
  synchronized void bar(String server, long nowNanos) {
    displaced.put(server, nowNanos);
  }

  /** Ends the use of a server to which its host no longer leads. */
  void onLeft(String server) {
    end(use -> use.server.equals(server));
  }

  public synchronized void leave(Object connection) {
    uses.remove(connection);
  }

  /** The host at which a new connection last reached a run of a primary. */
  synchronized Optional<Host> hostOf(String server) {
    return servers.entrySet().stream()
        .filter(each -> each.getValue().server.equals(server))
        .max(Comparator.comparingLong(each -> each.getValue().nanos))
        .map(Map.Entry::getKey);
  }

  /** The run of a server to which the watch's last new connection led; empty if that failed. */
  public String reachedServer() {
    return reachedServer;
  }

  void onReached(String server) {
    reachedServer = server;
  }

  /** Closes those whose host may no longer be used. */
  void endForbidden() {
    List<Host> inUse;
    synchronized (this) {
      inUse = uses.values().stream().map(Use::host).distinct().toList();
    }
    inUse.stream().filter(isAllowed.negate()).forEach(this::endAt);
  }

  private void endAt(Host host) {
    end(use -> use.host.equals(host));
  }

  private void end(Predicate<Use> isOver) {
    List<Use> ended = new ArrayList<>();
    synchronized (this) {
      uses.values().removeIf(use -> isOver.test(use) && ended.add(use));
    }
    ended.forEach(use -> use.end.run());
  }
}
