package tidemark.bench.pg;

import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Sends each request through a random live node of one site. Belongs to one event loop. */
public final class SitePool {
  // Opened before they are needed, and shared out among the nodes.
  private static final int SPARE_CONNECTIONS = 96;

  private final List<NodePool> nodes = new ArrayList<>();
  private final RandomGenerator random;

  public SitePool(
      Map<String, InetSocketAddress> addresses,
      PoolSettings settings,
      EventLoop loop,
      RandomGenerator random) {
    this.random = random;
    // A handshake is too slow to make while reads wait, so all of them are made beforehand.
    int spare =
        settings.login().tls() != null
            ? settings.maxConnections()
            : Math.clamp(SPARE_CONNECTIONS / addresses.size(), 3, 32);
    addresses.forEach(
        (name, address) ->
            nodes.add(new NodePool(name, address, spare, settings, loop, this::send)));
  }

  /** A read may be held back until {@link #flush}. */
  public void send(Request request) {
    NodePool node = nodes.get(random.nextInt(nodes.size()));
    if (!node.isUp()) {
      List<NodePool> live = nodes.stream().filter(NodePool::isUp).toList();
      if (live.isEmpty()) {
        request.end(new Reply.Failed(Reply.Failed.UNSENT, node.lastFailure()));
        return;
      }
      node = live.get(random.nextInt(live.size()));
    }
    node.send(request);
  }

  public void setWithdrawn(String node, boolean isWithdrawn) {
    nodes.stream()
        .filter(pool -> pool.name.equals(node))
        .forEach(pool -> pool.withdrawn = isWithdrawn);
  }

  public void flush() {
    for (NodePool node : nodes) {
      node.flush();
    }
  }

  public void maintain(long nowNanos) {
    nodes.forEach(node -> node.maintain(nowNanos));
  }

  public void close() {
    nodes.forEach(NodePool::close);
  }
}
