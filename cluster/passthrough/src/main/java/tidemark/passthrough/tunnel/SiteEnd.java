package tidemark.passthrough.tunnel;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Promises;
import tidemark.core.Scheduler;
import tidemark.net.KnownServers;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.net.Ration;
import tidemark.passthrough.wire.Note.Need;

/**
 * Opens streams to the gateways that answer. Each route leads to the same one while that is well.
 */
public final class SiteEnd implements Network.Receiver {
  /** A gateway that is silent for this long loses its streams. */
  public static final long GIVE_UP_NANOS = Promises.LAST_WAIT_NANOS;

  /** One that is silent for this long is given no new ones. */
  public static final long DOUBT_NANOS = 1_200 * Scheduler.MILLIS;

  /** The route to the node that leads the mirror. Any higher number is one of the others. */
  public static final int LEADERS_ROUTE = 0;

  private static final long PING_NANOS = 200 * Scheduler.MILLIS;

  /** A permit ends so long before its stream may, for slow clocks and for what has just started. */
  private static final long MARGIN_NANOS = 100 * Scheduler.MILLIS;

  /** On a slow link a permit lasts longer, so that it arrives with this much left. */
  private static final long LEAST_PERMIT_NANOS = 3 * PING_NANOS;

  /** A gateway that wakes answers many old pings, though its link is no slower. */
  private static final long TRIP_GROWTH_NANOS = 50 * Scheduler.MILLIS;

  /** With so long between two ticks, it is this node that has failed to ping and to listen. */
  private static final long STALL_NANOS = 4 * Stream.TICK_NANOS;

  /** One whose answers trail another's by this much is avoided. A lost packet delays them less. */
  private static final long TRAILING_NANOS = 500 * Scheduler.MILLIS;

  /** One that another gateway misses is avoided as soon as one of its answers is late. */
  private static final long LATE_NANOS = PING_NANOS + 50 * Scheduler.MILLIS;

  /**
   * A gateway that joins others gets its sessions over so long. With cold code and no connections,
   * it would keep all of them waiting for seconds.
   */
  private static final long WARMING_NANOS = 20 * Scheduler.SECONDS;

  /** Its multiples fall evenly between whole numbers. */
  private static final double GOLDEN_RATIO = 1.618_033_988_75;

  private static final double KEPT_EACH_TICK = 0.9;
  private static final double LEAST_PART = 0.05;

  /** The best first. */
  private enum Health {
    WELL,
    HINDERED,
    TRAILING,
    LOST
  }

  private final Scheduler scheduler;
  private final Network network;
  private final List<Peer> homeNodes;
  private final Supplier<Peer> leader;
  private final long caller;
  private final Map<String, Link> links = new LinkedHashMap<>();

  /** Guarded by itself. */
  private final List<Ration> rations = List.of(new Ration(), new Ration());

  private final LongAccumulator highestTs = new LongAccumulator(Math::max, 0);
  private final Runnable onReachable;
  private long tickNanos;
  private long nextStream;
  private int lastRoute;

  /** When the last ping was sent that any gateway has answered. */
  private long latestAnsweredNanos;

  private boolean isWanted;
  private KnownServers servers = KnownServers.ofCache(null);
  private volatile ServerHistory bearings = ServerHistory.NONE;

  /**
   * Calls on nobody yet.
   *
   * @param homeNodes may change
   * @param onReachable called whenever a gateway answers a ping
   */
  public SiteEnd(
      Scheduler scheduler,
      Network network,
      List<Peer> homeNodes,
      Supplier<Peer> leader,
      RandomGenerator random,
      Runnable onReachable) {
    this.scheduler = scheduler;
    this.network = network;
    this.leader = leader;
    this.onReachable = onReachable;
    caller = random.nextLong();
    this.homeNodes = homeNodes;
    network.listen(Service.POSTGRES_REPLY, this);
    scheduler.repeat(PING_NANOS, this::ping);
    scheduler.repeat(Stream.TICK_NANOS, this::tick);
  }

  private void tick() {
    if (scheduler.nowNanos() - tickNanos > STALL_NANOS) {
      links.values().forEach(Link::onOwnStall);
    }
    tickNanos = scheduler.nowNanos();
    List<String> givenUpBefore = givenUp();
    links.values().forEach(Link::tick);
    if (!givenUpBefore.containsAll(givenUp())) {
      // The others are to stop what it was running, before its clients try again.
      ping();
    }
    List<Long> wishes = wishes();
    if (wishes.stream().anyMatch(wish -> wish > 0)) {
      for (Link link : links.values()) {
        double part = partOf(link);
        if (part > 0) {
          link.ping(wishes.stream().map(wish -> (long) Math.ceil(part * wish)).toList());
        }
      }
    }
  }

