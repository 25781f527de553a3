package tidemark.simulator.wire;

import java.util.UUID;

/** Is told what a node does for one connection, which its client cannot see. */
public interface Observer {
  /** The node has taken what the client sent. */
  void onArrival();

  /** The node sends a write home under this id. */
  void onWrite(UUID transaction);

  /** The session has waited for something, and not in vain. */
  void onProgress();
}
