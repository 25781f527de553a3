package tidemark.feed;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.feed.FeedMessage.Answer;
import tidemark.feed.FeedMessage.Fetch;
import tidemark.feed.FeedMessage.JoinRequest;
import tidemark.feed.FeedMessage.Joined;
import tidemark.feed.FeedMessage.NoPiece;
import tidemark.feed.FeedMessage.Piece;
import tidemark.feed.FeedMessage.Progress;
import tidemark.feed.FeedMessage.Proof;
import tidemark.feed.FeedMessage.Reason;
import tidemark.feed.FeedMessage.Seen;
import tidemark.feed.FeedMessage.Status;
import tidemark.feed.Reassembly.Gap;
import tidemark.log.Frame;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.net.SiteRelay;
import tidemark.origin.Epochs;
import tidemark.origin.History;
import tidemark.origin.Read;
import tidemark.origin.Testimony;
import tidemark.protocol.Branch;
import tidemark.protocol.Feed;
import tidemark.protocol.Floor;
import tidemark.protocol.HomeRoute;
import tidemark.protocol.ProbeClock;
import tidemark.protocol.UncheckedMarks;
import tidemark.sql.catalog.Catalog;

/**
 * A cache's end of the log. {@link Membership} finds the relay, whose proofs feed {@link Freshness}
 * and name the history to join; a {@link JoinedLog} follows that history until it must be given up.
 */
public final class SiteFeed implements Feed, SiteRelay {
  private static final Logger LOG = LoggerFactory.getLogger(SiteFeed.class);
  private static final long JOIN_RETRY_NANOS = 300 * Scheduler.MILLIS;

  /** Beyond a round trip: for home to answer a new relay, and for a lost packet to be made up. */
  private static final long HANDOVER_NANOS = 400 * Scheduler.MILLIS;

  private static final long SILENCE_NANOS = Membership.SILENT_TICKS * Membership.TICK_NANOS;

  /** Three of a member's proofs are missing. */
  private static final long LULL_NANOS = 3 * Membership.HEARTBEAT_TICKS * Membership.TICK_NANOS;

  private static final long TESTIFYING_PERIOD_NANOS = 150 * Scheduler.MILLIS;
  private static final Progress NOT_JOINED = new Progress(Epochs.NO_EPOCH, 0, List.of());

  private final Scheduler scheduler;
  private final Network network;
  private final Outbox outbox;
  private final List<Peer> replicas;
  private final FeedLimits limits;
  private final ProbeClock probeClock;
  private final Freshness freshness;
  private final Membership membership;
  private final FeedCounters counters;
  private final PastFetches pastFetches;
  private final EarlyRelay early = new EarlyRelay();
  private @Nullable Listener listener;
  private @Nullable JoinedLog log;
  private UUID joinedHistory = Floor.NO_HISTORY;
  private Testimony recalled = Testimony.NONE;
  private long nextTestimonyNanos;

  /** Whether the log that was joined belongs to the history that the proofs are of. */
  private boolean proofsApply;

  private @Nullable String joinCause;
  private long joinFloorTs;
  private long nextJoinNanos;
  private Peer leader;
  private long roundTripNanos;
  private long lastRequestId;
  private boolean homeSilent;
  private @Nullable Long lullEndedNanos;

  /** Whether timestamps are positions in PostgreSQL's WAL, and so tell nothing of time. */
  private volatile boolean isMirror;

  public SiteFeed(
      Scheduler scheduler,
      Network network,
      List<Peer> replicas,
      RandomGenerator random,
      Metrics metrics) {
    this(scheduler, network, replicas, random, metrics, FeedLimits.DEFAULT);
  }

  public SiteFeed(
      Scheduler scheduler,
      Network network,
      List<Peer> replicas,
      RandomGenerator random,
      Metrics metrics,
      FeedLimits limits) {
    this.scheduler = scheduler;
    this.network = network;
    this.replicas = replicas;
    this.limits = limits;
    leader = replicas.getFirst();
    outbox = new Outbox(network);
    probeClock = new ProbeClock(scheduler);
    freshness = new Freshness(random.nextLong(), () -> probeClock.at(scheduler.nowNanos()));
    membership = new Membership(scheduler, outbox, new Host(), random, freshness.incarnation());
    pastFetches = new PastFetches(scheduler, outbox, this, () -> ++lastRequestId);
    counters = FeedCounters.register(metrics, this);
  }

