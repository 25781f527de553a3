package tidemark.cache;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.api.Peer;
import tidemark.core.Keys;
import tidemark.core.Scheduler;

/**
 * Which node of the site looks after a key, by rendezvous hashing, so that a node that comes or
 * goes moves only its own share. It is a hint: nodes that disagree lose time, never an answer.
 */
final class Placement {
  /** How long a neighbour that failed to answer is passed over. */
  private static final long SUSPICION_NANOS = 500 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final Peer self;
  private final Map<String, Long> suspectedUntilNanos = new HashMap<>();
  private List<Peer> members = List.of();
  private List<Peer> usable = List.of();
  private long[] seeds = new long[0];

  Placement(Scheduler scheduler, Peer self) {
    this.scheduler = scheduler;
    this.self = self;
    rebuild();
  }

  void setMembers(List<Peer> live) {
    members = List.copyOf(live);
    rebuild();
  }

  void suspect(Peer peer) {
    if (suspectedUntilNanos.putIfAbsent(peer.name(), scheduler.nowNanos() + SUSPICION_NANOS)
        == null) {
      rebuild();
      scheduler.schedule(SUSPICION_NANOS, this::rebuild);
    }
  }

  int size() {
    return usable.size();
  }

  /** The node that owns a hash, or null if it is this one. */
  @Nullable Peer owner(long hash) {
    return rank(hash) == 0 ? null : bestNeighbour(hash);
  }

  /** The neighbour that ranks highest for a hash, or null if this node is alone. */
  @Nullable Peer bestNeighbour(long hash) {
    Peer best = null;
    long bestScore = Long.MIN_VALUE;
    for (int i = 1; i < seeds.length; i++) {
      long score = Keys.mix(hash ^ seeds[i]);
      if (score >= bestScore) {
        bestScore = score;
        best = usable.get(i);
      }
    }
    return best;
  }

  /** How many nodes rank above this one for a hash. The owner has none above it. */
  int rank(long hash) {
    long own = Keys.mix(hash ^ seeds[0]);
    int above = 0;
    for (int i = 1; i < seeds.length; i++) {
      above += Keys.mix(hash ^ seeds[i]) > own ? 1 : 0;
    }
    return above;
  }

  private void rebuild() {
    suspectedUntilNanos.values().removeIf(until -> until <= scheduler.nowNanos());
    List<Peer> nodes = new ArrayList<>(List.of(self));
    for (Peer member : members) {
      if (!member.name().equals(self.name()) && !suspectedUntilNanos.containsKey(member.name())) {
        nodes.add(member);
      }
    }
    usable = nodes;
    seeds = nodes.stream().mapToLong(node -> Keys.mix(node.name().hashCode())).toArray();
  }
}
