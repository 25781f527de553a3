package tidemark.store.election;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.net.Members;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.store.intake.RemoteUpstream;
import tidemark.store.replica.Replica;
import tidemark.store.state.ReplicatedLog;

/**
 * One home node's part in keeping the mirror.
 *
 * <p>No answer depends on there being one leader. PostgreSQL gives its slot to one connection at a
 * time, and a proof needs a heartbeat back through that slot. Each leader begins an epoch, so a
 * cache notices one that lacks what it has seen. A wrong choice therefore costs cold caches, a
 * comparison of the tables or a node's copy, and the rules here only make that rare:
 *
 * <ul>
 *   <li>Of the nodes that hear each other and no leader, the one with the latest seal leads.
 *   <li>With a majority it takes the slot from whoever has it. Without, it waits until the slot is
 *       free or stands still. See {@link Candidacy}.
 *   <li>One that has never held a seal leads only with a majority, or once it has been shown the
 *       cluster's record of servers.
 *   <li>Of two leaders that meet, the one with the later seal stays.
 * </ul>
 *
 * <pre>
 * Candidacy &lt;--&gt; Lead --&gt; Pursuit &lt;--&gt; Candidacy, and from one Pursuit to another
 * </pre>
 *
 * <p>Any thread may call its public methods. See journal/a-mirror-without-a-quorum.md.
 */
