package tidemark.gateway;

import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import tidemark.core.Metrics;
import tidemark.gateway.convoy.Convoys;
import tidemark.gateway.lending.ConnectionQuota;
import tidemark.gateway.lending.DelayProbe;
import tidemark.gateway.lending.PeerTerminator;
import tidemark.gateway.lending.Pool;
import tidemark.gateway.lending.PoolSettings;
import tidemark.gateway.lending.ReadLimit;
import tidemark.gateway.logins.LoginChecks;
import tidemark.gateway.logins.Profiles;
import tidemark.gateway.logins.RoleWatch;
import tidemark.gateway.protocol.PooledSession;
import tidemark.gateway.tokens.FollowerLag;
import tidemark.gateway.tokens.Timeline;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.passthrough.tunnel.HomeEnd;
import tidemark.passthrough.tunnel.Stream;
import tidemark.pgclient.connection.Dialler;
import tidemark.pgclient.connection.GatewayThread;
import tidemark.pgclient.passwords.Tickets;
import tidemark.postgres.accord.Accord;
import tidemark.postgres.connect.Failovers;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.transport.tls.Credentials;

/** The pool, and all that serves the sites' streams from it. Make it on the pool's thread. */
public final class GatewayService {
  final DelayProbe probe;
  final Pool pool;
  final RoleWatch roles;
  final HomeEnd tunnel;
  final DirectWrites directWrites;

  /**
   * @param isTurnedAway whether the other home nodes were given another PostgreSQL
   * @param credentials with certificates, roles that PostgreSQL lets in without a password are
   *     refused
   */
  public GatewayService(
      GatewayThread thread,
      Network network,
      PostgresUrl url,
      Timeline timeline,
      Accord accord,
      BooleanSupplier isTurnedAway,
      PoolSettings settings,
      Credentials credentials,
      Metrics metrics) {
    probe = new DelayProbe(thread, url);
    FollowerLag followerLag =
        new FollowerLag(thread::nowNanos, timeline::closedTs, this::highestToken);
    ReadLimit readLimit =
        new ReadLimit(
            thread,
            probe::measure,
            () -> timeline.leads() ? timeline.lagNanos() : followerLag.nanos());
    Dialler dialler = new Dialler(thread, url, credentials.isSecure());
    pool =
        new Pool(
            thread,
            dialler,
            new Tickets(credentials),
            timeline,
            accord.offsets,
            new ConnectionQuota(accord.budget, settings.size(), thread::nowNanos),
            readLimit,
            probe,
            url,
            settings,
            metrics);
    roles =
        new RoleWatch(
            thread,
            url,
            pool.stock::hasConnections,
            pool.retirement::onRolesAltered,
            pool.retirement::onHandEdit);
    Profiles profiles = new Profiles(pool);
    LoginChecks checks = new LoginChecks(pool, profiles, roles);
    Convoys convoys = new Convoys(pool, readLimit, metrics);
    BiFunction<Peer, Stream, Stream.Listener> accept =
        (peer, stream) ->
            new PooledSession(pool, profiles, convoys, checks, isTurnedAway, peer.site(), stream);
    tunnel = new HomeEnd(thread, network, url.machine().random(), pool.queue::grant, accept);
    tunnel.standAsideWhile(isTurnedAway);
    PeerTerminator peerTerminator = new PeerTerminator(pool, probe, network, accord);
    tunnel.speakFor(
        new HistoryExchange(
            pool, accord.offsets, new Failovers(url), peerTerminator, url.database()));
    directWrites = new DirectWrites(thread, pool, url, isTurnedAway);
    accord.talkOver(thread, network);
  }

  private long highestToken() {
    return pool.tokens.highestKnown();
  }
}
