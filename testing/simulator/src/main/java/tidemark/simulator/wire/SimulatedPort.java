package tidemark.simulator.wire;

import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.session.Sessions;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.frontend.clients.Clients;
import tidemark.frontend.postgres.SqlPort;
import tidemark.origin.Backend;
import tidemark.origin.Write;
import tidemark.simulator.machine.Proxies;
import tidemark.testkit.SimNode;

/** A node's shipped SQL port. It tells each connection's {@link Observer} what its session asks. */
public final class SimulatedPort {
  private static final Set<String> WANT_OF_HOME = Set.of("72000", "53000", "08007");

  final SimNode node;
  final SqlPort sqlPort;

  /** That of the connection which the node is serving at this instant. */
  @Nullable Observer serving;

  public SimulatedPort(SimNode node, Backend backend, RandomGenerator random) {
    this.node = node;
    Backend watched =
        Proxies.of(
            Backend.class,
            (method, arguments) -> {
              if (serving != null && arguments.length > 0) {
                observe(arguments, serving);
              }
              return method.invoke(backend, arguments);
            });
    sqlPort =
        new SqlPort(
            new Sessions(watched, node::nowNanos, node::wallMicros, random),
            new Clients(Integer.MAX_VALUE, Long.MAX_VALUE, Metrics.NONE),
            null);
  }

  private void observe(Object[] arguments, Observer observer) {
    if (arguments[0] instanceof Write write) {
      observer.onWrite(write.transaction());
    }
    if (arguments[arguments.length - 1] instanceof Reply<?> reply) {
      arguments[arguments.length - 1] = observed(reply, observer);
    }
  }

  private <T> Reply<T> observed(Reply<T> reply, Observer observer) {
    long askedNanos = node.nowNanos();
    return Reply.of(
        value -> {
          if (node.nowNanos() > askedNanos) {
            observer.onProgress();
          }
          reply.succeed(value);
        },
        error -> {
          if (node.nowNanos() > askedNanos && !WANT_OF_HOME.contains(error.state())) {
            observer.onProgress();
          }
          reply.fail(error);
        });
  }
}