  @Override
  public void start(Listener newListener) {
    listener = newListener;
    network.listen(
        Network.Service.FEED,
        new Network.Receiver() {
          @Override
          public void onMessage(Peer from, byte[] message) {
            receive(from, message);
          }

          @Override
          public void onUnreachable(Peer peer) {
            membership.onUnreachable(peer);
          }
        });
    early.listenOn(network);
    scheduler.execute(this::tick);
    scheduler.repeat(Membership.TICK_NANOS, this::tick);
  }

  /** Moves the early changes to the thread of another network, which should bring the replies. */
  public void takeEarlyChangesFrom(Network side) {
    early.listenOn(side);
  }

  @Override
  public long freshnessFloor(UUID history, long arrivalNanos, long maxStalenessNanos) {
    // The proofs first, so that the clock has had every jump that they have.
    Proofs proofs = freshness.proofs();
    return proofs.history().equals(history)
        ? proofs.floor(probeClock.at(arrivalNanos), maxStalenessNanos)
        : UNPROVED;
  }

  @Override
  public long provedTs() {
    return freshness.proofs().newestTs();
  }

  @Override
  public long watermark(int partition) {
    return log == null ? 0 : log.watermark(partition);
  }

  /** The timestamp up to which this node has had all partitions in full; 0 before it joins. */
  public long watermark() {
    return log == null ? 0 : log.watermark();
  }

  /** Where this node last joined the log; 0 before it has. */
  public long recoveredWatermark() {
    return log == null ? 0 : log.joinedTs();
  }

  /** How far the watermark trails home's clock as seen from here, so not counting the distance. */
  public double lagSeconds() {
    return log == null ? 0 : lagMicros(log.watermark()) / 1e6;
  }

  /** The same for any timestamp. */
  public long lagMicros(long ts) {
    return Math.max(0, homeMicros() - (isMirror ? freshness.proofs().homeWallMicrosAt(ts) : ts));
  }

  /** What this node has seen of the built-in database's log, which has the only copy. */
  public Testimony testimony() {
    if (log == null) {
      return recalled;
    }
    return isMirror
        ? Testimony.NONE
        : new Testimony(joinedHistory, log.branch().epochs().current(), log.positionTs());
  }

  /** Takes up the {@link #testimony} of an earlier run, before this one joins. */
  public void recall(Testimony earlier) {
    recalled = earlier;
  }

  /** Call it before stopping. It says when the site no longer needs this node to bring the log. */
  public void retire(Runnable done) {
    scheduler.schedule(membership.retire() ? roundTripNanos + HANDOVER_NANOS : 0, done);
  }

  public boolean isRelay() {
    return membership.isRelay();
  }

  @Override
  public @Nullable Peer relay() {
    return isRelay() ? network.self() : membership.followed();
  }

  @Override
  public void fetchLog(long afterTs, long throughTs, Reply<Frame> reply) {
    Branch branch = Objects.requireNonNull(log).branch();
    pastFetches.fetch(branch, afterTs, throughTs, membership.followed(), reply);
  }

  @Override
  public void hurry(long ts) {
    if (log != null) {
      log.hurry(ts);
    }
  }

  @Override
  public Branch branch() {
    return freshness.branch();
  }

  @Override
  public List<Peer> members() {
    return membership.members();
  }

  @Override
  public List<Peer> proofHolders() {
    Relay duty = membership.duty();
    return duty == null ? List.of() : duty.proofHolders();
  }

  @Override
  public boolean knowsAllProofsBelow(long ts) {
    Relay duty = membership.duty();
    return duty != null && duty.knowsAllProofsBelow(ts);
  }

  @Override
  public List<Peer> replicas() {
    return replicas;
  }

  @Override
  public Peer leader() {
    return leader;
  }

  @Override
  public long roundTripNanos() {
    return roundTripNanos;
  }

  @Override
  public long silenceNanos() {
    return freshness.proofs().silenceNanos(scheduler.nowNanos());
  }

  @Override
  public long nanosSinceLull() {
    return lullEndedNanos == null ? Long.MAX_VALUE : scheduler.nowNanos() - lullEndedNanos;
  }

