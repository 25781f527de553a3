package tidemark.node.status;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reign;
import tidemark.net.Peer;
import tidemark.postgres.admin.StandbyRisk;
import tidemark.postgres.mirror.MirrorStatus;

/** What a node's role says of itself for the status page. All calls are on the scheduler thread. */
public interface Observed {
  boolean isReplica();

  /** Whether it leads the replicas, or relays the log to its site. */
  boolean hasDuty();

  boolean isReady();

  /** Whether it is a cache that has joined the log, and reaches PostgreSQL's pool. */
  default boolean canPassThrough() {
    return false;
  }

  /** Whether it can answer, but still lacks rows that a neighbour has. */
  default boolean isCold() {
    return false;
  }

  /** What keeps it from being ready, if that is known. */
  default @Nullable String obstacle() {
    return null;
  }

  /** Why it turns away a node for its list of home nodes, if it does. */
  default @Nullable String refusal() {
    return null;
  }

  /** All the replicas. */
  default List<Peer> replicas() {
    return List.of();
  }

  /** True on a replica of the built-in database, whose commits rest on a majority of its list. */
  default boolean hasFixedReplicas() {
    return isReplica();
  }

  /** Takes a home node that is gone for good off the list. */
  default void forgetHomeNode(String name) {}

  default Roster.Store rosterStore() {
    return Roster.Store.NONE;
  }

  /** The replica that gathers the cluster's reports. One that knows of none gives itself. */
  Peer leader();

  /** How far each partition trails the time at home. Empty while it follows no log. */
  default List<Long> partitionLagMillis() {
    return List.of();
  }

  /** Null unless it leads, in front of PostgreSQL. */
  default @Nullable MirrorStatus mirrorStatus() {
    return null;
  }

  record Primary(String host, Reign reign) {}

  /** The one that a home node uses; null while it reaches none. */
  default @Nullable Primary primary() {
    return null;
  }

  /** The listed hosts that a home node does not use, though they run as primaries. */
  default List<String> unusedPrimaries() {
    return List.of();
  }

  /** What a home node has found at PostgreSQL's standbys. */
  default List<StandbyRisk> standbyRisks() {
    return List.of();
  }

  /** Why the standby in its site takes no reads, if it has one that does not. */
  default @Nullable String standbyObstacle() {
    return null;
  }

  /** The apply delay that would spare its standby's answers their main wait; otherwise 0. */
  default long standbyDelayMillis() {
    return 0;
  }

  /** The other caches of its site. */
  default List<Peer> neighbours() {
    return List.of();
  }

  /**
   * How often writes have closed a statement's results.
   *
   * @param cause the table and columns of the last such write
   */
  record Invalidations(String sql, long count, String cause) {}

  /** Those since the last call, for the statements that have had most. */
  default List<Invalidations> takeInvalidations() {
    return List.of();
  }
}
