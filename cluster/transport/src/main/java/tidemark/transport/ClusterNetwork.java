package tidemark.transport;

import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.transport.loop.Addresses;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.loop.SocketTypes;
import tidemark.transport.quic.QuicEndpoint;
import tidemark.transport.quic.TransitServer;
import tidemark.transport.tcp.TcpConnection;
import tidemark.transport.tls.Credentials;
import tidemark.transport.wire.Complaints;
import tidemark.transport.wire.Envelope;
import tidemark.transport.wire.Listing;
import tidemark.transport.wire.Namesakes;
import tidemark.transport.wire.NetworkCounters;
import tidemark.transport.wire.NetworkCounters.Drop;
import tidemark.transport.wire.NodeContext;
import tidemark.transport.wire.PeerConnection;

/**
 * The real {@link Network}: TCP to the peers of this site, and QUIC between a cache and the
 * database replicas of another site, with {@link Detours} where that does not pass. Unless a method
 * says otherwise, call it on the node's thread.
 */
public final class ClusterNetwork implements Network, AutoCloseable {

  private static final long KEEP_CONNECTED_PERIOD_NANOS = 250 * Scheduler.MILLIS;

  /** Whom an injected fault hides from this node. Messages vanish both ways, with no hint. */
  public enum Cut {
    NONE,
    OTHER_SITES,
    ALL_NODES
  }

  private final NodeContext node;
  private final QuicEndpoint farSites;
  private final Detours detours;
  private final Map<Service, Receiver> receivers = new ConcurrentHashMap<>();
  private final Map<Service, SideNetwork> sides = new ConcurrentHashMap<>();
  private final Map<String, PeerConnection> connections = new ConcurrentHashMap<>();
  private final Map<String, Peer> keptConnected = new ConcurrentHashMap<>();
  private final Redials redials;
  private final Set<String> hintsDue = new HashSet<>();
  private volatile Cut cut = Cut.NONE;
  private volatile boolean acceptsFarSites;
  private volatile @Nullable Channel listener;
  private volatile @Nullable TransitServer transit;
  private volatile BiPredicate<Peer, Service> isSetAside = (_, _) -> false;
  private volatile boolean closed;

