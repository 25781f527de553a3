package tidemark.store.intake;

import java.util.List;
import java.util.function.Consumer;

/**
 * An upstream that each replica is told where to find, so that they must compare what they were
 * told.
 */
public interface RemoteUpstream extends Upstream {
  /** The name of the database on its server. */
  String database();

  /** Where its servers are, as this replica was told. */
  List<String> hosts();

  /** Which run of which server those led to a moment ago; empty if none answered. */
  String server();

  /** Finds who holds the slot, without blocking. It answers once, on any thread. */
  void lookAtSlot(Consumer<SlotSight> then);

  /** Drops a slot that holds too much, as a leader would. It may block. */
  default void guardSlot() {}

  /** Gets ready to be followed, or stays so, and changes nothing. It may block. */
  default void rehearse() {}

  /** Lets go of what that has kept, such as a connection. */
  default void endRehearsals() {}

  /** Whether it has no {@link #server} although it would use any that answered. */
  default boolean isCutOff() {
    return server().isEmpty();
  }

  /** What this replica knows of which servers have replaced which, for the others to learn. */
  default String failovers() {
    return "";
  }

  /** Takes in another replica's {@link #failovers}. */
  default void learn(String failovers) {}

  /** Whether nothing but its own setting says that this replica's server is the cluster's. */
  default boolean awaitsWitness() {
    return false;
  }

  /** Other replicas mirror the same server, or this one has done so before. */
  default void onWitnessed() {}

  /** Why the server that this replica was given is not the cluster's; empty unless that is so. */
  default String refusal() {
    return "";
  }
}
