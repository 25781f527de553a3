package tidemark.node;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Metrics;
import tidemark.net.HomeNodesExchange;
import tidemark.net.Peer;
import tidemark.transport.ClusterNetwork;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.tls.Credentials;

/** Finds the home nodes from addresses that come with no names. A host may stand for several. */
record HomeSearch(Peer self, List<Peer> seeds, Credentials credentials) {
  private static final Logger LOG = LoggerFactory.getLogger(HomeSearch.class);
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** Blocks until a home node has answered. */
  List<Peer> await() {
    while (true) {
      List<Peer> found = ask();
      if (!found.isEmpty()) {
        return found;
      }
      LOG.warn(
          "Waiting for a home node to answer at {}", seeds.stream().map(Peer::address).toList());
    }
  }

  /** Looks again whenever none of the listed nodes answers. */
  void repeatWhileLost(EventLoopScheduler scheduler, HomeNodesExchange exchange) {
    Runnable look =
        () -> {
          if (scheduler.call(exchange::isLost)) {
            List<Peer> found = ask();
            scheduler.execute(() -> exchange.onFound(found));
          }
        };
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("home-search").daemon().factory())
            .scheduleWithFixedDelay(look, 0, PAUSE.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** On connections of its own, since the node's know their peers by name. */
  private List<Peer> ask() {
    List<Peer> targets =
        seeds.stream()
            .flatMap(HomeSearch::atEachAddress)
            .filter(peer -> !peer.address().equals(self.address()))
            .toList();
    CompletableFuture<List<Peer>> answer = new CompletableFuture<>();
    try (EventLoopScheduler thread = new EventLoopScheduler("home-search");
        ClusterNetwork network = new ClusterNetwork(thread, self, credentials, Metrics.NONE)) {
      thread.execute(
          () ->
              targets.forEach(
                  target -> HomeNodesExchange.askOnce(network, target, answer::complete)));
      return answer.completeOnTimeout(List.of(), PATIENCE.toNanos(), TimeUnit.NANOSECONDS).join();
    }
  }

  private static Stream<Peer> atEachAddress(Peer seed) {
    String port = seed.address().substring(seed.host().length());
    try {
      return Stream.of(InetAddress.getAllByName(seed.host()))
          .map(InetAddress::getHostAddress)
          .map(
              host ->
                  Peer.unnamed(seed.site(), (host.contains(":") ? "[" + host + "]" : host) + port));
    } catch (UnknownHostException _) {
      LOG.warn("Cannot resolve {}, which is to lead to the home nodes", seed.host());
      return Stream.of();
    }
  }
}