  /** Opens nothing until {@link #start} or the first message. */
  public ClusterNetwork(
      EventLoopScheduler scheduler, Peer self, Credentials credentials, Metrics metrics) {
    node =
        new NodeContext(
            scheduler,
            self,
            new Listing(),
            new Namesakes(self),
            credentials,
            new Events(),
            new NetworkCounters(metrics),
            new Complaints());
    farSites = new QuicEndpoint(node);
    detours = new Detours(node);
    redials = new Redials(scheduler);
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
      if (address.getAddress().isAnyLocalAddress()) {
        listenAtOwnAddress(address.getPort());
      }
    }
    node.scheduler().repeat(KEEP_CONNECTED_PERIOD_NANOS, this::connectKeptPeers);
  }

  /**
   * Replies from a wildcard socket leave from the machine's first address, which may not be the one
   * dialled.
   */
  private void listenAtOwnAddress(int port) {
    try {
      farSites.listen(new InetSocketAddress(Addresses.lookUp(self().address()).getAddress(), port));
    } catch (IOException _) {
      // It is not this machine's, as behind a router that translates addresses.
    }
  }

  /**
   * Keeps connections to these peers open, so that no message to them waits for a handshake. Their
   * addresses are used whatever address a later {@link #send} gives for the same name. Those of an
   * earlier call that are left out are no longer dialled.
   */
  public void keepConnected(List<Peer> peers) {
    for (Peer kept : List.copyOf(keptConnected.values())) {
      if (peers.stream().noneMatch(peer -> peer.name().equals(kept.name()))) {
        keptConnected.remove(kept.name());
        connections.remove(kept.name());
        farSites.stopDialling(kept.name());
        detours.end(kept);
      }
    }
    for (Peer peer : peers) {
      if (!peer.name().equals(self().name())) {
        keptConnected.put(peer.name(), peer);
      }
    }
    connectKeptPeers();
  }

  /**
   * Has far home nodes tried through the caches at these addresses too. Call it before any dial.
   */
  public void useTransits(List<String> addresses) {
    farSites.setTransits(addresses);
  }

  /** Carries other caches' packets to the peers that are kept connected. It blocks. */
  public void offerTransit(InetSocketAddress address) throws IOException {
    transit = new TransitServer(node, this::keptPeer, address);
  }

  /** A caller that knows no names gets the one at its address, or else any. */
  private @Nullable Peer keptPeer(String name) {
    List<Peer> all = List.copyOf(keptConnected.values());
    if (!Peer.isUnnamed(name) || all.isEmpty()) {
      return keptConnected.get(name);
    }
    return all.stream()
        .filter(peer -> Peer.unnamed(peer.site(), peer.address()).name().equals(name))
        .findAny()
        .orElse(all.get(ThreadLocalRandom.current().nextInt(all.size())));
  }

  /** The other sites through which some home node is reached now. */
  public List<String> transitSites() {
    return farSites.transitSites();
  }

  /** The addresses of the transits that lead to no home node. */
  public List<String> silentTransits() {
    return farSites.silentTransits();
  }

  /** Drops the messages to and from a peer for which this holds. Any thread asks it. */
  public void setAside(BiPredicate<Peer, Service> test) {
    isSetAside = test;
  }

  /** May be called from any thread. */
  public Credentials credentials() {
    return node.credentials();
  }

  public Listing listing() {
    return node.listing();
  }

  /** The network for services that live on another thread, and are called on that. */
  public Network on(EventLoopScheduler thread) {
    return new SideNetwork(this, node, thread);
  }

  void listen(Service service, Receiver receiver, SideNetwork side) {
    sides.put(service, side);
    receivers.put(service, receiver);
  }

  /** From a side's thread. Only a first message, which may dial, goes by way of the node's. */
  void sendFar(EventLoopScheduler thread, Peer to, Envelope message) {
    PeerConnection connection = connections.get(to.name());
    if (connection != null && !detours.leadTo(to) && connection.sendFrom(thread, message)) {
      node.traffic().sent(to, message);
    } else {
      node.scheduler().execute(() -> send(to, message.service(), message.lane(), message.body()));
    }
  }

  EventLoopScheduler threadOf(Service service) {
    SideNetwork side = sides.get(service);
    return (side == null ? node : side.context).scheduler();
  }

  /** With the address that it was last said to be kept connected at. */
  Peer addressed(Peer peer) {
    return keptConnected.getOrDefault(peer.name(), peer);
  }

  boolean isClosed() {
    return closed;
  }

  public void cut(Cut from) {
    cut = from;
  }

  @Override
  public Peer self() {
    return node.self();
  }

  @Override
  public @Nullable String nameHolder() {
    Peer holder = node.namesakes().holder();
    return holder == null ? null : holder.address();
  }

  /** A node that was turned away just now, since another has its name; or null. */
  public @Nullable Peer namesake() {
    return node.namesakes().refused();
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
    if (isCutFrom(to, service)) {
      node.traffic().dropped(Drop.CUT, 1);
      return;
    }
    PeerConnection detour = detours.connectionFor(to, lane);
    PeerConnection connection = detour != null ? detour : connectionTo(to);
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
  public double carriedBytesPerSecond(String site) {
    return farSites.carriedBytesPerSecond(site);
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
    TransitServer offered = transit;
    if (offered != null) {
      offered.close();
    }
    farSites.close();
  }

  /** Null if only the peer can open one. */
  private @Nullable PeerConnection connectionTo(Peer peer) {
    PeerConnection connection = connections.get(peer.name());
    if (connection != null || closed) {
      return connection;
    }
    Peer target = addressed(peer);
    if (isInSite(target)) {
      connection = TcpConnection.dial(node, target, null, redials.delayNanos(target.name()));
    } else if (!acceptsFarSites) {
      connection = farSites.dial(target);
    } else {
      return null;
    }
    connections.put(target.name(), connection);
    return connection;
  }

  private void connectKeptPeers() {
    Peer holder = node.namesakes().holder();
    if (holder == null) {
      keptConnected.values().forEach(this::connectionTo);
    } else if (!closed) {
      // For as long as it runs, it says again that the name is taken.
      TcpConnection question = TcpConnection.dial(node, holder, /* side= */ null, 0);
      node.scheduler().schedule(2 * Scheduler.SECONDS, question::close);
    }
  }

  boolean isInSite(Peer peer) {
    return peer.site().equals(self().site());
  }

  boolean isCutFrom(Peer peer, Service service) {
    return isSetAside.test(peer, service)
        || cut == Cut.ALL_NODES
        || nameHolder() != null
        || (cut == Cut.OTHER_SITES && !isInSite(peer));
  }

  void receive(Peer from, Envelope message) {
    if (isCutFrom(from, message.service())) {
      node.traffic().dropped(Drop.CUT, 1);
    } else {
      node.traffic().received(from, message);
      deliver(from, message);
    }
  }

  void deliver(Peer from, Envelope message) {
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
                      (service, receiver) -> {
                        // Within the site, a side goes by its own connection, which may be well.
                        if (!isInSite(peer) || !sides.containsKey(service)) {
                          threadOf(service).execute(() -> receiver.onUnreachable(peer));
                        }
                      });
                }
              });
    }
  }

  private final class Events implements PeerConnection.Events {
    /** The newest connection wins: the peer may have restarted and left the last one dead. */
    @Override
    public void onAccepted(PeerConnection connection) {
      if (connection instanceof TcpConnection tcp && !isInSite(tcp.peer())) {
        detours.onAccepted(tcp);
      } else {
        connections.put(connection.peer().name(), connection);
      }
    }

    @Override
    public void onMessage(PeerConnection connection, Envelope message) {
      Peer from = connection.peer();
      detours.onMessage(connection, acceptsFarSites);
      boolean isDetour = connection instanceof TcpConnection && !isInSite(from);
      // In case the newest has closed, and this one has outlived it.
      if (!isDetour && node.scheduler().eventLoop().inEventLoop()) {
        connections.putIfAbsent(from.name(), connection);
      }
      receive(from, message);
    }

    @Override
    public @Nullable NodeContext sideFor(Service service) {
      SideNetwork side = sides.get(service);
      return side == null ? null : side.context;
    }

    @Override
    public EventLoopScheduler threadOf(Service service) {
      return ClusterNetwork.this.threadOf(service);
    }

    @Override
    public Peer addressed(Peer peer) {
      return ClusterNetwork.this.addressed(peer);
    }

    @Override
    public void onSilent(PeerConnection connection) {
      detours.onQuicSilent(connection.peer());
      if (!detours.leadTo(connection.peer())) {
        hintUnreachable(connection.peer());
      }
    }

    @Override
    public void onAnswering(PeerConnection connection) {
      detours.end(connection.peer());
    }

    @Override
    public void onClosed(PeerConnection connection) {
      String name = connection.peer().name();
      if (connection instanceof TcpConnection tcp && !isInSite(tcp.peer())) {
        if (!closed && detours.onClosed(tcp)) {
          hintUnreachable(tcp.peer());
        }
      } else if (connections.remove(name, connection)
          && !closed
          && !detours.leadTo(connection.peer())) {
        redials.noteFailure(name);
        hintUnreachable(connection.peer());
      }
    }
  }
}
