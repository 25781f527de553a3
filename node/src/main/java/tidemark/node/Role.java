package tidemark.node;

import tidemark.api.Backend;
import tidemark.node.status.Observed;

/** What differs between a cache and a database replica. */
interface Role extends Observed {
  Backend backend();

  @Override
  default boolean isReady() {
    return backend().isReady();
  }

  /** On the scheduler thread. */
  default void suffer(NodeFaults faults) {}

  /** Off the scheduler thread, once the clients have gone. */
  default void close() {}
}
