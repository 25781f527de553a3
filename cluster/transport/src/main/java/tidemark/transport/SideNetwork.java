package tidemark.transport;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.tcp.TcpConnection;
import tidemark.transport.wire.Envelope;
import tidemark.transport.wire.NetworkCounters.Drop;
import tidemark.transport.wire.NodeContext;
import tidemark.transport.wire.PeerConnection;

/**
 * The network for services that have a thread of their own. Within the site they have sockets of
 * their own too, so nothing that they exchange touches the node's thread or queues before the log.
 */
final class SideNetwork implements Network, PeerConnection.Events {
  final NodeContext context;

  private final ClusterNetwork main;
  private final Redials redials;
  private final Map<String, PeerConnection> connections = new HashMap<>();
  private final List<Receiver> receivers = new ArrayList<>();

  SideNetwork(ClusterNetwork main, NodeContext node, EventLoopScheduler thread) {
    this.main = main;
    redials = new Redials(thread);
    context =
        new NodeContext(
            thread,
            node.self(),
            node.listing(),
            node.namesakes(),
            node.credentials(),
            this,
            node.traffic(),
            node.complaints());
  }

  @Override
  public Peer self() {
    return context.self();
  }

  @Override
  public @Nullable String nameHolder() {
    return main.nameHolder();
  }

  @Override
  public void listen(Service service, Receiver receiver) {
    receivers.add(receiver);
    main.listen(service, receiver, this);
  }

  @Override
  public void send(Peer to, Service service, Lane lane, byte[] message) {
    Envelope envelope = Envelope.of(service, lane, message);
    if (to.name().equals(self().name())) {
      main.threadOf(service).execute(() -> main.deliver(self(), envelope));
    } else if (main.isCutFrom(to, service) || main.isClosed()) {
      context.traffic().dropped(Drop.CUT, 1);
    } else if (!main.isInSite(to)) {
      main.sendFar(context.scheduler(), to, envelope);
    } else if (connectionTo(to, service).send(envelope)) {
      context.traffic().sent(to, envelope);
    } else {
      context.traffic().dropped(Drop.QUEUE_FULL, 1);
    }
  }

  @Override
  public boolean isQueued(byte[] message) {
    return main.isQueued(message);
  }

  @Override
  public boolean isFull(String site) {
    return main.isFull(site);
  }

  private PeerConnection connectionTo(Peer peer, Service service) {
    return connections.computeIfAbsent(
        peer.name(),
        name ->
            TcpConnection.dial(context, main.addressed(peer), service, redials.delayNanos(name)));
  }

  @Override
  public void onAccepted(PeerConnection connection) {
    connections.put(connection.peer().name(), connection);
  }

  @Override
  public void onMessage(PeerConnection connection, Envelope message) {
    connections.putIfAbsent(connection.peer().name(), connection);
    main.receive(connection.peer(), message);
  }

  @Override
  public Executor threadOf(Service service) {
    return main.threadOf(service);
  }

  @Override
  public @Nullable NodeContext sideFor(Service service) {
    return null;
  }

  @Override
  public void onSilent(PeerConnection connection) {
    Peer peer = connection.peer();
    context.scheduler().execute(() -> receivers.forEach(each -> each.onUnreachable(peer)));
  }

  @Override
  public void onClosed(PeerConnection connection) {
    if (connections.remove(connection.peer().name(), connection) && !main.isClosed()) {
      redials.noteFailure(connection.peer().name());
      onSilent(connection);
    }
  }
}
