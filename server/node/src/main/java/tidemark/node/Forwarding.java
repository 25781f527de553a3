package tidemark.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.forward.ForwardServer;
import tidemark.forward.floor.SiteFloors;
import tidemark.frontend.security.Security;
import tidemark.net.SiteRelay;
import tidemark.origin.Backend;
import tidemark.session.uplink.SharedTokens;
import tidemark.transport.loop.EventLoopScheduler;

/** A cache's part in forwarded requests. It has a floor even if only its neighbours have a port. */
final class Forwarding implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Forwarding.class);

  private final Wiring wiring;
  private final @Nullable Security security;
  private final EventLoopScheduler thread = new EventLoopScheduler("floor");
  private final SiteFloors floors;
  private @Nullable ForwardServer server;

  Forwarding(
      Wiring wiring,
      @Nullable Security security,
      Backend cache,
      SiteRelay site,
      SharedTokens reads) {
    this.wiring = wiring;
    this.security = security;
    floors =
        thread.call(
            () ->
                new SiteFloors(
                    thread,
                    wiring.network().on(thread),
                    site,
                    token -> cache.catalogAt(token) != null,
                    reads::raiseAll,
                    new SecureRandom(),
                    wiring.metrics()));
  }

  void listen(InetSocketAddress address) throws IOException {
    server =
        new ForwardServer(
            address,
            wiring.network()::on,
            wiring.links().inUse(),
            (token, then) -> thread.execute(() -> floors.raise(token, then)),
            security == null ? null : security::newTlsHandler,
            wiring.metrics());
    LOG.info("Requests to port {} go to the application at home", address.getPort());
  }

  @Override
  public void close() {
    if (server != null) {
      server.close();
    }
  }
}
