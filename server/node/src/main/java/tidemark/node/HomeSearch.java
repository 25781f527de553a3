package tidemark.node;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Metrics;
import tidemark.net.HomeNodes;
import tidemark.net.HomeNodesExchange;
import tidemark.net.Peer;
import tidemark.transport.ClusterNetwork;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.tls.Credentials;

/** Finds the home nodes from addresses that come with no names. A host may stand for several. */
record HomeSearch(NodeSettings settings, List<String> transits, Credentials credentials) {
  private static final Logger LOG = LoggerFactory.getLogger(HomeSearch.class);
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  static List<Peer> seedsAmong(List<Peer> listed) {
    return listed.stream().filter(peer -> Peer.isUnnamed(peer.name())).toList();
  }

  List<Peer> seeds() {
    return seedsAmong(settings.replicas());
  }

  /** Blocks until a home node has answered. */
  void await(HomeNodes nodes) {
    while (true) {
      ask(answer -> nodes.onFound(answer, /* isLost= */ true), /* wantsAll= */ false);
      if (!nodes.isEmpty()) {
        return;
      }
      LOG.warn(
          "Waiting for a home node to answer at {}", seeds().stream().map(Peer::address).toList());
    }
  }

  /** Looks again whenever none of the listed nodes answers, or an unlisted one wants to join. */
  void repeat(EventLoopScheduler scheduler, HomeNodesExchange exchange, HomeNodes nodes) {
    Runnable look =
        () -> {
          boolean isLost = scheduler.call(exchange::isLost);
          if (isLost || nodes.wantsSearch()) {
            Runnable end = nodes.beginSearch();
            ask(
                answer -> nodes.onFound(answer, isLost),
                /* wantsAll= */ nodes.has(settings.self().name()));
            end.run();
          }
        };
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("home-search").daemon().factory())
            .scheduleWithFixedDelay(look, 0, PAUSE.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** On connections of its own, since the node's know their peers by name. */
  private void ask(Consumer<HomeNodes.Answer> onAnswer, boolean wantsAll) {
    Peer self = settings.self();
    List<Peer> targets =
        seeds().stream()
            .flatMap(HomeSearch::atEachAddress)
            .filter(peer -> !peer.address().equals(self.address()))
            .toList();
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    AtomicInteger awaited = new AtomicInteger(wantsAll ? targets.size() : 1);
    Consumer<HomeNodes.Answer> take =
        answer -> {
          onAnswer.accept(answer);
          if (awaited.decrementAndGet() == 0) {
            ended.complete(true);
          }
        };
    try (EventLoopScheduler thread = new EventLoopScheduler("home-search");
        ClusterNetwork network = new ClusterNetwork(thread, self, credentials, Metrics.NONE)) {
      network.listing().setCluster(settings.cluster().text());
      network.useTransits(transits);
      thread.execute(
          () -> targets.forEach(target -> HomeNodesExchange.askOnce(network, target, take)));
      ended.completeOnTimeout(false, PATIENCE.toNanos(), TimeUnit.NANOSECONDS).join();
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
