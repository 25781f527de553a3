package tidemark.node;

import org.jspecify.annotations.Nullable;
import tidemark.frontend.Frontend;
import tidemark.node.status.Observed;
import tidemark.origin.Backend;

/** What differs between a cache and a database replica. */
interface Role extends Observed {
  Backend backend();

  /** Null if SQL connections are served on the scheduler thread. Called once. */
  default Frontend.@Nullable SqlLoops sqlLoops() {
    return null;
  }

  @Override
  default boolean isReady() {
    return backend().isReady();
  }

  /** On the scheduler thread. */
  default void suffer(NodeFaults faults) {}

  /** Off the scheduler thread, once the clients have gone. */
  default void close() {}
}
