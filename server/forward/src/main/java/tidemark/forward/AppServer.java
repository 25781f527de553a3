package tidemark.forward;

import static tidemark.core.Scheduler.SECONDS;

import java.security.SecureRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import tidemark.core.Metrics;
import tidemark.forward.home.AppAddress;
import tidemark.forward.home.AppGateway;
import tidemark.forward.home.TokenSource;
import tidemark.net.Network;
import tidemark.transport.loop.EventLoopScheduler;

/** A home node's {@link AppGateway}, on a thread of its own, so that no transfer holds up SQL. */
public final class AppServer implements AutoCloseable {
  /** By when every site has heard that it is leaving, and what they sent before has come. */
  private static final long NEWS_NANOS = SECONDS;

  private final EventLoopScheduler thread = new EventLoopScheduler("forward");
  private final AppGateway gateway;

  /**
   * @param network gives the network for a thread
   */
  public AppServer(
      Function<EventLoopScheduler, Network> network,
      AppAddress app,
      TokenSource tokens,
      Metrics metrics) {
    gateway =
        thread.call(
            () ->
                new AppGateway(
                    thread,
                    network.apply(thread),
                    new AppDialler(thread, app),
                    tokens,
                    new SecureRandom(),
                    metrics));
  }

  /** Sends the sites elsewhere while that holds. Any thread may call it. */
  public void standAsideWhile(BooleanSupplier condition) {
    thread.execute(() -> gateway.standAsideWhile(condition));
  }

  /** Sends the sites elsewhere, and blocks while their requests finish. */
  @Override
  public void close() {
    thread.execute(gateway::leave);
    long heardNanos = thread.nowNanos() + NEWS_NANOS;
    Draining.await(
        thread, () -> thread.nowNanos() < heardNanos || gateway.isBusy(), gateway::abort);
    thread.close();
  }
}
