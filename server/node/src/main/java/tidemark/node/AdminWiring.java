package tidemark.node;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tidemark.frontend.http.HttpRoute;
import tidemark.frontend.postgres.OpenSessions;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.node.admin.OrderExchange;
import tidemark.node.admin.SessionExchange;
import tidemark.node.admin.SessionPages;
import tidemark.node.admin.TakeOutPages;
import tidemark.transport.loop.EventLoopScheduler;

/** Wires up what administrators ask of a node over HTTP. */
final class AdminWiring {
  private AdminWiring() {}

  /** Any thread may ask the suppliers. */
  static List<HttpRoute> routes(
      Wiring wiring,
      Role role,
      OpenSessions open,
      Supplier<List<Peer>> neighbours,
      Supplier<List<Peer>> homeNodes) {
    EventLoopScheduler node = wiring.scheduler();
    OrderExchange orders =
        node.call(() -> new OrderExchange(node, wiring.network(), homeNodes, role.orderStore()));

    // A long list of sessions must not delay the log.
    EventLoopScheduler own = new EventLoopScheduler("sessions");
    Network beside = wiring.network().on(own);
    SessionExchange sessions =
        own.call(() -> new SessionExchange(own, beside, open, role::findProcesses));
    return Stream.concat(
            on(node, new TakeOutPages(node, orders, role.backend()).routes()),
            on(own, new SessionPages(sessions, neighbours, homeNodes).routes()))
        .toList();
  }

  private static Stream<HttpRoute> on(Executor thread, List<HttpRoute> routes) {
    return routes.stream()
        .map(
            route ->
                new HttpRoute(
                    route.method(),
                    route.path(),
                    route.open(),
                    (request, respond) ->
                        thread.execute(() -> route.handler().handle(request, respond))));
  }
}
