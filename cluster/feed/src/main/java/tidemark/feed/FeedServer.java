package tidemark.feed;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ByteReader;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.feed.FeedMessage.Answer;
import tidemark.feed.FeedMessage.Appointment;
import tidemark.feed.FeedMessage.Discover;
import tidemark.feed.FeedMessage.Fetch;
import tidemark.feed.FeedMessage.JoinRequest;
import tidemark.feed.FeedMessage.Joined;
import tidemark.feed.FeedMessage.Probe;
import tidemark.feed.FeedMessage.Seen;
import tidemark.log.EarlyFrame;
import tidemark.log.Frame;
import tidemark.net.Departures;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.origin.CommitLog;
import tidemark.origin.Epochs;
import tidemark.origin.History;
import tidemark.origin.Testimony;
import tidemark.protocol.Chain;

/**
 * Home's end of the log, on every database replica. It answers probes, streams new frames to the
 * relays that keep probing, and lets any cache join or fetch what it has missed. Nothing here waits
 * for a cache, or keeps anything for one.
 */
public final class FeedServer {
  private static final Logger LOG = LoggerFactory.getLogger(FeedServer.class);
  private static final int MAX_PROOFS_UNDER_WAY = 4096;
  private static final int UNPROVED_BYTES = 256 << 10;

  /** A cache that has missed more tenures than this cannot go on with what it has in memory. */
  private static final int PROVED_EPOCHS = 16;

  private static final long DEPARTURES_PERIOD_NANOS = 100 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final CommitLog database;
  private final Outbox outbox;
  private final Map<String, FeedFault> faults = new HashMap<>();

  /** It also spares nearly all probes a look at the disk. */
  final Chain chain;

  private final LiveRelays leases;
  private final LogShaper shaper;
  private final LiveStream live;
  private final EarlyStream early;
  private final LogServer log;
  private int proofsUnderWay;
  private long bytesSinceProof;
  private @Nullable Consumer<String> onSetBack;

  public FeedServer(Scheduler scheduler, Network network, CommitLog database, Metrics metrics) {
    this(scheduler, network, database, metrics, FeedLimits.DEFAULT);
  }

  public FeedServer(
      Scheduler scheduler,
      Network network,
      CommitLog database,
      Metrics metrics,
      FeedLimits limits) {
    this.scheduler = scheduler;
    this.database = database;
    chain = Chain.following(database);
    outbox = new Outbox(network);
    leases = new LiveRelays(scheduler);
    shaper = new LogShaper(scheduler, network, database, metrics, limits);
    Departures<LogServer.Sent> departures =
        new Departures<>(scheduler, network, DEPARTURES_PERIOD_NANOS, _ -> {});
    LargePieces large = new LargePieces(scheduler, network, limits.pieceBytes());
    live =
        new LiveStream(
            scheduler,
            network,
            outbox,
            leases,
            shaper,
            departures,
            large,
            chain,
            this::fault,
            metrics);
    early =
        new EarlyStream(
            scheduler,
            database,
            outbox,
            leases,
            site -> fault(site).passesEarlyChanges() && !network.isFull(site),
            metrics);
    log =
        new LogServer(
            scheduler,
            database,
            outbox,
            shaper,
            departures,
            large,
            chain,
            this::fault,
            metrics,
            limits);
    metrics.gauge(
        "tidemark_log_relays",
        "Relays to which this home node streams the log.",
        () -> leases.streaming().size());
    network.listen(Network.Service.FEED, this::onMessage);
    database.follow(this::onFrame);
    database.atEachBreak(log::forget);
  }

  /**
   * For a log that has the only copy of its commits. A cache that has seen more of its history is
   * not answered, so that it goes on saying so.
   *
   * @param listener is given the cache's name
   */
  public void watchForSetBack(Consumer<String> listener) {
    onSetBack = listener;
  }

  public FeedFault fault(String site) {
    return faults.getOrDefault(site, FeedFault.NONE);
  }

  public void setFault(String site, FeedFault fault) {
    if (!fault.equals(fault(site))) {
      LOG.warn("The log to site {} now has {}", site, fault);
      faults.put(site, fault);
    }
  }

  /** The site has been told a recent timestamp, so its caches may be about to wait for the log. */
  public void hurry(String site) {
    live.hurry(site);
    early.want(site);
  }

  /** Takes what a mirror knows ahead of its seals. */
  public EarlyFrame.Outlet earlyOutlet() {
    return early;
  }

  /** Ends every fault. */
  public void heal() {
    faults.clear();
  }

  private void onFrame(Frame frame) {
    History history = database.history();
    if (history != null && frame.closedTs() > frame.afterTs()) {
      bytesSinceProof += frame.encoded().length;
      Frame trimmed = shaper.admit(frame);
      log.remember(history.id(), trimmed);
      live.add(history, trimmed);
    }
  }

