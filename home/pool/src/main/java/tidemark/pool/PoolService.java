package tidemark.pool;

import java.util.function.BiFunction;
import tidemark.core.Metrics;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.passthrough.tunnel.HomeEnd;
import tidemark.passthrough.tunnel.Stream;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.transport.tls.Credentials;

/** The pool, and all that serves the sites' streams from it. Make it on the pool's thread. */
public final class PoolService {
  final DelayProbe probe;
  final Pool pool;
  final RoleWatch roles;
  final HomeEnd tunnel;

  /**
   * @param credentials with certificates, roles that PostgreSQL lets in without a password are
   *     refused
   */
  public PoolService(
      PoolThread thread,
      Network network,
      PostgresUrl url,
      Timeline timeline,
      PoolSettings settings,
      Credentials credentials,
      Metrics metrics) {
    probe = new DelayProbe(thread, url);
    ReadLimit readLimit = new ReadLimit(thread, probe::measure, timeline::lagNanos);
    Dialler dialler = new Dialler(thread, url, credentials.isSecure());
    pool =
        new Pool(
            thread,
            dialler,
            new Tickets(credentials),
            timeline,
            readLimit,
            probe,
            url,
            settings,
            metrics);
    roles = new RoleWatch(thread, url, pool::hasConnections, pool::onRolesAltered);
    LoginChecks checks = new LoginChecks(pool, roles);
    Convoys convoys = new Convoys(pool, readLimit, metrics);
    BiFunction<Peer, Stream, Stream.Listener> accept =
        (peer, stream) -> new Lease(pool, convoys, checks, peer.site(), stream);
    tunnel = new HomeEnd(thread, network, url.machine().random(), pool.queue::grant, accept);
    tunnel.startingWhile(() -> !timeline.canMakeTokens());
    tunnel.reportIssuedTokens(pool.tokens::onIssued);
  }
}
