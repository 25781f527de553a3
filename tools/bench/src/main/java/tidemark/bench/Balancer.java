package tidemark.bench;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import tidemark.bench.cluster.Node;

/**
 * Plays a load balancer: a node gets requests while its {@code /readyz} passes, or while that of no
 * node in its site does.
 */
final class Balancer implements AutoCloseable {
  private static final int PERIOD_MILLIS = 200;

  private final ScheduledExecutorService probes;
  private final List<Node> nodes;
  private final BiConsumer<String, Boolean> setWithdrawn;
  private final Set<Node> ready = ConcurrentHashMap.newKeySet();

  Balancer(List<Node> nodes, BiConsumer<String, Boolean> setWithdrawn) {
    this.nodes = nodes;
    this.setWithdrawn = setWithdrawn;
    probes = Executors.newScheduledThreadPool(nodes.size());
    for (Node node : nodes) {
      var _ =
          probes.scheduleWithFixedDelay(() -> probe(node), 0, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void probe(Node node) {
    if (node.passes("/readyz") ? ready.add(node) : ready.remove(node)) {
      share();
    }
  }

  private synchronized void share() {
    // Those that gain requests come first, so that a site is never left with no node.
    nodes.stream().filter(this::serves).forEach(node -> setWithdrawn.accept(node.name(), false));
    nodes.stream().filter(it -> !serves(it)).forEach(it -> setWithdrawn.accept(it.name(), true));
  }

  private boolean serves(Node node) {
    return ready.contains(node) || ready.stream().noneMatch(it -> it.site().equals(node.site()));
  }

  @Override
  public void close() {
    probes.close();
  }
}
