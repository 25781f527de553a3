package tidemark.simulator;

import org.jspecify.annotations.Nullable;
import tidemark.feed.SiteFeed;
import tidemark.origin.Backend;
import tidemark.simulator.wire.SimulatedPort;
import tidemark.testkit.SimNode;

/**
 * A process that takes clients' statements.
 *
 * @param feed null at a database replica
 */
record Endpoint(SimNode node, Backend backend, SimulatedPort port, @Nullable SiteFeed feed) {
  String name() {
    return node.self().name();
  }

  long recoveredWatermark() {
    return feed == null ? 0 : feed.recoveredWatermark();
  }
}