  private List<String> givenUp() {
    return links.values().stream().filter(Link::isGivenUp).map(it -> it.gateway.name()).toList();
  }

  /** How much of what this node passes through has lately gone to a gateway that answers. */
  private double partOf(Link link) {
    double all = links.values().stream().mapToDouble(each -> each.recentStreams).sum();
    if (all < 1) {
      return link.equals(best()) ? 1 : 0;
    }
    return link.isSound() && link.recentStreams > LEAST_PART * all ? link.recentStreams / all : 0;
  }

  /**
   * Whether this node may pass one more through, from any thread. Home's refusal would hold one of
   * the application's connections for a round trip.
   */
  public boolean admit(Need need) {
    if (need == Need.WRITE) {
      return true;
    }
    synchronized (rations) {
      Ration ration = rations.get(Need.RATIONED.indexOf(need));
      ration.want(scheduler.nowNanos());
      return ration.tryTake(scheduler.nowNanos());
    }
  }

  private List<Long> wishes() {
    synchronized (rations) {
      return rations.stream().map(ration -> ration.wantedPerSecond(scheduler.nowNanos())).toList();
    }
  }

  /** Sessions keep to their gateways, so the one with the least room sets the pace. */
  private void heedGrants() {
    for (int i = 0; i < rations.size(); i++) {
      long perSecond = Ration.UNLIMITED;
      for (Link link : links.values()) {
        if (i < link.grants.size() && link.grants.get(i) != Ration.UNLIMITED && partOf(link) > 0) {
          long implied = (long) (link.grants.get(i) / partOf(link));
          perSecond = perSecond == Ration.UNLIMITED ? implied : Math.min(perSecond, implied);
        }
      }
      synchronized (rations) {
        rations.get(i).grant(perSecond, scheduler.nowNanos());
      }
    }
  }

  /** From any thread. Every gateway hears of it, since the one that made it may die. */
  public void onIssued(long token) {
    highestTs.accumulate(token);
  }

  /** Those with the highest offset, of the gateways that answer. Any thread may ask. */
  public ServerHistory bearings() {
    return bearings;
  }

  /** It opens no stream at a gateway that shows another cluster's record than these. */
  public void keepTo(KnownServers known) {
    servers = known;
  }

  /** Gateways are called on only while this is set. */
  public void setWanted(boolean wanted) {
    boolean starts = wanted && !isWanted;
    isWanted = wanted;
    if (starts) {
      ping();
    }
  }

  private void ping() {
    if (isWanted) {
      homeNodes.forEach(node -> links.computeIfAbsent(node.name(), _ -> new Link(node)));
      List<String> names = homeNodes.stream().map(Peer::name).toList();
      links
          .values()
          .removeIf(link -> link.streams.isEmpty() && !names.contains(link.gateway.name()));
      links.values().forEach(link -> link.ping(List.of()));
    }
  }

  /** Routes that are given out in turn lead to each gateway in turn. */
  public int nextRoute() {
    lastRoute = lastRoute % Integer.MAX_VALUE + 1;
    return lastRoute;
  }

  public boolean isReachable() {
    return best() != null;
  }

  /** Whether its gateway is in doubt, while another answers. */
  public boolean isStranded(Stream stream) {
    return isReachable()
        && links.values().stream()
            .anyMatch(link -> !link.isSound() && link.streams.containsKey(stream.id));
  }

  public @Nullable Stream open(Stream.Listener listener) {
    return open(LEADERS_ROUTE, listener);
  }

  /** Null if no gateway has been heard from lately. */
  public @Nullable Stream open(int route, Stream.Listener listener) {
    Link link = linkOf(route);
    if (link == null) {
      return null;
    }
    Stream stream = new Stream(link.epoch, nextStream++, link, link.transfers, _ -> listener);
    link.streams.put(stream.id, stream);
    link.recentStreams++;
    return stream;
  }

  private @Nullable Link best() {
    return linkOf(LEADERS_ROUTE);
  }