public final class Election implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(Election.class);
  private static final int REOPEN_TICKS = Peers.TICKS_A_SECOND;
  private static final int STALLED_TICKS = Peers.TICKS_A_SECOND;

  /** A node counts as current for so long after it last was, which covers a change of leader. */
  private static final int GRACE_TICKS = 2 * Peers.TICKS_A_SECOND;

  /**
   * What it works with.
   *
   * @param applier runs one task at a time, in order
   * @param reader likewise, and reads the disk for other nodes
   * @param recentBytes how much of the log stays in memory, for followers that are a little behind
   */
  public record Means(Scheduler scheduler, Executor applier, Executor reader, long recentBytes) {}

  /** How much of the log the other nodes may come to need. */
  public enum Need {
    NONE,
    /** One is away. */
    SOME,
    /** One is catching up. */
    ALL
  }

  private final Means means;
  private final Network network;
  private final Members members;
  private final Replica replica;
  private final OwnCopy copy;
  private final RandomGenerator random;
  private final Peers peers;
  private final OwnLog log;
  private final SlotLooks looks;
  private final long run;

  private Role role;
  private Stage toldStage = Stage.CLOSED;
  private long currentUntilTick;
  private long turnedAwayTick;

  private volatile Source source;
  private volatile boolean isWell = true;
  private volatile @Nullable String hindrance;
  private volatile Claim claim = Claim.NONE;
  private volatile boolean isBacklogged;
  private volatile boolean isTurnedAway;
  private volatile boolean isWitnessed;
  private volatile boolean awaitsWitness;
  private volatile Need need = Need.SOME;

  private boolean hasLeft;
  private boolean hasTakenPart;

  private volatile List<Message.Standing> others = List.of();

  /** Call it on the scheduler's thread, to which the network belongs. */
  public Election(
      Means means,
      Network network,
      Members members,
      Replica replica,
      OwnCopy copy,
      RemoteUpstream upstream,
      RandomGenerator random) {
    this.means = means;
    this.network = network;
    this.members = members;
    this.replica = replica;
    this.copy = copy;
    this.random = random;
    Scheduler scheduler = means.scheduler;
    run = random.nextLong();
    source = Source.of(upstream);
    awaitsWitness = upstream.awaitsWitness();
    peers = new Peers(scheduler, network, members);
    log = new OwnLog(means, copy, peers::tick, this::review);
    looks = new SlotLooks(scheduler, upstream, peers::tick, this::review);
    role = new Candidacy(peers, looks, /* wasInStep= */ false);
    network.listen(Network.Service.MIRROR, new Inbox());
  }

  /** Opens the copy, unless it is hindered, and takes part from then on. */
  public void start() {
    means.scheduler.execute(
        () -> {
          means.scheduler.repeat(Peers.TICK_NANOS, this::onTick);
          onTick();
        });
  }

  /** Has a replica of the built-in database tell a node that was given PostgreSQL by mistake. */
  public static void turnAway(Network network) {
    byte[] answer =
        new Message.Standing(
                0,
                Stage.CLOSED,
                Point.START,
                false,
                false,
                0,
                List.of(),
                List.of(),
                Source.BUILT_IN)
            .encode();
    network.listen(
        Network.Service.MIRROR,
        (from, _) -> network.send(from, Network.Service.MIRROR, Network.Lane.REQUEST, answer));
  }

  /**
   * Exchanges what this node and the others know of PostgreSQL's servers. That may wait for the
   * disk, so one other thread calls it, several times a second.
   */
  public void confer(RemoteUpstream upstream) {
    others.forEach(other -> upstream.learn(other.source().failovers()));
    if (isWitnessed) {
      upstream.onWitnessed();
    }
    // The record that ends the wait may refuse this node, so the wait is read first and ends last.
    boolean stillAwaits = upstream.awaitsWitness();
    source = Source.of(upstream);
    awaitsWitness = stillAwaits;
  }

  /** Says whether the disk syncs promptly and PostgreSQL is in reach. */
  public void setWell(boolean value) {
    isWell = value;
  }

  /** Keeps the copy closed for this reason, until called with null. */
  public void setHindrance(@Nullable String why) {
    hindrance = why;
  }

  /** Closes the copy, and opens it again. */
  public void onFailure(Exception cause) {
    means.scheduler.execute(
        () -> {
          if (log.state() == OwnLog.State.OPEN) {
            log.fail(cause);
          }
        });
  }

  public Need need() {
    return need;
  }

  /**
   * Whether this newcomer's PostgreSQL is not that of the others, so that nothing may be run there.
   * The record cannot show that if one name leads to two servers.
   */
  public boolean isTurnedAway() {
    return isTurnedAway;
  }

  /** Tells the others, so that one of them leads at once. It completes when the copy is closed. */
  public CompletableFuture<Boolean> leave() {
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    means.scheduler.execute(
        () -> {
          hasLeft = true;
          become(new Candidacy(peers, looks, /* wasInStep= */ false));
          log.close();
          tell();
          means.applier.execute(() -> closed.complete(true));
        });
    return closed;
  }

  @Override
  public void append(byte[] entry, Runnable onDoubt) {
    means.scheduler.execute(
        () -> {
          if (!(role instanceof Lead lead && lead.append(entry))) {
            onDoubt.run();
          }
        });
  }

  @Override
  public boolean isBacklogged() {
    return isBacklogged;
  }

  @Override
  public Claim claim() {
    return claim;
  }

  @Override
  public void onceDurable(Runnable task) {
    copy.onceDurable(task);
  }

  private void onTick() {
    if (hasLeft) {
      return;
    }
    boolean isClosed = log.state() == OwnLog.State.CLOSED;
    boolean isHindered = hindrance() != null;
    if (isHindered && !isClosed) {
      log.close();
    } else if (!isHindered && isClosed && peers.tick() % REOPEN_TICKS == 0) {
      log.open(this);
    }
    peers.onTick();
    review();
    tell();
  }

  /** Takes whatever step is due, after any news. */
  private void review() {
    if (hasLeft) {
      return;
    }
    others = List.copyOf(peers.inTouch().values());
    if (!hasTakenPart) {
      peers.noteOverrulers(source);
    }
    hasTakenPart |= stage().hasLeader();
    isWitnessed = hasTakenPart || peers.hasMajority() || !log.released().equals(Point.START);
    isTurnedAway = !hasTakenPart && !peers.strangers().isEmpty() && !peers.hasMajority();
    if (role instanceof Lead lead) {
      String why =
          log.state() == OwnLog.State.OPEN ? lead.review(standing()) : "its copy is closed";
      if (why != null) {
        LOG.warn("This node no longer leads the mirror, since {}", why);
        become(new Candidacy(peers, looks, /* wasInStep= */ false));
      }
    }
    followBestLeader();
    if (role instanceof Pursuit pursuit) {
      pursuit.maybeAsk();
    } else if (role instanceof Candidacy candidacy && log.state() == OwnLog.State.OPEN) {
      Candidacy.Verdict verdict = candidacy.judge(standing());
      if (verdict != Candidacy.Verdict.WAIT && !isUnproved()) {
        LOG.info("This node leads the mirror, in touch with {}", peers.inTouch().keySet());
        Handouts handouts = new Handouts(means.scheduler, means.reader, peers, copy, random);
        become(new Lead(peers, log, looks, handouts, verdict == Candidacy.Verdict.SEIZE));
      }
    }
    publish();
  }

  /** Whether a wrong setting would go unnoticed if this node led. */
  private boolean isUnproved() {
    return (awaitsWitness && !isWitnessed) || !source.refusal().isEmpty();
  }

  private void followBestLeader() {
    Map<String, Message.Standing> nodes = peers.inTouch();
    nodes.put(peers.self(), standing());
    String best =
        nodes.entrySet().stream()
            .filter(node -> node.getValue().stage() == Stage.LEADING)
            .max(Candidacy.RANK)
            .map(Map.Entry::getKey)
            .orElse(null);
    if (best == null && role instanceof Pursuit pursuit) {
      become(new Candidacy(peers, looks, pursuit.isInStep()));
    } else if (best != null && !best.equals(leader())) {
      LOG.info("{} leads the mirror", best);
      become(new Pursuit(best, peers, log, () -> log.open(this)));
    }
  }

  private void become(Role next) {
    role.end();
    role = next;
    looks.forget();
    claim = next instanceof Lead lead ? lead.claim() : Claim.NONE;
    replica.onLeader(leader());
  }

  private @Nullable String leader() {
    return switch (role) {
      case Candidacy _ -> null;
      case Pursuit pursuit -> pursuit.leader();
      case Lead _ -> peers.self();
    };
  }

  /** Lets the other threads and nodes see how things stand. */
  private void publish() {
    Stage stage = stage();
    if (log.state() != OwnLog.State.OPEN
        || (role instanceof Pursuit pursuit && pursuit.isBehind())) {
      currentUntilTick = 0;
    } else if (stage == Stage.LEADING || stage == Stage.IN_STEP) {
      currentUntilTick = peers.tick() + GRACE_TICKS - log.lagTicks();
    }
    replica.setObstacle(peers.tick() < currentUntilTick ? null : obstacle(stage));
    claim = role instanceof Lead lead ? lead.claim() : Claim.NONE;
    isBacklogged = role instanceof Lead lead && lead.isBacklogged();

    if (others.stream()
        .anyMatch(other -> other.stage() == Stage.CATCHING_UP || other.stage() == Stage.OPENING)) {
      need = Need.ALL;
    } else {
      need =
          others.stream().filter(other -> other.stage().hasLeader()).count() < peers.count()
              ? Need.SOME
              : Need.NONE;
    }

    if (stage != toldStage) {
      tell();
    }
  }

  private @Nullable String hindrance() {
    String holder = network.nameHolder();
    if (holder != null) {
      return "The home node at %s has its name. Stop one of the two".formatted(holder);
    }
    if (!source.refusal().isEmpty()) {
      return source.refusal();
    }
    return members.isShutOut()
        ? "The other home nodes' db settings leave it out. Add it to one of them, and reload that"
        : hindrance;
  }

  private String obstacle(Stage stage) {
    String own = hindrance();
    Map<String, Message.Standing> strangers = peers.strangers();
    if (own != null) {
      return own;
    } else if (log.failure() != null) {
      return "Its copy of the mirror has failed: " + log.failure();
    } else if (stage == Stage.ADRIFT && !strangers.isEmpty()) {
      return "It is given %s to mirror, but %s. Give every home node the same --postgres, or none"
          .formatted(
              source.describe(),
              strangers.entrySet().stream()
                  .map(each -> each.getKey() + " is given " + each.getValue().source().describe())
                  .collect(Collectors.joining(" and ")));
    } else if (stage == Stage.ADRIFT && isUnproved()) {
      return "Its folder is new, so it waits until most home nodes run, or a node shows it the cluster's servers."
          + " If the others are gone for good, check its --postgres, and start it with a --db that lists only itself";
    }
    return switch (stage) {
      case CLOSED, OPENING, GONE -> "Its copy of the mirror is not open yet";
      case ADRIFT ->
          "It hears no leading home node, and leads by itself only once it finds PostgreSQL's slot free";
      case CATCHING_UP -> "Its copy of the mirror is catching up with " + leader();
      case IN_STEP, LEADING -> "Its disk does not keep up with the mirror";
    };
  }

  private Stage stage() {
    return switch (log.state()) {
      case CLOSED -> hasLeft ? Stage.GONE : Stage.CLOSED;
      case OPENING -> Stage.OPENING;
      case REPLACING -> Stage.CATCHING_UP;
      case OPEN ->
          switch (role) {
            case Candidacy _ -> Stage.ADRIFT;
            case Pursuit pursuit -> pursuit.isInStep() ? Stage.IN_STEP : Stage.CATCHING_UP;
            case Lead _ -> Stage.LEADING;
          };
    };
  }

  private Message.Standing standing() {
    return new Message.Standing(
        run,
        stage(),
        log.released(),
        role instanceof Candidacy candidacy && candidacy.wasInStep(),
        isWell && log.lagTicks() < STALLED_TICKS,
        peers.ownPatienceTicks(),
        peers.heardNames(),
        role instanceof Lead lead ? lead.followers() : List.of(),
        source);
  }

  private void tell() {
    toldStage = stage();
    peers.sendToAll(standing());
  }

  private final class Inbox implements Network.Receiver {
    @Override
    public void onMessage(Peer sender, byte[] bytes) {
      String from = sender.name();
      Message message = Message.decode(bytes);
      if (hasLeft || !(peers.isMember(from) || admits(sender, message))) {
        return;
      }
      if (role instanceof Lead lead) {
        lead.onMessage(from, message);
        isBacklogged = lead.isBacklogged();
      } else if (role instanceof Pursuit pursuit && pursuit.leader().equals(from)) {
        pursuit.onMessage(message);
      }
      if (message instanceof Message.Standing standing) {
        if (peers.onStanding(from, standing, source)) {
          peers.send(from, standing());
        }
        review();
      }
    }

    /** One that was given another database is told so, since it would otherwise lead. */
    private boolean admits(Peer newcomer, Message message) {
      if (!(message instanceof Message.Standing standing)) {
        return false;
      }
      if (standing.source().agreesWith(source)) {
        return standing.stage() != Stage.GONE && members.admit(newcomer);
      }
      if (turnedAwayTick < peers.tick()) {
        turnedAwayTick = peers.tick();
        network.send(newcomer, Network.Service.MIRROR, Network.Lane.REQUEST, standing().encode());
      }
      return false;
    }

    @Override
    public void onUnreachable(Peer peer) {
      if (peers.isMember(peer.name())) {
        peers.onUnreachable(peer.name());
        review();
      }
    }
  }
}
