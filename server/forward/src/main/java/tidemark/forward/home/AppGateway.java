package tidemark.forward.home;

import static tidemark.core.Scheduler.SECONDS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.forward.link.AppNetwork;
import tidemark.forward.link.BodyRoom;
import tidemark.forward.link.Failure;
import tidemark.forward.link.Outcome;
import tidemark.forward.link.UnpacedAllowance;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.passthrough.tunnel.HomeEnd;
import tidemark.passthrough.tunnel.Stream;

/** Takes the requests that caches forward. The tunnel never starts one of them twice. */
public final class AppGateway {
  private static final int MAX_CALLS = 10_000;

  final Scheduler scheduler;
  final TokenSource tokens;
  final AppConnections connections;
  final String authority;
  final BodyRoom room = new BodyRoom();
  final UnpacedAllowance allowance;
  final Consumer<Outcome> outcomes;

  private final HomeEnd tunnel;

  /** Each stays until its site has the whole response. */
  private final Set<AppCall> calls = new LinkedHashSet<>();

  public AppGateway(
      Scheduler scheduler,
      Network network,
      AppSockets sockets,
      TokenSource tokens,
      RandomGenerator random,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.tokens = tokens;
    allowance = new UnpacedAllowance(scheduler, network);
    authority = sockets.authority();
    connections = new AppConnections(scheduler, sockets);
    outcomes =
        Outcome.counter(
            metrics,
            "tidemark_app_requests_total",
            "Forwarded requests that have reached this home node");
    tunnel =
        new HomeEnd(scheduler, new AppNetwork(network), random, (_, _) -> List.of(), this::accept);
    tunnel.speakFor(
        new HomeEnd.Gateway() {
          @Override
          public boolean isHindered() {
            return connections.hasLatelyFailed() || isFull();
          }
        });
    scheduler.repeat(SECONDS, () -> List.copyOf(calls).forEach(AppCall::tick));
  }

  private Stream.Listener accept(Peer cache, Stream stream) {
    AppCall call = new AppCall(this, cache.site());
    calls.add(call);
    call.conduit.attach(stream);
    return call.conduit;
  }

  boolean isFull() {
    return calls.size() > MAX_CALLS;
  }

  void forget(AppCall call) {
    calls.remove(call);
  }

  /** Has the caches send their next requests elsewhere. */
  public void leave() {
    tunnel.leave();
  }

  /** See {@link HomeEnd#standAsideWhile}. */
  public void standAsideWhile(BooleanSupplier condition) {
    tunnel.standAsideWhile(condition);
  }

  public boolean isBusy() {
    return !calls.isEmpty();
  }

  /** Fails the requests that are still running. */
  public void abort() {
    List.copyOf(calls).forEach(call -> call.fail(Failure.STOPPED));
  }
}