  /** The routes of one that is worse off than another are shared among the best. */
  private @Nullable Link linkOf(int route) {
    List<Link> all = List.copyOf(links.values());
    List<Link> best = new ArrayList<>(all.size());
    Health bestHealth = Health.TRAILING;
    for (Link link : all) {
      Health health = link.health();
      if (health.compareTo(bestHealth) < 0) {
        bestHealth = health;
        best.clear();
      }
      if (health == bestHealth) {
        best.add(link);
      }
    }
    if (best.isEmpty()) {
      return null;
    }
    long oldestNanos = Long.MAX_VALUE;
    for (Link link : best) {
      oldestNanos = Math.min(oldestNanos, link.joinedNanos);
    }
    long newcomersNanos = oldestNanos + WARMING_NANOS / 2;
    best.removeIf(link -> link.joinedNanos > newcomersNanos && !link.isWarmFor(route));
    Link own =
        route == LEADERS_ROUTE ? links.get(leader.get().name()) : all.get(route % all.size());
    return best.contains(own) ? own : best.get(route / all.size() % best.size());
  }

  @Override
  public void onMessage(Peer from, byte[] message) {
    Link link = links.get(from.name());
    if (link != null) {
      link.receive(TunnelMessage.decode(message));
    }
  }

  @Override
  public void onUnreachable(Peer peer) {
    Link link = links.get(peer.name());
    if (link != null) {
      link.isSuspect = true;
    }
  }

  private final class Link implements Stream.Carrier {
    private final Peer gateway;
    private final LongTransfers transfers = new LongTransfers();
    private final Map<Long, Stream> streams = new LinkedHashMap<>();
    private long epoch;
    private long answeredPingNanos;
    private long heardNanos;
    private long joinedNanos;
    private long gaveUpNanos;

    /** When this node last woke from a stall, after which the gateway gets time to answer. */
    private long wokeNanos;

    private long tripNanos = GIVE_UP_NANOS;

    /** What the gateway's clock had shown by the time that it was last heard. */
    private long homeNanos;

    /** No silence ends a stream before this, so that is how long the permits may last. */
    private long patientUntilNanos;

    /** Whether another gateway has missed it since its last answer. */
    private boolean isMissed;

    private boolean isSuspect = true;
    private boolean isHindered;
    private double recentStreams;
    private List<Long> grants = List.of();
    private ServerHistory told = ServerHistory.NONE;

    Link(Peer gateway) {
      this.gateway = gateway;
    }

    Health health() {
      if (!isSound()) {
        return Health.LOST;
      }
      return latestAnsweredNanos - answeredPingNanos > TRAILING_NANOS
              || (isMissed && scheduler.nowNanos() - heardNanos > LATE_NANOS)
          ? Health.TRAILING
          : isHindered ? Health.HINDERED : Health.WELL;
    }

    boolean isWarmFor(int route) {
      double age = (scheduler.nowNanos() - joinedNanos) / (double) WARMING_NANOS;
      return (route * GOLDEN_RATIO) % 1 <= age * age;
    }

    boolean isSound() {
      return !isSuspect && !isSilent();
    }

    private boolean isSilent() {
      return scheduler.nowNanos() - heardNanos >= DOUBT_NANOS;
    }

    /** Only once for each silence, so that a node which keeps stalling still gives up. */
    void onOwnStall() {
      wokeNanos = heardNanos >= wokeNanos ? scheduler.nowNanos() : wokeNanos;
    }

    boolean isGivenUp() {
      return gaveUpNanos > heardNanos && scheduler.nowNanos() - gaveUpNanos < GIVE_UP_NANOS;
    }

    private boolean isOutOfPatience() {
      return scheduler.nowNanos() >= patientUntilNanos;
    }

    private void onHeard(TunnelMessage.Pong pong) {
      heardNanos = scheduler.nowNanos();
      homeNanos = pong.homeNanos();
      tripNanos = Math.min(tripNanos + TRIP_GROWTH_NANOS, heardNanos - pong.sentNanos());
      long patienceNanos =
          Math.clamp(tripNanos + LEAST_PERMIT_NANOS + MARGIN_NANOS, DOUBT_NANOS, GIVE_UP_NANOS);
      patientUntilNanos = Math.max(patientUntilNanos, heardNanos + patienceNanos);
    }

    private Permit.Terms termsOf(Stream stream) {
      return new Permit.Terms(
          millisUntil(stream.keptUntilNanos(patientUntilNanos, answeredPingNanos)),
          millisUntil(
              stream.lostAtNanos(patientUntilNanos, heardNanos + GIVE_UP_NANOS) + tripNanos));
    }

    private long millisUntil(long nanos) {
      return Math.max(0, nanos - MARGIN_NANOS - heardNanos) / Scheduler.MILLIS;
    }

    @Override
    public Permit permitFor(Stream stream) {
      return new Permit(scheduler.nowNanos(), homeNanos, termsOf(stream));
    }

