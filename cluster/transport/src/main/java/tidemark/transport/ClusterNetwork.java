package tidemark.transport;

import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.loop.SocketTypes;
import tidemark.transport.quic.QuicEndpoint;
import tidemark.transport.tcp.TcpConnection;
import tidemark.transport.tls.Credentials;
import tidemark.transport.wire.Backoff;
import tidemark.transport.wire.Complaints;
import tidemark.transport.wire.Envelope;
import tidemark.transport.wire.NetworkCounters;
import tidemark.transport.wire.NetworkCounters.Drop;
import tidemark.transport.wire.NodeContext;
import tidemark.transport.wire.PeerConnection;

/**
 * The real {@link Network}: TCP to the peers of this site, and QUIC between a cache and the
 * database replicas of another site. Unless a method says otherwise, call it on the node's thread.
 */
public final class ClusterNetwork implements Network, AutoCloseable {

  /** Keeps a receiver that resends on every failure from spinning. */
  private static final Backoff REDIAL = new Backoff(10 * Scheduler.MILLIS, 200 * Scheduler.MILLIS);

  /** Failures that are closer together than this belong to one outage. */
  private static final long OUTAGE_GAP_NANOS = Scheduler.SECONDS;

  private record Outage(long sinceNanos, long lastFailureNanos) {}

  private static final long KEEP_CONNECTED_PERIOD_NANOS = 250 * Scheduler.MILLIS;

  /** Whom an injected fault hides from this node. Messages vanish both ways, with no hint. */
  public enum Cut {
    NONE,
    OTHER_SITES,
    ALL_NODES
  }

  private final NodeContext node;
  private final QuicEndpoint farSites;
  private final Map<Service, Receiver> receivers = new ConcurrentHashMap<>();
  private final Map<Service, EventLoopScheduler> threads = new ConcurrentHashMap<>();
  private final Map<String, PeerConnection> connections = new ConcurrentHashMap<>();
  private final Map<String, Peer> keptConnected = new HashMap<>();
  private final Map<String, Outage> outages = new HashMap<>();
  private final Set<String> hintsDue = new HashSet<>();
  private volatile Cut cut = Cut.NONE;
  private volatile boolean acceptsFarSites;
  private volatile @Nullable Channel listener;
  private volatile boolean closed;

  /** Opens nothing until {@link #start} or the first message. */
  public ClusterNetwork(
      EventLoopScheduler scheduler, Peer self, Credentials credentials, Metrics metrics) {
    node =
        new NodeContext(
            scheduler,
            self,
            credentials,
            new Events(),
            new NetworkCounters(metrics),
            new Complaints());
    farSites = new QuicEndpoint(node);
  }

  /**
   * Starts to take connections. It blocks, so call it off the node's thread.
   *
   * @param acceptFarSites whether to listen for QUIC too, on the same port number, as database
   *     replicas do. Such a node never dials another site.
   */
  public void start(InetSocketAddress address, boolean acceptFarSites) throws IOException {
    acceptsFarSites = acceptFarSites;
    listener = SocketTypes.bound(TcpConnection.listen(node, address), "TCP", address);
    if (acceptFarSites) {
      farSites.listen(address);
    }
    node.scheduler().repeat(KEEP_CONNECTED_PERIOD_NANOS, this::connectKeptPeers);
  }

  /**
   * Keeps connections to these peers open, so that no message to them waits for a handshake. Their
   * addresses are used whatever address a later {@link #send} gives for the same name.
   */
  public void keepConnected(List<Peer> peers) {
    for (Peer peer : peers) {
      if (!peer.name().equals(self().name())) {
        keptConnected.put(peer.name(), peer);
      }
    }
    connectKeptPeers();
  }

  /** May be called from any thread. */
  public Credentials credentials() {
    return node.credentials();
  }

  /**
   * The network for services that live on another thread, and are called on that. What they
   * exchange with other sites does not touch the node's thread, so it cannot delay the log.
   */
  public Network on(EventLoopScheduler thread) {
    return new Network() {
      @Override
      public Peer self() {
        return node.self();
      }

      @Override
      public void listen(Service service, Receiver receiver) {
        threads.put(service, thread);
        receivers.put(service, receiver);
      }

      @Override
      public void send(Peer to, Service service, Lane lane, byte[] message) {
        PeerConnection connection = connections.get(to.name());
        Envelope envelope = Envelope.of(service, lane, message);
        if (connection != null && !isCutFrom(to) && connection.sendFrom(thread, envelope)) {
          node.traffic().sent(to, envelope);
        } else {
          node.scheduler().execute(() -> ClusterNetwork.this.send(to, service, lane, message));
        }
      }
    };
  }

  private EventLoopScheduler threadOf(Service service) {
    return threads.getOrDefault(service, node.scheduler());
  }

  public void cut(Cut from) {
    cut = from;
  }

  @Override
  public Peer self() {
    return node.self();
  }

  @Override
  public void listen(Service service, Receiver receiver) {
    receivers.put(service, receiver);
  }

