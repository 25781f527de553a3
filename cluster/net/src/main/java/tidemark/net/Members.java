package tidemark.net;

import java.util.List;

/** The home nodes, as one of them knows them. Any thread may use it. */
public interface Members {
  /** This node is among them. */
  List<Peer> all();

  /** Whether a list of only this node means that there are no others. */
  default boolean isAlone() {
    return true;
  }

  /** Whether the others' settings keep this node out. */
  default boolean isShutOut() {
    return false;
  }

  /** Adds a node that mirrors the same database. False if it may not be a home node. */
  default boolean admit(Peer newcomer) {
    return false;
  }
}
