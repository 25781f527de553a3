package tidemark.transport;

import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.net.Network.Lane;
import tidemark.net.Peer;
import tidemark.transport.tcp.TcpConnection;
import tidemark.transport.wire.NodeContext;
import tidemark.transport.wire.PeerConnection;

/**
 * The ways over TCP between a far cache and a home node, for as long as QUIC gets no answer. The
 * cache dials them, and goes on trying QUIC. Home replies by the way that the last message came.
 *
 * <p>TCP is only second best, since a lost packet holds up all behind it for a round trip. Unless a
 * method says otherwise, call it on the node's thread.
 */
final class Detours {
  private static final Logger LOG = LoggerFactory.getLogger(Detours.class);

  private static final long REDIAL_NANOS = 2 * Scheduler.SECONDS;

  /** For what is still on its way when QUIC returns. */
  private static final long LINGER_NANOS = 5 * Scheduler.SECONDS;

  private static final class Detour {
    volatile @Nullable TcpConnection prompt;
    volatile @Nullable TcpConnection bulk;
    volatile boolean isChosen = true;
    volatile boolean hasCarried;

    boolean isInUse() {
      TcpConnection connection = prompt;
      return isChosen && connection != null && connection.isProven();
    }

    void close() {
      Stream.of(prompt, bulk).filter(Objects::nonNull).forEach(TcpConnection::close);
    }
  }

  private final NodeContext node;
  private final Map<String, Detour> byPeer = new ConcurrentHashMap<>();

  /** The home nodes that QUIC does not reach. */
  private final Set<String> silent = new HashSet<>();

  Detours(NodeContext node) {
    this.node = node;
    node.traffic()
        .metrics()
        .gauge(
            "tidemark_network_tcp_peers",
            "Nodes of other sites that are reached over TCP, since UDP does not pass",
            () -> byPeer.values().stream().filter(it -> it.isInUse() && it.hasCarried).count());
  }

  /** Any thread may ask. */
  boolean leadTo(Peer peer) {
    Detour detour = byPeer.get(peer.name());
    return detour != null && detour.isInUse();
  }

  /** Null if the message is to go the usual way. */
  @Nullable PeerConnection connectionFor(Peer peer, Lane lane) {
    Detour detour = byPeer.get(peer.name());
    if (detour == null || !detour.isInUse()) {
      return null;
    }
    boolean isLarge = lane == Lane.BULK || lane == Lane.AWAITED;
    return isLarge && detour.bulk != null ? detour.bulk : detour.prompt;
  }

  void onQuicSilent(Peer home) {
    if (silent.add(home.name())) {
      maybeDial(home);
    }
  }

  private void maybeDial(Peer home) {
    if (!silent.contains(home.name())) {
      return;
    }
    Detour detour = byPeer.computeIfAbsent(home.name(), _ -> new Detour());
    detour.isChosen = true;
    if (detour.prompt == null) {
      Peer target = node.events().addressed(home);
      detour.prompt = TcpConnection.dial(node, target, /* side= */ null, 0);
      detour.bulk = TcpConnection.dialForBulk(node, target);
    }
  }

  /** QUIC answers again, or the node is no longer wanted. */
  void end(Peer home) {
    silent.remove(home.name());
    Detour detour = byPeer.get(home.name());
    if (detour != null) {
      long lingerNanos = detour.isInUse() ? LINGER_NANOS : 0;
      detour.isChosen = false;
      node.scheduler().schedule(lingerNanos, () -> closeUnlessChosen(detour));
    }
  }

  private static void closeUnlessChosen(Detour detour) {
    if (!detour.isChosen) {
      detour.close();
    }
  }

  void onAccepted(TcpConnection connection) {
    Detour detour = byPeer.computeIfAbsent(connection.peer().name(), _ -> new Detour());
    if (connection.isForBulk()) {
      detour.bulk = connection;
    } else {
      detour.prompt = connection;
    }
  }

  /** On the thread of the message's service. */
  void onMessage(PeerConnection connection, boolean isAtHome) {
    Detour detour = byPeer.get(connection.peer().name());
    if (detour == null) {
      return;
    }
    boolean cameOverTcp = connection instanceof TcpConnection;
    if (isAtHome) {
      detour.isChosen = cameOverTcp;
    }
    if (cameOverTcp && !detour.hasCarried) {
      detour.hasCarried = true;
      LOG.warn("Using TCP with {}, until UDP passes", connection.peer().name());
    }
  }

  /** Gives whether messages were going that way. */
  boolean onClosed(TcpConnection connection) {
    Peer peer = connection.peer();
    Detour detour = byPeer.get(peer.name());
    if (detour == null || !(connection.equals(detour.prompt) || connection.equals(detour.bulk))) {
      return false;
    }
    byPeer.remove(peer.name());
    detour.close();
    node.scheduler().schedule(REDIAL_NANOS, () -> maybeDial(peer));
    return detour.isInUse();
  }
}
