package tidemark.node;

import tidemark.node.status.Observed;
import tidemark.origin.Backend;

/** What differs between a cache and a database replica. */
interface Role extends Observed {
  Backend backend();

  /** How many event loops serve SQL connections, beside the scheduler's thread. */
  int sqlLoops();

  @Override
  default boolean isReady() {
    return backend().isReady();
  }

  /** On the scheduler thread. */
  default void suffer(NodeFaults faults) {}

  /** Off the scheduler thread, once the clients have gone. */
  default void close() {}
}
