package tidemark.pool;

import java.security.SecureRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.passthrough.tunnel.HomeEnd;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.transport.loop.EventLoopScheduler;

/** A home node's pool, on a thread of its own, so that a long {@code COPY} holds up no log. */
public final class PoolServer implements AutoCloseable {
  private final EventLoopScheduler own = new EventLoopScheduler("pool");

  /**
   * Call it on the node's thread.
   *
   * @param size the most connections; 0 for half of PostgreSQL's {@code max_connections}
   * @param requiresPassword whether to refuse roles that PostgreSQL lets in without one
   */
  public PoolServer(
      Scheduler node,
      Network network,
      PostgresUrl url,
      Timeline timeline,
      int size,
      boolean requiresPassword,
      Metrics metrics) {
    Network handedOver = new HandedOverNetwork(node, network, own);
    own.execute(
        () -> {
          Dialler dialler = new Dialler(own, url, requiresPassword);
          Pool pool = new Pool(own, dialler, timeline, url.database(), size, metrics);
          LoginChecks checks = new LoginChecks(pool);
          var _ =
              new HomeEnd(
                  own,
                  handedOver,
                  new SecureRandom(),
                  (peer, stream) -> new Lease(pool, checks, peer.site(), stream));
        });
  }

  @Override
  public void close() {
    own.close();
  }

  private record HandedOverNetwork(Scheduler node, Network network, Scheduler own)
      implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(PoolServer.class);

    @Override
    public Peer self() {
      return network.self();
    }

    @Override
    public void listen(Network.Service service, Network.Receiver receiver) {
      node.execute(
          () ->
              network.listen(
                  service, (from, message) -> own.execute(() -> deliver(receiver, from, message))));
    }

    private static void deliver(Network.Receiver receiver, Peer from, byte[] message) {
      try {
        receiver.onMessage(from, message);
      } catch (SqlException malformed) {
        LOG.debug("Dropped a message from {}", from.name(), malformed);
      }
    }

    @Override
    public void send(Peer to, Network.Service service, Network.Lane lane, byte[] message) {
      node.execute(() -> network.send(to, service, lane, message));
    }
  }
}
