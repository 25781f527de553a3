package tidemark.node.status;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.net.Peer;
import tidemark.postgres.mirror.MirrorStatus;

/** What a node's role says of itself for the status page. All calls are on the scheduler thread. */
public interface Observed {
  boolean isReplica();

  /** Whether it leads the replicas, or relays the log to its site. */
  boolean hasDuty();

  boolean isReady();

  /** The replica that gathers the cluster's reports. */
  Peer leader();

  /** How far each partition trails the time at home. Empty while it follows no log. */
  default List<Long> partitionLagMillis() {
    return List.of();
  }

  /** Null unless it leads, in front of PostgreSQL. */
  default @Nullable MirrorStatus mirrorStatus() {
    return null;
  }

  /** The other caches of its site. */
  default List<Peer> neighbours() {
    return List.of();
  }

  /**
   * How often writes have closed a statement's results since the node started.
   *
   * @param cause the table and columns of the last such write
   */
  record Invalidations(String sql, long count, String cause) {}

  default List<Invalidations> invalidations() {
    return List.of();
  }
}
