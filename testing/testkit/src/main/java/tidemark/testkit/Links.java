package tidemark.testkit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import tidemark.core.Scheduler;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;

/** The network of a {@link World}. */
public final class Links {
  /** Beyond this, that lane gets spares. */
  private static final double PERIODIC_LOSS = 0.025;

  /** The site from which round trips are counted. */
  public static final String HOME = "home";

  private static final long LOCAL_DELAY_NANOS = 100_000;

  /** Sees every message as it is sent. */
  public interface Tap {
    void onSend(Peer from, Peer to, Service service, Lane lane, byte[] message);
  }

  private final World world;
  private final RandomGenerator random;
  private final Map<String, SimNode> processes = new HashMap<>();
  private final Map<String, Long> oneWayNanos = new HashMap<>();
  private final Map<List<String>, Long> busyUntilNanos = new HashMap<>();
  private final Map<String, Long> capacities = new HashMap<>();
  private final Map<List<String>, Pipe> pipes = new LinkedHashMap<>();
  private double carriedBytesPerSecond;
  private final List<BiPredicate<Peer, Peer>> cuts = new ArrayList<>();
  private Weather insideSites = Weather.CALM;
  private Weather betweenSites = Weather.CALM;
  private long bulkBytesPerSecond = Long.MAX_VALUE;
  private Tap tap = (from, to, service, lane, message) -> {};

  Links(World world, RandomGenerator random) {
    this.world = world;
    this.random = random;
  }

  /** Sets a site's round trip to home. Two far sites reach each other by way of home. */
  public void setRoundTrip(String site, long nanos) {
    oneWayNanos.put(site, nanos / 2);
  }

  public void setWeather(Weather insideSites, Weather betweenSites) {
    this.insideSites = insideSites;
    this.betweenSites = betweenSites;
  }

  /** Makes the bulk lane from one site to another take turns at this rate. */
  public void setBulkRate(long bytesPerSecond) {
    bulkBytesPerSecond = bytesPerSecond;
  }

  /**
   * Limits all that crosses between a site and others, each way. {@code Long.MAX_VALUE} lifts it.
   */
  public void setCapacity(String site, long bytesPerSecond) {
    capacities.put(site, bytesPerSecond);
  }

  public void setTap(Tap tap) {
    this.tap = tap;
  }

  /** Loses every message whose sender and receiver match, until the result is run. */
  public Runnable cut(BiPredicate<Peer, Peer> fromAndTo) {
    cuts.add(fromAndTo);
    return () -> cuts.remove(fromAndTo);
  }

  /** Cuts a site off from all others, both ways, until the result is run. */
  public Runnable cutSite(String site) {
    return cut((from, to) -> from.site().equals(site) != to.site().equals(site));
  }

  /** Ends every cut. */
  public void heal() {
    cuts.clear();
  }

  public boolean isCut(Peer from, Peer to) {
    for (BiPredicate<Peer, Peer> cut : cuts) {
      if (cut.test(from, to)) {
        return true;
      }
    }
    return false;
  }

  /** The delay one way in calm weather. */
  public long delayNanos(Peer from, Peer to) {
    if (from.site().equals(to.site())) {
      return LOCAL_DELAY_NANOS;
    }
    return Math.max(
        LOCAL_DELAY_NANOS,
        oneWayNanos.getOrDefault(from.site(), 0L) + oneWayNanos.getOrDefault(to.site(), 0L));
  }

  void attach(SimNode process) {
    SimNode earlier = processes.put(process.self().name(), process);
    if (earlier != null && earlier.isAlive()) {
      throw new IllegalStateException(process.self().name() + " is already running");
    }
  }

  void carry(SimNode sender, Peer to, Service service, Lane lane, byte[] message) {
    Peer from = sender.self();
    tap.onSend(from, to, service, lane, message);
    List<String> link = List.of(from.site(), to.site());
    if (from.site().equals(to.site()) || capacity(link) == Long.MAX_VALUE) {
      cross(sender, to, service, lane, message);
    } else {
      pipes
          .computeIfAbsent(link, _ -> new Pipe(world, () -> capacity(link)))
          .add(lane, message, () -> cross(sender, to, service, lane, message));
    }
  }

  private long capacity(List<String> link) {
    return Math.min(
        capacities.getOrDefault(link.getFirst(), Long.MAX_VALUE),
        capacities.getOrDefault(link.getLast(), Long.MAX_VALUE));
  }

  boolean isQueued(byte[] message) {
    return pipes.values().stream().anyMatch(pipe -> pipe.holds(message));
  }

  void withdraw(byte[] message) {
    pipes.values().forEach(pipe -> pipe.withdraw(message));
  }

  /** Has every link report that it delivered so much a moment ago. */
  public void setCarried(double bytesPerSecond) {
    carriedBytesPerSecond = bytesPerSecond;
  }

  double carriedBytesPerSecond() {
    return carriedBytesPerSecond;
  }

  boolean isFull(String fromSite, String toSite) {
    Pipe pipe = pipes.get(List.of(fromSite, toSite));
    return pipe != null && pipe.isFull();
  }

  private void cross(SimNode sender, Peer to, Service service, Lane lane, byte[] message) {
    Peer from = sender.self();
    boolean local = from.site().equals(to.site());
    Weather weather = local ? insideSites : betweenSites;
    if (isCut(from, to) || happens(weather.drop())) {
      return;
    }
    long oneWay = delayNanos(from, to);
    long delay =
        oneWay
            + ((lane == Lane.BULK || lane == Lane.AWAITED) && !local
                ? queueNanos(from, to, message.length)
                : 0);
    if (lane == Lane.PERIODIC && !local && happens(Math.min(weather.loss(), PERIODIC_LOSS))) {
      return;
    }
    while (happens(weather.loss())) {
      if (lane == Lane.LIVE && !local) {
        return;
      }
      delay += 2 * oneWay;
    }
    int copies = happens(weather.duplication()) ? 2 : 1;
    for (int i = 0; i < copies; i++) {
      long jitter = weather.jitterNanos() == 0 ? 0 : random.nextLong(weather.jitterNanos());
      world.after(delay + jitter, () -> arrive(sender, to, service, message));
    }
  }

  private long queueNanos(Peer from, Peer to, int bytes) {
    List<String> link = List.of(from.site(), to.site());
    long start = Math.max(world.nowNanos(), busyUntilNanos.getOrDefault(link, 0L));
    long end = start + bytes * Scheduler.SECONDS / bulkBytesPerSecond;
    busyUntilNanos.put(link, end);
    return end - world.nowNanos();
  }

  private void arrive(SimNode sender, Peer to, Service service, byte[] message) {
    SimNode receiver = processes.get(to.name());
    if (receiver == null || receiver.refusesConnections()) {
      if (!isCut(to, sender.self())) {
        world.after(delayNanos(to, sender.self()), () -> sender.learnUnreachable(to));
      }
    } else {
      receiver.receive(sender.self(), service, message);
    }
  }

  private boolean happens(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }
}
