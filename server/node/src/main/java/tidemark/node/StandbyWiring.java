package tidemark.node;

import java.util.List;
import java.util.function.Supplier;
import tidemark.frontend.Frontend;
import tidemark.net.Peer;
import tidemark.pgclient.connection.GatewayLoop;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.session.base.StandbyUse;
import tidemark.standby.SiteStandby;
import tidemark.transport.loop.EventLoopScheduler;

/** Puts a site's hot standby behind a cache's ports, on a thread of its own. */
final class StandbyWiring {
  private StandbyWiring() {}

  static void connect(
      PostgresUrl url, Wiring wiring, Role role, Supplier<List<Peer>> neighbours, Frontend ports) {
    EventLoopScheduler thread = new EventLoopScheduler("standby");
    SiteStandby standby =
        thread.call(
            () ->
                new SiteStandby(
                    new GatewayLoop(thread),
                    wiring.network(),
                    wiring.scheduler(),
                    wiring.links().inUse(),
                    role.backend(),
                    url,
                    () -> 1 + neighbours.get().size(),
                    wiring.metrics()));
    role.reportOn(standby);
    ports.consult(new StandbyUse(standby, thread::nowNanos));
  }
}
