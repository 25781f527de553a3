package tidemark.node;

import java.util.random.RandomGenerator;
import tidemark.transport.ClusterNetwork;
import tidemark.transport.loop.EventLoopScheduler;

/** What a node hands to its role. */
record Wiring(
    NodeSettings settings,
    EventLoopScheduler scheduler,
    ClusterNetwork network,
    PrometheusMetrics metrics,
    RandomGenerator random) {}