  @Override
  public boolean hasFreshProof() {
    return freshness.proofs().floor(probeClock.at(scheduler.nowNanos()), Read.MAX_STALENESS_NANOS)
        != UNPROVED;
  }

  double proofAgeSeconds() {
    return freshness.proofs().ageSeconds(probeClock.at(scheduler.nowNanos()));
  }

  @Override
  public long nowMicros() {
    return isMirror
        ? homeMicros()
        : freshness.proofs().arrivalMicros(scheduler.nowNanos(), probeClock.leaptNanos());
  }

  @Override
  public boolean isTimeInDoubt() {
    return freshness.proofs().predate(probeClock.leaptNanos());
  }

  @Override
  public long homeMicros() {
    long nowNanos = scheduler.nowNanos();
    return isMirror
        ? freshness.proofs().homeWallMicros(nowNanos)
        : freshness.proofs().homeMicros(nowNanos);
  }

  @Override
  public long microsBetween(long fromTs, long toTs) {
    Proofs proofs = freshness.proofs();
    return isMirror
        ? proofs.homeWallMicrosAt(toTs) - proofs.homeWallMicrosAt(fromTs)
        : Feed.super.microsBetween(fromTs, toTs);
  }

  @Override
  public boolean isPlausible(long ts) {
    return isMirror || Feed.super.isPlausible(ts);
  }

  private void tick() {
    membership.tick();
    maybeAskToJoin();
    maybeTestify();
    if (!homeSilent && log != null && silenceNanos() > Read.MAX_STALENESS_NANOS) {
      homeSilent = true;
      LOG.warn("No proof of freshness for 2 s, so reads cannot be served here");
    }
  }

  /** A home that is silent may have restarted, and listens for this before it serves. */
  private void maybeTestify() {
    long nowNanos = scheduler.nowNanos();
    if ((log == null || silenceNanos() > SILENCE_NANOS) && nowNanos >= nextTestimonyNanos) {
      nextTestimonyNanos = nowNanos + TESTIFYING_PERIOD_NANOS;
      Testimony testimony = testimony();
      if (!testimony.equals(Testimony.NONE)) {
        replicas.forEach(replica -> outbox.sendLive(replica, new Seen(testimony)));
      }
    }
  }

  private void receive(Peer from, byte[] bytes) {
    FeedMessage message = FeedCodec.decode(bytes);
    if (pastFetches.receive(message)) {
      return;
    }
    switch (message) {
      case Joined joined -> onJoined(joined);
      case Piece piece -> {
        counters.receivedBytes().add(bytes.length);
        Relay duty = membership.duty();
        if (duty != null) {
          duty.onPiece(piece);
        }
        if (log != null) {
          log.onPiece(piece);
        }
      }
      case NoPiece refusal -> {
        if (log != null) {
          log.onNoPiece(refusal);
        }
      }
      case Fetch fetch ->
          outbox.sendReliably(
              from,
              log != null
                  ? log.serve(fetch)
                  : new NoPiece(
                      fetch.epoch(), fetch.partition(), fetch.requestId(), Reason.TRY_LATER));
      default -> membership.onMessage(from, message);
    }
    if (log == null) {
      return;
    }
    early.follow(log.branch(), membership.children(), Objects.requireNonNull(listener));
    if (message instanceof Status status) {
      log.expect(status.progress(), /* isHome= */ false);
    } else if (message instanceof Answer answer && isRelay()) {
      Progress home = new Progress(answer.epochs().current(), answer.closedTs(), List.of());
      log.expect(home, /* isHome= */ true);
    }
  }

  private boolean accept(Proof proof) {
    boolean wasSilent = silenceNanos() > SILENCE_NANOS;
    boolean endsLull = log != null && silenceNanos() > LULL_NANOS;
    Branch earlier = branch();
    if (!freshness.accept(proof, probeClock.nowNanos(), scheduler.nowNanos())) {
      return false;
    }
    if (endsLull) {
      lullEndedNanos = scheduler.nowNanos();
    }
    if (homeSilent) {
      homeSilent = false;
      LOG.info("Home is heard from again");
    }
    roundTripNanos = proof.roundTripNanos();
    if (wasSilent || !replicas.contains(leader) || !proof.leader().equals(leader.name())) {
      replicas.stream().filter(each -> each.name().equals(proof.leader())).forEach(this::setLeader);
    }
    if (!branch().equals(earlier)) {
      proofsApply = false;
      wantJoin(log == null ? "this node is new" : "home has a new history, or has gone back");
    }
    return true;
  }

