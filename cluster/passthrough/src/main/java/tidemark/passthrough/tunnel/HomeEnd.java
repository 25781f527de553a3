package tidemark.passthrough.tunnel;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import tidemark.core.ByteReader;
import tidemark.core.Scheduler;
import tidemark.core.ServerRecord;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;

/**
 * Takes the streams that other nodes open. A stream's first segment may come again at any time, and
 * must not start it again. So each caller has an epoch, which is lost together with the memory of
 * which of its streams have ended, and segments of an unknown epoch are dropped. A segment may also
 * have lain in a socket since before its site gave up, so it runs only under a {@link Permit}.
 */
public final class HomeEnd implements Network.Receiver {
  /** Later than the site gives up, and soon enough to free a lost site's locks within 10 s. */
  private static final long GIVE_UP_NANOS = SiteEnd.GIVE_UP_NANOS + 2 * Scheduler.SECONDS;

  /** Gateways dial each other several times within this. */
  private static final long MISSED_NANOS = Scheduler.SECONDS;

  /** What the pings and their answers say besides the streams. */
  public interface Gateway {
    /** Whether the sites should prefer any other. */
    default boolean isHindered() {
      return false;
    }

    /** Takes what a caller knows, before any of its streams, and gives what it is to keep. */
    default ServerHistory compare(long highestTs, List<String> failovers) {
      return ServerHistory.NONE;
    }

    /** Takes the record that a caller keeps, before all else that it says. */
    default void onRecord(ServerRecord kept) {}

    /** A caller has given up streams at another gateway, and may try them again here. */
    default void onGivenUp(String gateway) {}
  }

  private final Scheduler scheduler;
  private final WakingClock clock;
  private final Network network;
  private final RandomGenerator random;
  private final BiFunction<Peer, List<Long>, List<Long>> grant;
  private final BiFunction<Peer, Stream, Stream.Listener> accept;
  private final Map<Long, Link> byCaller = new LinkedHashMap<>();
  private final Map<Long, Link> byEpoch = new HashMap<>();
  private final Map<String, Long> missedNanos = new TreeMap<>();
  private boolean isLeaving;
  private BooleanSupplier isAside = () -> false;
  private Gateway gateway = new Gateway() {};

  public HomeEnd(
      Scheduler scheduler,
      Network network,
      RandomGenerator random,
      BiFunction<Peer, List<Long>, List<Long>> grant,
      BiFunction<Peer, Stream, Stream.Listener> accept) {
    this.grant = grant;
    this.scheduler = scheduler;
    clock = new WakingClock(scheduler);
    this.network = network;
    this.random = random;
    this.accept = accept;
    network.listen(Service.POSTGRES, this);
    scheduler.repeat(Stream.TICK_NANOS, () -> List.copyOf(byCaller.values()).forEach(Link::tick));
  }

  public void speakFor(Gateway served) {
    gateway = served;
  }

  /** Those of the streams that a site has open. */
  public Map<UUID, Stream.Listener> listenersOf(String site) {
    return byCaller.values().stream()
        .filter(link -> link.peer.site().equals(site))
        .flatMap(link -> link.streams.values().stream())
        .collect(Collectors.toMap(Stream::name, stream -> stream.listener));
  }

  /** Has the sites open no more streams here, from their next ping on. */
  public void leave() {
    isLeaving = true;
  }

  /** While that holds, the sites open no streams here, and keep none of this gateway's bearings. */
  public void standAsideWhile(BooleanSupplier condition) {
    isAside = condition;
  }

  @Override
  public void onMessage(Peer from, byte[] message) {
    switch (TunnelMessage.decode(message)) {
      case TunnelMessage.Ping ping ->
          byCaller.computeIfAbsent(ping.caller(), caller -> new Link(from, caller)).onPing(ping);
      case TunnelMessage.Segment segment -> with(segment.epoch(), link -> link.onSegment(segment));
      case TunnelMessage.Close close -> with(close.epoch(), link -> link.onClosed(close));
      case TunnelMessage.Pong _ -> throw ByteReader.malformed();
    }
  }

  @Override
  public void onUnreachable(Peer peer) {
    if (peer.site().equals(network.self().site())) {
      missedNanos.put(peer.name(), scheduler.nowNanos());
    }
  }

  private List<String> missed() {
    missedNanos.values().removeIf(nanos -> scheduler.nowNanos() - nanos > MISSED_NANOS);
    return List.copyOf(missedNanos.keySet());
  }

