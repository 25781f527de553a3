package tidemark.forward.site;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.forward.floor.SiteFloors.Reach;
import tidemark.forward.link.AppNetwork;
import tidemark.forward.link.BodyRoom;
import tidemark.forward.link.Outcome;
import tidemark.forward.link.UnpacedAllowance;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.passthrough.tunnel.SiteEnd;

/** What the connections to one cache's forwarding port share. */
public final class ForwardPort {
  private static final int MAX_REQUESTS = 8_000;
  private static final int MAX_CONNECTIONS = 10_000;
  private static final long MAX_HEADS_BYTES = 32 << 20;

  /** A head that takes no more is not counted. A browser's usually does not. */
  private static final long SHORT_HEAD_BYTES = 8 << 10;

  private static final long DRAINING_IDLE_NANOS = 250 * MILLIS;

  /** The floors of the site's caches. */
  public interface Floors {
    /** Answers on the port's thread, once the site's reads reflect the token or it gives up. */
    void raise(long token, Consumer<Reach> then);
  }

  final Scheduler scheduler;
  final Floors floors;
  final SiteEnd tunnel;
  final BodyRoom room = new BodyRoom();
  final UnpacedAllowance allowance;
  final String homeSite;

  private final Consumer<Outcome> outcomes;
  private final Set<ClientConnection> connections = new LinkedHashSet<>();
  private final AtomicInteger requests = new AtomicInteger();
  private long headsBytes;
  private boolean isDraining;

  public ForwardPort(
      Scheduler scheduler,
      Network network,
      List<Peer> homeNodes,
      Floors floors,
      RandomGenerator random,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.floors = floors;
    allowance = new UnpacedAllowance(scheduler, network);
    homeSite = homeNodes.getFirst().site();
    outcomes =
        Outcome.counter(
            metrics,
            "tidemark_forward_requests_total",
            "Requests to the forwarding port that have ended");
    metrics.gauge(
        "tidemark_forward_open_requests", "Forwarded requests that are under way", requests::get);
    // No request takes the leader's route, so any node may stand for it.
    tunnel =
        new SiteEnd(
            scheduler, new AppNetwork(network), homeNodes, homeNodes::getFirst, random, () -> {});
    tunnel.setWanted(true);
    scheduler.repeat(SECONDS, () -> forEachConnection(ClientConnection::tick));
  }

  /** Speaks HTTP on a new connection, behind any handlers that it has. */
  public void accept(Channel channel) {
    if (connections.size() < MAX_CONNECTIONS) {
      connections.add(new ClientConnection(this, channel));
    } else {
      var _ = channel.close();
    }
  }

  /** Closes each connection once it has no request. */
  public void drain() {
    isDraining = true;
    scheduler.repeat(
        DRAINING_IDLE_NANOS,
        () -> forEachConnection(each -> each.closeIfIdleFor(DRAINING_IDLE_NANOS)));
  }

  public boolean isBusy() {
    return !connections.isEmpty() || requests.get() > 0;
  }

  /** Fails the requests that are still running. */
  public void abort() {
    forEachConnection(ClientConnection::stop);
  }

  private void forEachConnection(Consumer<ClientConnection> action) {
    List.copyOf(connections).forEach(action);
  }

  boolean isDraining() {
    return isDraining;
  }

  boolean isFull() {
    return requests.get() >= MAX_REQUESTS;
  }

  void onBegin() {
    requests.incrementAndGet();
  }

  void onEnd(Outcome outcome) {
    requests.decrementAndGet();
    outcomes.accept(outcome);
  }

  /** Changes what one connection's heads take, and says whether there is room for that. */
  boolean claimForHead(long oldBytes, long newBytes) {
    headsBytes += Math.max(newBytes, SHORT_HEAD_BYTES) - Math.max(oldBytes, SHORT_HEAD_BYTES);
    return newBytes <= SHORT_HEAD_BYTES || headsBytes <= MAX_HEADS_BYTES;
  }

  void forget(ClientConnection connection, long claimedBytes) {
    claimForHead(claimedBytes, 0);
    connections.remove(connection);
  }
}