  private void setLeader(Peer replica) {
    leader = replica;
    forgetRequests();
  }

  private void forgetRequests() {
    if (log != null) {
      log.forgetRequests();
    }
  }

  private void wantJoin(String cause) {
    joinCause = cause;
    joinFloorTs = freshness.proofs().newestTs();
    nextJoinNanos = 0;
    if (log != null) {
      log.stop();
      joinFloorTs = proofsApply ? Math.max(joinFloorTs, log.positionTs()) : joinFloorTs;
    }
    maybeAskToJoin();
  }

  private void maybeAskToJoin() {
    if (joinCause != null && scheduler.nowNanos() >= nextJoinNanos) {
      nextJoinNanos = scheduler.nowNanos() + JOIN_RETRY_NANOS + roundTripNanos;
      outbox.sendReliably(leader, new JoinRequest(testimony()));
    }
  }

  private void onJoined(Joined joined) {
    History history = joined.history();
    Branch branch = branch();
    if (joinCause == null
        || joined.ts() < joinFloorTs
        || !branch.admits(history.epochs(), joined.ts())) {
      return;
    }
    Catalog catalog = Catalog.decode(joined.catalog());
    isMirror = catalog.origin() != null;
    LOG.info("Joining the log at {}: {}", joined.ts(), joinCause);
    // A new history skips nothing: home still has its log for those that joined it earlier.
    boolean skipped = log != null && log.branch().equals(branch);
    if (log != null) {
      counters.rejoins().increment();
    }
    Listener cache = Objects.requireNonNull(listener);
    log = new JoinedLog(scheduler, new Host(), cache, limits, branch, joined.ts(), skipped);
    joinedHistory = history.id();
    joinCause = null;
    proofsApply = true;
    cache.onJoin(new History(branch.name(), history.lost(), branch.epochs()), joined.ts(), catalog);
  }

  private final class Host implements Membership.Host, JoinedLog.Host {
    @Override
    public HomeRoute route() {
      return SiteFeed.this;
    }

    @Override
    public Progress progress() {
      return log == null ? NOT_JOINED : log.progress();
    }

    @Override
    public UUID history() {
      return joinedHistory;
    }

    @Override
    public UncheckedMarks marks() {
      return branch().unchecked();
    }

    @Override
    public long probeClockNanos() {
      return probeClock.nowNanos();
    }

    @Override
    public boolean onProof(Proof proof) {
      return accept(proof);
    }

    @Override
    public void onRelayChanged() {
      counters.relayChanges().increment();
      forgetRequests();
    }

    @Override
    public void onMembers(List<Peer> members) {
      Objects.requireNonNull(listener).onMembers(members);
    }

    @Override
    public long fetch(int partition, Gap gap, boolean mustAskHome) {
      Peer relay = membership.followed();
      (partition == FeedMessage.WHOLE_LOG ? counters.gaps() : counters.repairs()).increment();
      UUID epoch = Objects.requireNonNull(log).branch().epochs().current();
      outbox.sendReliably(
          relay == null || mustAskHome ? leader : relay,
          new Fetch(epoch, partition, ++lastRequestId, gap.afterTs(), gap.throughTs()));
      return lastRequestId;
    }

    @Override
    public long roundTripNanos() {
      return roundTripNanos;
    }

    @Override
    public void fanOut(Piece piece) {
      List<Peer> children = membership.children();
      if (!children.isEmpty()) {
        // Home's word about the relay is for this node alone.
        Piece passed =
            new Piece(
                piece.epochs(), piece.partition(), piece.requestId(), piece.frame(), piece.links());
        byte[] message = FeedCodec.encode(passed);
        children.forEach(child -> outbox.sendLive(child, message));
      }
    }

    @Override
    public void rejoin(String cause) {
      LOG.warn("Dropping everything cached: {}", cause);
      wantJoin(cause);
    }
  }
}