  private void with(long epoch, Consumer<Link> action) {
    Link link = byEpoch.get(epoch);
    if (link != null) {
      action.accept(link);
    }
  }

  private final class Link implements Stream.Carrier {
    private final Peer peer;
    private final long caller;
    private final long epoch = random.nextLong();
    private final LongTransfers transfers = new LongTransfers();
    private final Map<Long, Stream> streams = new LinkedHashMap<>();

    // Which streams have ended: those that the newest ping leaves out, and those closed since.
    private long nextStream;
    private Set<Long> listed = Set.of();
    private final Set<Long> closed = new HashSet<>();

    private long pingNanos;
    private long heardNanos;
    private long tickNanos;

    Link(Peer peer, long caller) {
      this.peer = peer;
      this.caller = caller;
      byEpoch.put(epoch, this);
    }

    void onPing(TunnelMessage.Ping ping) {
      if (ping.sentNanos() <= pingNanos) {
        return;
      }
      pingNanos = ping.sentNanos();
      heardNanos = scheduler.nowNanos();
      if (ping.servers() != null) {
        gateway.onRecord(ping.servers());
      }
      ServerHistory bearings = gateway.compare(ping.highestTs(), ping.failovers());
      ping.givenUp().forEach(gateway::onGivenUp);
      nextStream = ping.nextStream();
      listed = Set.copyOf(ping.open());
      streams.keySet().stream().filter(this::isLeftOut).toList().forEach(this::end);
      closed.removeIf(this::isLeftOut);
      renewPermits(ping);
      List<Long> stalled = new ArrayList<>();
      for (long id : ping.overdue()) {
        Stream stream = streams.get(id);
        if (stream != null && stream.onOverdue()) {
          stalled.add(id);
        }
      }
      boolean standsAside = isAside.getAsBoolean();
      List<Long> grants = grant.apply(peer, ping.wishes());
      send(
          new TunnelMessage.Pong(
              caller,
              ping.sentNanos(),
              epoch,
              clock.nowNanos(),
              isLeaving || standsAside,
              gateway.isHindered(),
              stalled,
              streams.values().stream()
                  .filter(it -> it.listener.awaitsTurn())
                  .map(it -> it.id)
                  .toList(),
              grants,
              missed(),
              standsAside ? ServerHistory.NONE : bearings),
          ping.lane());
    }

    private void renewPermits(TunnelMessage.Ping ping) {
      for (int i = 0; i < ping.open().size(); i++) {
        Stream stream = streams.get(ping.open().get(i));
        if (stream != null) {
          stream.renew(new Permit(ping.sentNanos(), ping.homeNanos(), ping.terms().get(i)));
        }
      }
    }

    private boolean isLeftOut(long stream) {
      return stream < nextStream && !listed.contains(stream);
    }

    void onSegment(TunnelMessage.Segment segment) {
      long id = segment.stream();
      if (!isLeftOut(id) && !closed.contains(id)) {
        streams
            .computeIfAbsent(
                id, _ -> new Stream(epoch, id, this, transfers, it -> accept.apply(peer, it)))
            .receive(segment);
      }
    }

    void onClosed(TunnelMessage.Close close) {
      Stream stream = streams.get(close.stream());
      if (stream != null && close.isHangUp()) {
        stream.noteHangUp();
      }
      end(close.stream());
    }

    void end(long id) {
      closed.add(id);
      Stream stream = streams.remove(id);
      if (stream != null) {
        stream.end();
      }
    }

    void tick() {
      if (scheduler.nowNanos() - heardNanos < GIVE_UP_NANOS) {
        transfers.tick();
        streams.values().forEach(Stream::tick);
        // As of the last tick, so that after a stall it first reads the permits that have come.
        streams.values().forEach(stream -> stream.maybeForsake(tickNanos));
        streams.values().forEach(stream -> stream.listener.onTick());
        tickNanos = clock.lenientNanos();
      } else {
        byCaller.remove(caller);
        byEpoch.remove(epoch);
        streams.values().forEach(Stream::end);
      }
    }

    @Override
    public long nowNanos() {
      return clock.nowNanos();
    }

    @Override
    public BooleanSupplier send(TunnelMessage frame, Lane lane) {
      byte[] message = frame.encode();
      network.send(peer, Service.POSTGRES_REPLY, lane, message);
      return () -> network.isQueued(message);
    }

    @Override
    public void onClose(Stream stream) {
      throw new IllegalStateException("only the site closes a stream");
    }
  }
}
