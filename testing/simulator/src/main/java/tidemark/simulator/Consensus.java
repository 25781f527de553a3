package tidemark.simulator;

import static tidemark.core.Scheduler.MILLIS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.database.commit.BuiltInReplica;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.log.Frame;
import tidemark.net.Peer;
import tidemark.sql.catalog.Catalog;
import tidemark.store.replica.Replica;
import tidemark.store.rows.Environment;
import tidemark.store.rows.MemoryStorage;
import tidemark.store.rows.StoreLimits;
import tidemark.store.state.ReplicatedLog;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/**
 * Stands in for Raft, giving the replicas no more than Raft does. An entry is durable once its
 * leader has reached a majority. When the leader changes, some prefix of the entries that were not
 * yet durable survives. A deposed leader believes that it leads until it hears from the new one.
 */
public final class Consensus {
  private static final long CHECK_NANOS = 50 * MILLIS;
  private static final int SNAPSHOT_LAG_ENTRIES = 40;

  private record Proposal(byte[] entry, long dueNanos, Runnable onDoubt) {}

  /** One life of a replica. */
  public final class Member implements ReplicatedLog {
    private final SimNode node;
    private final Replica replica;
    private final List<Runnable> doubts = new ArrayList<>();

    private MemoryStorage storage;
    private long nextIndex;
    private long sentEnd;
    private long sentTerm;
    private long knownTerm;

    private Member(SimNode node, Replica replica, MemoryStorage storage) {
      this.node = node;
      this.replica = replica;
      this.storage = storage;
      nextIndex = replica.load(storage, this) + 1;
    }

    MemoryStorage storage() {
      return storage;
    }

    /** The roll call tells it even to a replica whose disk is empty. */
    @Override
    public long restoredAboveTs() {
      return observer.restoredAboveTs();
    }

    @Override
    public void append(byte[] entry, Runnable onDoubt) {

      if (equals(leader) && knownTerm == term) {
        long delayNanos = random.nextLong(random.nextInt(50) == 0 ? 100 * MILLIS : 3 * MILLIS);
        proposals.add(new Proposal(entry, world.nowNanos() + delayNanos, onDoubt));
        world.after(delayNanos, Consensus.this::commitDue);
      } else {
        doubts.add(onDoubt);
        sentTerm = 0;
      }
    }

    private void receive(long ofTerm, String leaderName, long end) {
      boolean mustTell = ofTerm > knownTerm;
      if (mustTell) {

        knownTerm = ofTerm;
        replica.onLeader(null);
      }
      List.copyOf(doubts).forEach(Runnable::run);
      doubts.clear();
      boolean leads = leaderName.equals(node.self().name());
      if (nextIndex < firstIndex
          || (!leads && end - nextIndex > SNAPSHOT_LAG_ENTRIES && random.nextBoolean())) {
        diary.note("snapshots installed", node.self()::name);
        replica.unload();
        storage = observed.copy();
        nextIndex = replica.load(storage, this) + 1;
        mustTell = true;
      }
      for (; nextIndex < end; nextIndex++) {
        byte[] entry = entries.get((int) (nextIndex - firstIndex));

        replica.apply(nextIndex, entry, end - nextIndex < 64);
      }
      if (mustTell && ofTerm == knownTerm) {
        replica.onLeader(leaderName);
      }
    }
  }

  private final World world;
  private final Diary diary;
  private final RandomGenerator random;
  private final int size;
  private final MemoryStorage observed;
  private final Replica observer;
  private final long firstIndex;
  private final List<byte[]> entries = new ArrayList<>();
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private final List<Member> members = new ArrayList<>();
  private @Nullable Member leader;
  private long term;
  private long electionNanos;

  /**
   * @param start what every replica's storage holds before the first entry
   */
  public Consensus(
      World world,
      Diary diary,
      int size,
      StoreLimits limits,
      MemoryStorage start,
      BiConsumer<Frame, Catalog> onDurable) {
    this.world = world;
    this.diary = diary;
    random = world.newRandom();
    this.size = size;
    observed = start.copy();
    // It never leads, and applies each entry in the instant that it becomes durable.
    observer =
        BuiltInReplica.of(
            "observer",
            Environment.on(new Instantly(world), () -> 0, random),
            limits,
            Metrics.NONE);
    firstIndex = observer.load(observed, (_, onDoubt) -> onDoubt.run()) + 1;
    observer.follow(frame -> onDurable.accept(frame, observer.catalog()));
    check();
  }

  public Member join(SimNode node, Replica replica, MemoryStorage storage) {
    Member member = new Member(node, replica, storage);
    members.add(member);
    return member;
  }

  /** The database as it is durable now. */
  MemoryStorage backup() {
    return observed.copy();
  }

  public @Nullable String leaderName() {
    return leader == null ? null : leader.node.self().name();
  }

  /** The first if none leads. */
  public Peer leaderAmong(List<Peer> replicas) {
    String name = leaderName();
    return replicas.stream()
        .filter(peer -> peer.name().equals(name))
        .findAny()
        .orElse(replicas.getFirst());
  }

  private void check() {
    world.after(CHECK_NANOS, this::check);
    members.removeIf(member -> !member.node.isAlive());
    if (leader != null && hasMajority(leader)) {
      electionNanos = world.nowNanos() + random.nextLong(150, 900) * MILLIS;
    } else if (world.nowNanos() >= electionNanos) {
      List<Member> candidates = members.stream().filter(this::hasMajority).toList();
      if (!candidates.isEmpty()) {
        elect(candidates.get(random.nextInt(candidates.size())));
      }
    }
    commitDue();
  }

  private void elect(Member winner) {
    diary.note("elections", winner.node.self()::name);
    Member deposed = leader;
    if (deposed != null) {
      proposals.forEach(proposal -> deposed.doubts.add(proposal.onDoubt));
    }
    proposals.stream().limit(random.nextInt(proposals.size() + 1)).forEach(this::commit);
    proposals.clear();
    leader = winner;
    term++;
  }

  private void commitDue() {
    Member current = leader;
    if (current == null || !hasMajority(current)) {
      return;
    }
    while (!proposals.isEmpty() && proposals.getFirst().dueNanos <= world.nowNanos()) {
      commit(proposals.removeFirst());
    }
    long end = firstIndex + entries.size();
    long ofTerm = term;
    for (Member member : members) {
      if ((member.sentEnd < end || member.sentTerm < term) && inTouch(current, member)) {
        member.sentEnd = end;
        member.sentTerm = term;
        member.node.schedule(
            random.nextLong(member.equals(current) ? MILLIS / 2 : 10 * MILLIS),
            () -> member.receive(ofTerm, current.node.self().name(), end));
      }
    }
  }

  private void commit(Proposal proposal) {
    entries.add(proposal.entry);
    observer.apply(firstIndex + entries.size() - 1, proposal.entry, true);
  }

  private boolean hasMajority(Member member) {
    int reached = 0;
    for (Member other : members) {
      reached += inTouch(member, other) ? 1 : 0;
    }
    return 2 * reached > size;
  }

  private boolean inTouch(Member one, Member other) {
    return one.node.isRunning()
        && other.node.isRunning()
        && (one.equals(other)
            || !(world.links().isCut(one.node.self(), other.node.self())
                || world.links().isCut(other.node.self(), one.node.self())));
  }

  /** Runs tasks as they are given. A replica that never leads has no use for its timers. */
  private record Instantly(World world) implements Scheduler {
    @Override
    public long nowNanos() {
      return 1 + world.nowNanos();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {}

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }
}
