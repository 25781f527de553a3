package tidemark.transport.quic;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.quic.QuicConnectionPathStats;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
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
 */
final class QuicDialler implements QuicSession.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(QuicDialler.class);

  private static final Backoff REDIAL = new Backoff(250 * Scheduler.MILLIS, Scheduler.SECONDS);
  private static final int MAX_WAITING_TICKS = 16;
  private static final int MAX_WAITING_BYTES = 16 << 20;

  private record Waiting(long sinceTick, Envelope message) {}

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

  /** How far into the outage the next handshake is due. */
  private long redialNanos;

  private boolean resolving;

  /**
   * Whether the node has been told that the replica is unreachable, and not heard from it since.
   */
  private boolean givenUp;

  private boolean sentSinceTick;

  QuicDialler(NodeContext node, QuicEndpoint endpoint, EventLoop loop, Peer replica) {
    this.node = node;
    this.endpoint = endpoint;
    this.thread = node.scheduler().guarding(loop);
    this.replica = replica;
    this.connection = new FarConnection(node, replica, thread, this::transmit);
  }

  PeerConnection connection() {
    return connection;
  }

  void tick() {
    ticks++;
    QuicConnectionPathStats stats = session == null ? null : session.stats();
    if (session != null && sender != null && stats != null) {
      if (silence.tick(stats.recv(), stats.rtt())) {
        sender.ping();
      }
      if (silence.isDead()) {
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
    }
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
    if (stats != null && !silence.isSuspect(stats.recv())) {
      established.closeSoon();
      return;
    }
    session = established;
    silence = new Silence();
    sender = established.startSending(endpoint.pathTo(replica.site()));
    List<Envelope> messages =
        new ArrayList<>(List.of(Hello.write(node.self(), replica, node.listing())));
    waiting.forEach(entry -> messages.add(entry.message()));
    waiting.clear();
    waitingBytes = 0;
    sender.send(messages);
    if (old != null) {
      old.closeSoon();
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
      sender = null;
      giveUp();
    }
  }
}
