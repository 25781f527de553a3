package tidemark.cache.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;
import tidemark.core.Scheduler;
import tidemark.net.Peer;

/**
 * Which nodes of the site look after a key, by rendezvous hashing, so that a node that comes or
 * goes moves only its own share. Each machine's best node ranks above any machine's second, so
 * copies land on different machines. It is a hint: nodes that disagree lose time, never an answer.
 *
 * <p>Rows take time to move, so there are two rankings. This one says who is to hold a key, and
 * leaves out nodes that are leaving. That of {@link #serving} says who has it now, and leaves out
 * those that are joining.
 */
public final class Placement {
  /** How long a neighbour that failed to answer is passed over. */
  private static final long SUSPICION_NANOS = 500 * Scheduler.MILLIS;

  /** A node that is joining or leaving says so more often than this. */
  private static final long NEWS_NANOS = 1200 * Scheduler.MILLIS;

  private final Placement serving;
  private final Scheduler scheduler;
  private final Peer self;
  private final Map<String, Long> passedOverUntilNanos = new HashMap<>();
  private List<Peer> members = List.of();

  /** Machine by machine. This node is first. */
  private List<Peer> usable = List.of();

  private long[] seeds = new long[0];

  /** Where each machine's nodes end in {@link #usable}. */
  private int[] machineEnds = new int[0];

  private boolean isJoining;

  public Placement(Scheduler scheduler, Peer self) {
    this(scheduler, self, new Placement(scheduler, self, null));
  }

  private Placement(Scheduler scheduler, Peer self, @Nullable Placement serving) {
    this.scheduler = scheduler;
    this.self = self;
    this.serving = serving == null ? this : serving;
    rebuild();
  }

  public Peer self() {
    return self;
  }

  public Placement serving() {
    return serving;
  }

  public void setMembers(List<Peer> live) {
    for (Placement ranking : List.of(this, serving)) {
      ranking.members = List.copyOf(live);
      ranking.rebuild();
    }
  }

  void suspect(Peer peer) {
    for (Placement ranking : List.of(this, serving)) {
      if (!ranking.passedOverUntilNanos.containsKey(peer.name())) {
        ranking.passOver(peer.name(), SUSPICION_NANOS);
      }
    }
  }

  /** Whether this node still lacks the rows that it is to hold. */
  public void setJoining(boolean value) {
    isJoining = value;
  }

  public void onJoining(String neighbour) {
    serving.passOver(neighbour, NEWS_NANOS);
  }

  public void onLeaving(String neighbour) {
    passOver(neighbour, NEWS_NANOS);
  }

  private void passOver(String name, long nanos) {
    if (passedOverUntilNanos.put(name, scheduler.nowNanos() + nanos) == null) {
      rebuild();
    }
    scheduler.schedule(nanos, this::rebuild);
  }

  /** Whether rows are moving between neighbours. */
  public boolean isChanging() {
    return !usable.equals(serving.usable);
  }

  /** The node that answers for a hash now, or null if it is this one. */
  public @Nullable Peer server(long hash) {
    return isJoining ? serving.bestNeighbour(hash) : serving.owner(hash);
  }

  /** The neighbour that is likeliest to have a hash's rows, or null if this node is alone. */
  public @Nullable Peer source(long hash) {
    return (serving.size() > 1 ? serving : this).bestNeighbour(hash);
  }

  public int size() {
    return usable.size();
  }

  /** The others that seem to be alive. */
  public List<Peer> neighbours() {
    return usable.subList(1, usable.size());
  }

  /** The node that owns a hash, or null if it is this one. */
  public @Nullable Peer owner(long hash) {
    return neighbour(best(hash, 0, size()));
  }

  /** The node that ranks second for a hash, or null if it is this one or there is none. */
  public @Nullable Peer second(long hash) {
    int owner = best(hash, 0, size());
    int from = owner;
    int to = owner + 1;
    if (machineEnds.length > 1) {
      int machine = 0;
      while (machineEnds[machine] <= owner) {
        machine++;
      }
      from = machine == 0 ? 0 : machineEnds[machine - 1];
      to = machineEnds[machine];
    }
    int before = best(hash, 0, from);
    int after = best(hash, to, size());
    boolean afterWins = before < 0 || (after >= 0 && score(hash, after) > score(hash, before));
    return neighbour(afterWins ? after : before);
  }

  /** The neighbour that ranks highest for a hash, or null if this node is alone. */
  public @Nullable Peer bestNeighbour(long hash) {
    Peer owner = owner(hash);
    return owner != null ? owner : second(hash);
  }

  /** Whether fewer than this many nodes rank above this one for a hash. */
  public boolean ranksWithin(int places, long hash) {
    if (places >= size()) {
      return true;
    }
    long own = score(hash, 0);
    int matesAbove = 0;
    for (int node = 1; node < machineEnds[0]; node++) {
      matesAbove += score(hash, node) > own ? 1 : 0;
    }
    if (matesAbove > 0) {
      return machineEnds.length + matesAbove <= places;
    }
    int above = 0;
    for (int machine = 1; machine < machineEnds.length; machine++) {
      int itsBest = best(hash, machineEnds[machine - 1], machineEnds[machine]);
      above += score(hash, itsBest) > own ? 1 : 0;
    }
    return above < places;
  }

  /** The position with the highest score from one up to another, or -1 if there is none. */
  private int best(long hash, int from, int to) {
    int best = -1;
    long bestScore = Long.MIN_VALUE;
    for (int node = from; node < to; node++) {
      long score = score(hash, node);
      if (score >= bestScore) {
        bestScore = score;
        best = node;
      }
    }
    return best;
  }

  private long score(long hash, int node) {
    return Keys.mix(hash ^ seeds[node]);
  }

  private @Nullable Peer neighbour(int node) {
    return node > 0 ? usable.get(node) : null;
  }

  private void rebuild() {
    passedOverUntilNanos.values().removeIf(until -> until <= scheduler.nowNanos());
    Map<String, List<Peer>> machines = new LinkedHashMap<>();
    machines.put(self.host(), new ArrayList<>(List.of(self)));
    for (Peer member : members) {
      if (!member.name().equals(self.name()) && !passedOverUntilNanos.containsKey(member.name())) {
        machines.computeIfAbsent(member.host(), _ -> new ArrayList<>()).add(member);
      }
    }
    usable = machines.values().stream().flatMap(List::stream).toList();
    seeds = usable.stream().mapToLong(node -> Keys.mix(node.name().hashCode())).toArray();
    machineEnds = machines.values().stream().mapToInt(List::size).toArray();
    for (int machine = 1; machine < machineEnds.length; machine++) {
      machineEnds[machine] += machineEnds[machine - 1];
    }
  }
}