  @Override
  public void send(Peer to, Service service, Lane lane, byte[] message) {
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException("a message of " + message.length + " bytes is too large");
    }
    Envelope envelope = Envelope.of(service, lane, message);
    if (to.name().equals(self().name())) {
      node.scheduler().execute(() -> deliver(self(), envelope));
      return;
    }
    if (isCutFrom(to)) {
      node.traffic().dropped(Drop.CUT, 1);
      return;
    }
    PeerConnection connection = connectionTo(to);
    if (connection == null) {
      node.traffic().dropped(Drop.UNREACHABLE, 1);
      hintUnreachable(to);
    } else if (connection.send(envelope)) {
      node.traffic().sent(to, envelope);
    } else {
      node.traffic().dropped(Drop.QUEUE_FULL, 1);
    }
  }

  @Override
  public boolean isQueued(byte[] message) {
    return farSites.isQueued(message);
  }

  @Override
  public void withdraw(byte[] message) {
    farSites.withdraw(message);
  }

  @Override
  public boolean isFull(String site) {
    return farSites.isFull(site);
  }

  @Override
  public void hurryBulk(String site) {
    farSites.hurryBulk(site);
  }

  /** Stops listening and tells other sites. Connections in the site end with the scheduler. */
  @Override
  public void close() {
    closed = true;
    Channel listening = listener;
    if (listening != null && listening.isOpen()) {
      var _ = listening.close();
    }
    farSites.close();
  }

  /** Null if only the peer can open one. */
  private @Nullable PeerConnection connectionTo(Peer peer) {
    PeerConnection connection = connections.get(peer.name());
    if (connection != null || closed) {
      return connection;
    }
    Peer target = keptConnected.getOrDefault(peer.name(), peer);
    if (isInSite(target)) {
      connection = TcpConnection.dial(node, target, redialDelayNanos(target.name()));
    } else if (!acceptsFarSites) {
      connection = farSites.dial(target);
    } else {
      return null;
    }
    connections.put(target.name(), connection);
    return connection;
  }

  private long redialDelayNanos(String name) {
    Outage outage = outages.get(name);
    if (outage == null) {
      return 0;
    }
    long waitNanos = REDIAL.waitNanos(outage.lastFailureNanos() - outage.sinceNanos());
    return Math.max(0, outage.lastFailureNanos() + waitNanos - node.scheduler().nowNanos());
  }

  private void noteFailure(String name) {
    long nowNanos = node.scheduler().nowNanos();
    Outage earlier = outages.get(name);
    Outage outage = new Outage(earlier == null ? nowNanos : earlier.sinceNanos(), nowNanos);
    outages.put(name, outage);
    node.scheduler().schedule(OUTAGE_GAP_NANOS, () -> outages.remove(name, outage));
  }

  private void connectKeptPeers() {
    keptConnected.values().forEach(this::connectionTo);
  }

  private boolean isInSite(Peer peer) {
    return peer.site().equals(self().site());
  }

  private boolean isCutFrom(Peer peer) {
    return cut == Cut.ALL_NODES || (cut == Cut.OTHER_SITES && !isInSite(peer));
  }

  private void deliver(Peer from, Envelope message) {
    Receiver receiver = receivers.get(message.service());
    EventLoopScheduler thread = threadOf(message.service());
    if (!thread.eventLoop().inEventLoop()) {
      thread.execute(() -> deliver(from, message));
      return;
    }
    if (receiver == null) {
      node.traffic().dropped(Drop.MALFORMED, 1);
      return;
    }
    try {
      receiver.onMessage(from, message.body());
    } catch (SqlException e) {
      node.traffic().dropped(Drop.MALFORMED, 1);
      node.complaints()
          .report("dropped a " + message.service() + " message from " + from.name(), e);
    } catch (RuntimeException | Error e) {
      node.scheduler().reportBug(e);
    }
  }

  /** In a task of its own, because a connection can break while a receiver is sending. */
  private void hintUnreachable(Peer peer) {
    if (hintsDue.add(peer.name())) {
      node.scheduler()
          .execute(
              () -> {
                hintsDue.remove(peer.name());
                if (!closed) {
                  receivers.forEach(
                      (service, receiver) ->
                          threadOf(service).execute(() -> receiver.onUnreachable(peer)));
                }
              });
    }
  }

  private final class Events implements PeerConnection.Events {
    /** The newest connection wins: the peer may have restarted and left the last one dead. */
    @Override
    public void onAccepted(PeerConnection connection) {
      connections.put(connection.peer().name(), connection);
    }

    @Override
    public void onMessage(PeerConnection connection, Envelope message) {
      Peer from = connection.peer();
      // In case the newest has closed, and this one has outlived it.
      if (node.scheduler().eventLoop().inEventLoop()) {
        connections.putIfAbsent(from.name(), connection);
      }
      if (isCutFrom(from)) {
        node.traffic().dropped(Drop.CUT, 1);
      } else {
        node.traffic().received(from, message);
        deliver(from, message);
      }
    }

    @Override
    public EventLoopScheduler threadOf(Service service) {
      return ClusterNetwork.this.threadOf(service);
    }

    @Override
    public void onSilent(PeerConnection connection) {
      hintUnreachable(connection.peer());
    }

    @Override
    public void onClosed(PeerConnection connection) {
      String name = connection.peer().name();
      if (connections.remove(name, connection) && !closed) {
        noteFailure(name);
        hintUnreachable(connection.peer());
      }
    }
  }
}
