package tidemark.protocol;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import tidemark.core.Scheduler;
import tidemark.net.Peer;

/**
 * Chooses the replica for a far site's reads whose floor is proved. It is a follower, so that no
 * flood of reads can crowd out commits, the log or the proofs that would end it. All sites choose
 * the same one, which keeps the sharing of fills and the budget in one place.
 */
final class Readers {
  private static final long PASSED_OVER_NANOS = 5 * Scheduler.SECONDS;

  private final Scheduler scheduler;
  private final HomeRoute route;
  private final String site;
  private final ReplicaTurns turns;
  private final Map<String, Long> heardNanos = new HashMap<>();

  Readers(Scheduler scheduler, HomeRoute route, String site) {
    this.scheduler = scheduler;
    this.route = route;
    this.site = site;
    this.turns = new ReplicaTurns(scheduler, route.replicas(), 0);
  }

  Peer choose() {
    Peer leader = route.leader();
    // At home a token can arrive before a follower has applied its write.
    return leader.site().equals(site)
        ? leader
        : Objects.requireNonNullElse(turns.after(leader), leader);
  }

  void onReply(Peer replica) {
    heardNanos.put(replica.name(), scheduler.nowNanos());
  }

  boolean isAnswering(Peer replica, long withinNanos) {
    return wasHeard(replica, withinNanos) && !turns.isResting(replica);
  }

  boolean wasHeard(Peer replica, long withinNanos) {
    Long heard = heardNanos.get(replica.name());
    return heard != null && scheduler.nowNanos() - heard < withinNanos;
  }

  /** For a replica that is silent, or too far behind. */
  void passOver(Peer replica) {
    turns.restFor(replica, PASSED_OVER_NANOS);
  }
}
