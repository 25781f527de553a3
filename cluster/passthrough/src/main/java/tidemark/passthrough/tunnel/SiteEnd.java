package tidemark.passthrough.tunnel;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.net.Ration;
import tidemark.passthrough.wire.Note.Need;

/** Opens streams to whichever replica answers, the leader if it does. */
public final class SiteEnd implements Network.Receiver {
  /** A replica that is silent for this long loses its streams. */
  public static final long GIVE_UP_NANOS = 4 * Scheduler.SECONDS;

  /** One that is silent for this long is given no new ones. */
  public static final long DOUBT_NANOS = 1_200 * Scheduler.MILLIS;

  private static final long PING_NANOS = 400 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final Network network;
  private final Supplier<Peer> leader;
  private final long caller;
  private final Map<String, Link> links = new LinkedHashMap<>();

  /** Guarded by itself. */
  private final List<Ration> rations = List.of(new Ration(), new Ration());

  private final LongAccumulator highestTs = new LongAccumulator(Math::max, 0);
  private final Runnable onReachable;
  private long nextStream;
  private boolean isWanted;
  private volatile Bearings bearings = Bearings.NONE;

  /**
   * Calls on nobody yet.
   *
   * @param onReachable called whenever a replica answers a ping
   */
  public SiteEnd(
      Scheduler scheduler,
      Network network,
      List<Peer> replicas,
      Supplier<Peer> leader,
      RandomGenerator random,
      Runnable onReachable) {
    this.scheduler = scheduler;
    this.network = network;
    this.leader = leader;
    this.onReachable = onReachable;
    caller = random.nextLong();
    replicas.forEach(replica -> links.put(replica.name(), new Link(replica)));
    network.listen(Service.POSTGRES_REPLY, this);
    scheduler.repeat(PING_NANOS, this::ping);
    scheduler.repeat(Stream.TICK_NANOS, this::tick);
  }

  private void tick() {
    links.values().forEach(Link::tick);
    Link link = best();
    List<Long> wishes = wishes();
    if (link != null && wishes.stream().anyMatch(wish -> wish > 0)) {
      link.ping(wishes);
    }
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

  private void onGrants(List<Long> perSecond) {
    synchronized (rations) {
      for (int i = 0; i < Math.min(perSecond.size(), rations.size()); i++) {
        rations.get(i).grant(perSecond.get(i), scheduler.nowNanos());
      }
    }
  }

  /** From any thread. Every replica hears of it, since the one that made it may die. */
  public void onIssued(long token) {
    highestTs.accumulate(token);
  }

  /** Those with the highest offset, of the gateways that answer. Any thread may ask. */
  public Bearings bearings() {
    return bearings;
  }

  /** Replicas are called on only while this is set. */
  public void setWanted(boolean wanted) {
    boolean starts = wanted && !isWanted;
    isWanted = wanted;
    if (starts) {
      ping();
    }
  }

  private void ping() {
    if (isWanted) {
      links.values().forEach(link -> link.ping(List.of()));
    }
  }

  public boolean isReachable() {
    return best() != null;
  }

  /** Whether its replica is in doubt, while another answers. */
  public boolean isStranded(Stream stream) {
    return isReachable()
        && links.values().stream()
            .anyMatch(link -> !link.isSound() && link.streams.containsKey(stream.id));
  }

  /** Null if no replica has been heard from lately. */
  public @Nullable Stream open(Stream.Listener listener) {
    Link link = best();
    if (link == null) {
      return null;
    }
    Stream stream = new Stream(link.epoch, nextStream++, link, link.transfers, _ -> listener);
    link.streams.put(stream.id, stream);
    return stream;
  }

  private @Nullable Link best() {
    Link preferred = links.get(leader.get().name());
    if (preferred != null && preferred.isSound() && !preferred.isHindered) {
      return preferred;
    }
    // One that is starting may wait for a third replica for as long as that is down.
    return links.values().stream()
        .filter(Link::isSound)
        .min(
            Comparator.comparing((Link link) -> link.isHindered)
                .thenComparing(link -> !link.equals(preferred)))
        .orElse(null);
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
    private final Peer replica;
    private final LongTransfers transfers = new LongTransfers();
    private final Map<Long, Stream> streams = new LinkedHashMap<>();
    private long epoch;
    private long answeredPingNanos;
    private long heardNanos;
    private boolean isSuspect = true;
    private boolean isHindered;
    private Bearings told = Bearings.NONE;

    Link(Peer replica) {
      this.replica = replica;
    }

    boolean isSound() {
      return !isSuspect && !isSilent();
    }

    private boolean isSilent() {
      return scheduler.nowNanos() - heardNanos >= DOUBT_NANOS;
    }

    void ping(List<Long> wishes) {
      List<Long> open = List.copyOf(streams.keySet());
      long pingNanos = scheduler.nowNanos();
      List<Long> overdue =
          streams.values().stream()
              .filter(it -> it.isOverdueAt(pingNanos))
              .map(it -> it.id)
              .toList();
      List<String> failovers =
          links.values().stream().map(link -> link.told.failovers()).distinct().toList();
      send(
          new TunnelMessage.Ping(
              caller, pingNanos, nextStream, open, overdue, wishes, highestTs.get(), failovers),
          Lane.REQUEST);
    }

    void tick() {
      if (scheduler.nowNanos() - heardNanos >= GIVE_UP_NANOS) {
        endAll();
      } else {
        long nowNanos = scheduler.nowNanos();
        List<Stream> overdue =
            streams.values().stream().filter(it -> it.isOverdueAt(nowNanos)).toList();
        overdue.forEach(stream -> stream.endIfHopeless(nowNanos, answeredPingNanos, isSilent()));
        if (!overdue.isEmpty()) {
          overdue.forEach(Stream::hurry);
          ping(List.of());
        }
        transfers.tick();
        streams.values().forEach(Stream::tick);
      }
    }

    void receive(TunnelMessage frame) {
      if (frame instanceof TunnelMessage.Pong pong && pong.caller() == caller) {
        onGrants(pong.grants());
      }
      if (frame instanceof TunnelMessage.Pong pong
          && pong.caller() == caller
          && pong.sentNanos() > answeredPingNanos) {
        answeredPingNanos = pong.sentNanos();
        heardNanos = scheduler.nowNanos();
        isSuspect = pong.isLeaving();
        isHindered = pong.isHindered();
        keep(pong.bearings());
        if (epoch != pong.epoch()) {
          epoch = pong.epoch();
          endAll();
        }
        Set<Long> stalled = Set.copyOf(pong.stalled());
        streams.values().forEach(it -> it.onPong(answeredPingNanos, stalled.contains(it.id)));
        onReachable.run();
      } else if (frame instanceof TunnelMessage.Segment segment && segment.epoch() == epoch) {
        Stream stream = streams.get(segment.stream());
        if (stream != null) {
          stream.receive(segment);
        }
      }
    }

    private void keep(Bearings given) {
      told = given;
      highestTs.accumulate(given.highestTs());
      bearings =
          links.values().stream()
              .filter(Link::isSound)
              .map(link -> link.told)
              .max(Comparator.comparingLong(Bearings::offset))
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
    public void send(TunnelMessage frame, Lane lane) {
      network.send(replica, Service.POSTGRES, lane, frame.encode());
    }

    @Override
    public void onClose(Stream stream) {
      streams.remove(stream.id);
      send(new TunnelMessage.Close(epoch, stream.id), Lane.REQUEST);
    }
  }
}
