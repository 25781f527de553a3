package tidemark.node;

import java.util.random.RandomGenerator;
import tidemark.net.HomeNodes;
import tidemark.transport.ClusterNetwork;
import tidemark.transport.loop.EventLoopScheduler;

/**
 * What a node hands to its role.
 *
 * @param isAlone whether it was told of no home node but itself
 */
record Wiring(
    NodeSettings settings,
    HomeLinks links,
    boolean isAlone,
    EventLoopScheduler scheduler,
    ClusterNetwork network,
    PrometheusMetrics metrics,
    RandomGenerator random) {
  /** For a home node. A cache may move to another home, so it asks {@link HomeLinks#inUse}. */
  HomeNodes homeNodes() {
    return links.first;
  }
}
