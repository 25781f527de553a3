package tidemark.cache.fetch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.net.Peer;

/**
 * Spreads fetching ahead over the database's replicas. Any of them will do, since rows come with
 * their snapshot and the log is replayed over them from there.
 */
final class ReplicaTurns {
  private static final long MIN_REST_NANOS = 200 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final List<Peer> replicas;
  private final Map<Peer, Long> restsUntilNanos = new HashMap<>();
  private int turn;

  /** Nodes start at different replicas, by {@code firstTurn}. */
  ReplicaTurns(Scheduler scheduler, List<Peer> replicas, int firstTurn) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    this.turn = Math.floorMod(firstTurn, replicas.size());
  }

  int count() {
    return replicas.size();
  }

  /** Null while all of them rest. */
  @Nullable Peer next() {
    restsUntilNanos.values().removeIf(until -> until <= scheduler.nowNanos());
    for (int tried = 0; tried < replicas.size(); tried++) {
      turn = (turn + 1) % replicas.size();
      if (!restsUntilNanos.containsKey(replicas.get(turn))) {
        return replicas.get(turn);
      }
    }
    return null;
  }

  /** Passes over a replica that gave nothing of use, the longer for having been slow about it. */
  void rest(Peer replica, long askedNanos) {
    long nowNanos = scheduler.nowNanos();
    long wastedNanos = replicas.size() == 1 ? 0 : nowNanos - askedNanos;
    restsUntilNanos.put(replica, nowNanos + MIN_REST_NANOS + 3 * wastedNanos);
  }
}