  private void onMessage(Peer from, byte[] bytes) {
    FeedMessage message = FeedCodec.decode(bytes);
    History history = database.history();
    if (history == null) {
      return;
    }
    switch (message) {
      case Probe probe -> {
        long arrivalMicros = scheduler.wallMicros();
        if (leads()) {
          leases.extend(from);
        }
        maybeStreamUnproved(from, probe, history);
        prove(closedTs -> answer(from, probe, closedTs, arrivalMicros));
      }
      case Discover discover ->
          prove(
              _ ->
                  outbox.sendLive(from, new Appointment(leases.appoint(from, discover.suspect()))));
      case Seen seen -> suspects(from, seen.testimony(), history);
      case JoinRequest request -> {
        if (!suspects(from, request.testimony(), history)) {
          outbox.sendReliably(
              from,
              FeedCodec.encodeCompressed(
                  new Joined(database.closedTs(), database.catalog().encode(), history)));
        }
      }
      case Fetch fetch -> log.serve(from, fetch);
      default -> throw ByteReader.malformed();
    }
  }

  /** This replica may only be behind, so it judges after a proof. */
  private boolean suspects(Peer cache, Testimony testimony, History history) {
    if (onSetBack == null || !testimony.contradicts(history, database.closedTs())) {
      return false;
    }
    prove(closedTs -> isShownUp(cache, testimony, closedTs));
    return true;
  }

  private boolean isShownUp(Peer cache, Testimony testimony, long closedTs) {
    if (onSetBack == null
        || !testimony.contradicts(Objects.requireNonNull(database.history()), closedTs)) {
      return false;
    }
    onSetBack.accept(cache.name());
    return true;
  }

  /** A replica that does not lead stays silent: relays ask all of them when answers stop. */
  private void prove(LongConsumer whenProved) {
    if (proofsUnderWay == MAX_PROOFS_UNDER_WAY) {
      return;
    }
    proofsUnderWay++;
    UUID asked = Objects.requireNonNull(database.history()).id();
    database.proveAtLeisure(
        Reply.of(
            closedTs -> {
              proofsUnderWay--;
              bytesSinceProof = 0;
              // A mirror can start a new history meanwhile, whose timestamps prove nothing of the
              // old.
              History now = database.history();
              if (now != null && now.id().equals(asked)) {
                whenProved.accept(closedTs);
              }
            },
            _ -> proofsUnderWay--));
  }

  /**
   * Whether the site has had a point of one of this log's epochs that the log lacks. Then a leader
   * has been resumed from a snapshot, however far its timestamps have come since.
   */
  private boolean hasSeenAnotherRun(Probe probe, Epochs epochs, long closedTs) {
    return (probe.epoch().equals(epochs.current()) && probe.positionTs() > closedTs)
        || probe.marks().stream()
            .anyMatch(
                mark ->
                    !chain.has(mark)
                        && epochs.has(mark.epoch(), mark.ts())
                        && database.lacks(mark));
  }

  /**
   * A mirror that is catching up gives no proofs, and its sites should not have to fetch all of
   * that afterwards.
   */
  private void maybeStreamUnproved(Peer relay, Probe probe, History history) {
    if (bytesSinceProof > UNPROVED_BYTES
        && leads()
        && !database.isListening()
        && history.epochs().has(probe.epoch(), probe.positionTs())
        && !hasSeenAnotherRun(probe, history.epochs(), database.closedTs())) {
      stream(relay, probe, history);
    }
  }

  private boolean leads() {
    return outbox.self().name().equals(database.leader());
  }

  private void stream(Peer relay, Probe probe, History history) {
    if (leases.renew(relay, probe.followers())) {
      LOG.info("Streaming the log to {}", relay.name());
      live.open(relay.site());
      if (history.epochs().has(probe.epoch(), probe.positionTs())) {
        log.pushIfSmall(relay, history, probe.positionTs());
      }
    }
  }

  private void answer(Peer relay, Probe probe, long closedTs, long arrivalMicros) {
    History history = Objects.requireNonNull(database.history());
    Epochs epochs = history.epochs();
    boolean isOnThisLog = epochs.has(probe.epoch(), probe.positionTs());
    Testimony testimony = new Testimony(probe.history(), probe.epoch(), probe.positionTs());
    if (isShownUp(relay, testimony, closedTs) || database.isListening()) {
      return;
    }
    if (hasSeenAnotherRun(probe, epochs, closedTs)) {
      LOG.warn("{} has had a log that this leader never gave, so it has gone back", relay.name());
      if (onSetBack == null) {
        database.forgetEpochs();
      } else {
        onSetBack.accept(relay.name());
      }
      return;
    }
    stream(relay, probe, history);
    if (isOnThisLog
        && !fault(relay.site()).stalled()
        && shaper.onProgress(relay, probe.positionTs())) {
      log.reshapeQueued(relay.site());
    }
    leases.onProof(relay, epochs.current());
    live.hurry(relay.site());
    if (fault(relay.site()).unproved()) {
      return;
    }
    outbox.sendLive(
        relay,
        new Answer(
            probe.term(),
            probe.sequence(),
            epochs.last(PROVED_EPOCHS),
            closedTs,
            database.keptAfterTs(),
            arrivalMicros,
            leases.rivals(relay)));
  }
}