    void ping(List<Long> wishes) {
      List<Long> open = List.copyOf(streams.keySet());
      long pingNanos = scheduler.nowNanos();
      List<Long> overdue =
          streams.values().stream()
              .filter(it -> it.isOverdueAt(pingNanos))
              .map(it -> it.id)
              .toList();
      List<Permit.Terms> terms = streams.values().stream().map(this::termsOf).toList();
      List<String> failovers =
          links.values().stream().map(link -> link.told.failovers()).distinct().toList();
      TunnelMessage.Ping ping =
          new TunnelMessage.Ping(
              caller,
              pingNanos,
              nextStream,
              open,
              homeNanos,
              terms,
              overdue,
              wishes,
              highestTs.get(),
              failovers,
              givenUp(),
              servers.record());
      send(ping, ping.lane());
    }

    void tick() {
      recentStreams *= KEPT_EACH_TICK;
      List<Stream> awaited =
          streams.values().stream().filter(it -> it.listener.isWaiting()).toList();
      if (scheduler.nowNanos() - heardNanos >= GIVE_UP_NANOS
          || (isMissed && isSuspect && isOutOfPatience() && isReachable())) {
        endAll();
      } else {
        long nowNanos = scheduler.nowNanos();
        List<Stream> overdue =
            streams.values().stream().filter(it -> it.isOverdueAt(nowNanos)).toList();
        if (nowNanos - wokeNanos > tripNanos + STALL_NANOS) {
          overdue.forEach(
              stream -> stream.endIfHopeless(nowNanos, answeredPingNanos, isOutOfPatience()));
        }
        if (!overdue.isEmpty()) {
          overdue.forEach(Stream::hurry);
          ping(List.of());
        }
        transfers.tick();
        streams.values().forEach(Stream::tick);
      }
      if (awaited.stream().anyMatch(it -> !streams.containsKey(it.id))) {
        gaveUpNanos = scheduler.nowNanos();
      }
    }

    void receive(TunnelMessage frame) {
      if (frame instanceof TunnelMessage.Pong pong
          && pong.caller() == caller
          && !pong.grants().isEmpty()) {
        grants = pong.grants();
        heedGrants();
      }
      if (frame instanceof TunnelMessage.Pong pong
          && pong.caller() == caller
          && pong.sentNanos() > answeredPingNanos) {
        answeredPingNanos = pong.sentNanos();
        latestAnsweredNanos = Math.max(latestAnsweredNanos, answeredPingNanos);
        onHeard(pong);
        boolean isAdmitted = servers.admits(gateway, pong.bearings().servers());
        isSuspect = pong.isLeaving() || !isAdmitted;
        isHindered = pong.isHindered();
        isMissed = false;
        pong.missed().stream()
            .map(links::get)
            .filter(Objects::nonNull)
            .forEach(other -> other.isMissed = true);
        keep(isAdmitted ? pong.bearings() : ServerHistory.NONE);
        if (epoch != pong.epoch()) {
          epoch = pong.epoch();
          joinedNanos = heardNanos;
          endAll();
        }
        Set<Long> stalled = Set.copyOf(pong.stalled());
        Set<Long> queued = Set.copyOf(pong.queued());
        streams
            .values()
            .forEach(
                it ->
                    it.onPong(answeredPingNanos, stalled.contains(it.id), queued.contains(it.id)));
        onReachable.run();
      } else if (frame instanceof TunnelMessage.Segment segment && segment.epoch() == epoch) {
        Stream stream = streams.get(segment.stream());
        if (stream != null) {
          stream.receive(segment);
        }
      }
    }

    private void keep(ServerHistory given) {
      told = given;
      highestTs.accumulate(given.highestTs());
      bearings =
          links.values().stream()
              .filter(Link::isSound)
              .map(link -> link.told)
              .max(Comparator.comparingLong(ServerHistory::offset))
              .orElse(given);
    }

    private void endAll() {
      List<Stream> ended = List.copyOf(streams.values());
      streams.clear();
      ended.forEach(Stream::end);
    }

    @Override
    public long nowNanos() {
      return scheduler.nowNanos();
    }

    @Override
    public BooleanSupplier send(TunnelMessage frame, Lane lane) {
      byte[] message = frame.encode();
      network.send(gateway, Service.POSTGRES, lane, message);
      return () -> network.isQueued(message);
    }

    @Override
    public void onClose(Stream stream) {
      streams.remove(stream.id);
      send(new TunnelMessage.Close(epoch, stream.id, stream.isHungUp()), Lane.REQUEST);
    }
  }
}
