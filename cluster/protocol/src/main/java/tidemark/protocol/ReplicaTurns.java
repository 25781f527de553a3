package tidemark.protocol;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.net.Peer;

/** The database's replicas in a ring, less those that are passed over for a while. */
public final class ReplicaTurns {
  private static final long MIN_REST_NANOS = 200 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final List<Peer> replicas;
  private final Map<Peer, Long> restsUntilNanos = new HashMap<>();
  private Peer last;

  /** Nodes start at different replicas, by {@code firstTurn}. */
  public ReplicaTurns(Scheduler scheduler, List<Peer> replicas, int firstTurn) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    this.last = replicas.get(Math.floorMod(firstTurn, replicas.size()));
  }

  public int count() {
    return replicas.size();
  }

  /** Each in turn, but {@code spared} only while all the others rest. Null while it rests too. */
  public @Nullable Peer next(Peer spared) {
    Peer next = after(last);
    if (spared.equals(next)) {
      next = after(spared);
    }
    if (next != null) {
      last = next;
    }
    return next;
  }

  /** This one, unless it rests. */
  public @Nullable Peer preferring(Peer replica) {
    return isResting(replica) ? after(replica) : replica;
  }

  /** The first round the ring that does not rest, with {@code replica} itself coming last. */
  @Nullable Peer after(Peer replica) {
    int start = replicas.indexOf(replica);
    for (int step = 1; step <= replicas.size(); step++) {
      Peer candidate = replicas.get((start + step) % replicas.size());
      if (!isResting(candidate)) {
        return candidate;
      }
    }
    return null;
  }

  boolean isResting(Peer replica) {
    return scheduler.nowNanos() < restsUntilNanos.getOrDefault(replica, 0L);
  }

  /** Passes over a replica that gave nothing of use, the longer for having been slow about it. */
  public void rest(Peer replica, long askedNanos) {
    long wastedNanos = replicas.size() == 1 ? 0 : scheduler.nowNanos() - askedNanos;
    restFor(replica, MIN_REST_NANOS + 3 * wastedNanos);
  }

  void restFor(Peer replica, long nanos) {
    restsUntilNanos.put(replica, scheduler.nowNanos() + nanos);
  }
}
