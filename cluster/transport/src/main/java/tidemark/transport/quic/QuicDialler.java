package tidemark.transport.quic;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.quic.QuicConnectionPathStats;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.transport.loop.Addresses;
import tidemark.transport.wire.Backoff;
import tidemark.transport.wire.Envelope;
import tidemark.transport.wire.Hello;
import tidemark.transport.wire.NetworkCounters;
import tidemark.transport.wire.NodeContext;
import tidemark.transport.wire.PeerConnection;

/**
 * Keeps a cache connected to one replica of another site. Runs on the dialling thread.
 *
 * <p>Silence may be a cut, a pause or a restart. So the old session stays while new handshakes
 * start, less often as the outage goes on, and whichever answers first is used. No handshake waits
 * out QUIC's own back-off, which has no useful bound.
 *
 * <p>The handshakes also go through each {@link Transit}. While one of those is in use, one a
 * second tries this node's own link.
 */
final class QuicDialler implements QuicSession.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(QuicDialler.class);

  private static final Backoff REDIAL = new Backoff(250 * Scheduler.MILLIS, Scheduler.SECONDS);
  private static final int MAX_WAITING_TICKS = 16;
  private static final int MAX_WAITING_BYTES = 16 << 20;

  /** With no session to lose, the own link gets this long to answer first. */
  private static final int HEAD_START_TICKS = 4;

  /** Home replies on the session that greeted it last, so two hellos must not race. */
  private static final int MIN_TRANSIT_TICKS = 16;

  private static final int RETURN_PERIOD_TICKS = 8;

  /** For what is still on its way through a transit that is left. */
  private static final long LINGER_NANOS = 5 * Scheduler.SECONDS;

  private record Waiting(long sinceTick, Envelope message) {}

  final List<Transit> transits;
  private final NodeContext node;
  private final QuicEndpoint endpoint;
  private final Executor thread;
  private final Peer replica;
  private final FarConnection connection;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private @Nullable QuicSession session;
  private @Nullable QuicSender sender;
  private Silence silence = new Silence();
  private long ticks;
  private long ticksDown;
  private long establishedTick;
  private volatile Optional<String> transitSite = Optional.empty();

  /** How far into the outage the next handshake is due. */
  private long redialNanos;

  private boolean resolving;

  /**
   * Whether the node has been told that the replica is unreachable, and not heard from it since.
   */
  private boolean givenUp;

  private boolean sentSinceTick;

  QuicDialler(
      NodeContext node,
      QuicEndpoint endpoint,
      EventLoop loop,
      Peer replica,
      List<String> transitAddresses) {
    this.node = node;
    this.endpoint = endpoint;
    this.thread = node.scheduler().guarding(loop);
    this.replica = replica;
    this.connection = new FarConnection(node, replica, thread, this::transmit);
    transits =
        transitAddresses.stream()
            .map(address -> new Transit(node, endpoint, thread, address, replica))
            .toList();
  }

  PeerConnection connection() {
    return connection;
  }

  /** Any thread may ask. */
  Optional<String> transitSite() {
    return transitSite;
  }

  void tick() {
    ticks++;
    transits.forEach(Transit::tick);
    QuicConnectionPathStats stats = session == null ? null : session.stats();
    if (session != null && sender != null && stats != null) {
      if (silence.tick(stats.recv(), stats.rtt())) {
        sender.signal(Shard.PING);
      }
      if (session.width.tick()) {
        sender.signal(WidthCheck.QUESTION);
      }
      // No handshake crosses a narrow path, so another way is then taken.
      if (silence.isDead() || session.width.isNarrow()) {
        session.closeSoon();
      }
      if (!silence.isSuspect()) {
        if (givenUp) {
          LOG.info("{} is reachable again", replica.name());
          node.scheduler().execute(() -> node.events().onAnswering(connection));
        }
        givenUp = false;
        ticksDown = 0;
        redialNanos = 0;
        if (mayLeaveTransit() && ticks % RETURN_PERIOD_TICKS == 0) {
          startHandshake();
        }
        sentSinceTick = false;
        return;
      }
    }
    boolean overdue = session != null || ticksDown >= MAX_WAITING_TICKS;
    if (givenUp ? sentSinceTick : overdue) {
      giveUp();
    }
    sentSinceTick = false;
    dropOverdueMessages();
    long outageNanos = ticksDown++ * Silence.TICK_NANOS;
    if (outageNanos >= redialNanos) {
      redialNanos += REDIAL.waitNanos(outageNanos);
      startHandshake();
      if (session != null || ticksDown > HEAD_START_TICKS) {
        transits.forEach(transit -> transit.maybeConnect(this));
      }
    }
  }

  private boolean mayLeaveTransit() {
    return transitSite.isPresent() && ticks - establishedTick >= MIN_TRANSIT_TICKS;
  }

  private void giveUp() {
    if (!givenUp) {
      LOG.warn(
          "{} at {} does not answer over UDP; dialling again",
          replica.name(),
          node.events().addressed(replica).address());
    }
    givenUp = true;
    node.scheduler().execute(() -> node.events().onSilent(connection));
  }

  private void startHandshake() {
    if (resolving) {
      return;
    }
    resolving = true;
    Addresses.resolve(
        node.events().addressed(replica),
        thread,
        address -> {
          resolving = false;
          endpoint.connect(address, this);
        },
        failure -> {
          resolving = false;
          node.complaints().report("cannot find " + replica.name(), failure);
        });
  }

  private void transmit(List<Envelope> messages) {
    sentSinceTick = true;
    if (sender != null) {
      silence.onSend();
      sender.send(messages);
      return;
    }
    for (Envelope message : messages) {
      if (waitingBytes > MAX_WAITING_BYTES) {
        node.traffic().dropped(NetworkCounters.Drop.QUEUE_FULL, 1);
      } else {
        waiting.add(new Waiting(ticks, message));
        waitingBytes += message.framedBytes();
      }
    }
  }

  private void dropOverdueMessages() {
    while (!waiting.isEmpty() && ticks - waiting.getFirst().sinceTick() > MAX_WAITING_TICKS) {
      waitingBytes -= waiting.removeFirst().message().framedBytes();
      node.traffic().dropped(NetworkCounters.Drop.UNREACHABLE, 1);
    }
  }

  @Override
  public void onEstablished(QuicSession established) {
    established.requirePeer(replica);
    QuicSession old = session;
    QuicConnectionPathStats stats = old == null ? null : old.stats();
    Transit transit = established.transit;
    boolean isOldWell = stats != null && !silence.isSuspect(stats.recv());
    if (isOldWell && !(transit == null && mayLeaveTransit())) {
      established.closeSoon();
      return;
    }
    session = established;
    establishedTick = ticks;
    if (transit != null) {
      LOG.warn("Reaching {} through {}", replica.name(), transit.address);
    } else if (transitSite.isPresent()) {
      LOG.info("Reaching {} over this site's own link again", replica.name());
    }
    transitSite = Optional.ofNullable(transit).map(Transit::site);
    silence = new Silence();
    sender = established.startSending(endpoint.pathTo(replica.site()));
    List<Envelope> messages =
        new ArrayList<>(List.of(Hello.write(node.self(), replica, node.listing())));
    waiting.forEach(entry -> messages.add(entry.message()));
    waiting.clear();
    waitingBytes = 0;
    sender.send(messages);
    if (old != null) {
      node.scheduler().schedule(isOldWell ? LINGER_NANOS : 0, old::closeSoon);
    }
  }

  @Override
  public void onEnvelope(QuicSession from, Envelope envelope) {
    if (from.isProven()) {
      connection.receive(envelope);
    }
  }

  @Override
  public void onClosed(QuicSession closed) {
    if (closed.equals(session) && !endpoint.isClosed()) {
      session = null;
      transitSite = Optional.empty();
      sender = null;
      giveUp();
    }
  }
}
