package tidemark.feed;

import static tidemark.feed.FeedMessage.WHOLE_LOG;

import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.Allowance;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlState;
import tidemark.feed.FeedMessage.Fetch;
import tidemark.feed.FeedMessage.NoPiece;
import tidemark.feed.FeedMessage.Piece;
import tidemark.feed.FeedMessage.Reason;
import tidemark.log.Frame;
import tidemark.net.Departures;
import tidemark.net.Peer;
import tidemark.origin.CommitLog;
import tidemark.origin.History;
import tidemark.protocol.Branch;
import tidemark.protocol.Chain;
import tidemark.protocol.Floor;

/** Answers fetches at home, from memory if it can and otherwise from the database's log. */
final class LogServer {
  private static final int MAX_READS_UNDER_WAY = 32;

  /** A repair keeps one partition of 64, so it may read further for a reply that is still small. */
  static final int REPAIR_READ_FACTOR = 4;

  /**
   * Log that is cut and compressed for one site each second. That is done on the thread which
   * confirms writes, and they must not wait for a site that is catching up. But a site can catch up
   * only if this is well above the rate of the log, which is 25 MB a second at 120,000 short rows.
   */
  private static final double SITE_BYTES_PER_SECOND = 96 << 20;

  private static final double ALL_SITES_BYTES_PER_SECOND = 200 << 20;

  /** A piece of the log on its way to a cache. One that was pushed has a made-up fetch. */
  record Sent(Peer to, Fetch fetch) {}

  private final Map<String, Allowance> allowances = new HashMap<>();
  private final Allowance ofAllSites = new Allowance();
  private final Scheduler scheduler;
  private final CommitLog database;
  private final Outbox outbox;
  private final LogShaper shaper;
  private final Departures<Sent> departures;
  private final Function<String, FeedFault> faults;
  private final LargePieces large;
  private final Chain chain;
  private final int pieceBytes;
  private final RecentFrames backlog;
  private final LongAdder catchUpBytes;
  private final LongAdder repairBytes;
  private UUID backlogHistory = Floor.NO_HISTORY;
  private int readsUnderWay;

  LogServer(
      Scheduler scheduler,
      CommitLog database,
      Outbox outbox,
      LogShaper shaper,
      Departures<Sent> departures,
      LargePieces large,
      Chain chain,
      Function<String, FeedFault> faults,
      Metrics metrics,
      FeedLimits limits) {
    this.scheduler = scheduler;
    this.database = database;
    this.outbox = outbox;
    this.shaper = shaper;
    this.departures = departures;
    this.large = large;
    this.chain = chain;
    this.faults = faults;
    pieceBytes = limits.pieceBytes();
    backlog = new RecentFrames(limits.homeBacklogBytes());
    catchUpBytes = sentBytes(metrics, "catch_up");
    repairBytes = sentBytes(metrics, "repair");
  }

  static LongAdder sentBytes(Metrics metrics, String path) {
    return metrics.counter(
        "tidemark_log_sent_bytes_total", "Compressed log sent to caches.", "path", path);
  }

  void remember(UUID history, Frame frame) {
    if (!history.equals(backlogHistory)) {
      backlogHistory = history;
      backlog.clear();
    }
    backlog.append(frame);
  }

  void forget() {
    backlog.clear();
  }

  /** Saves a relay whose stream has just started the round trip for what it missed. */
  void pushIfSmall(Peer relay, History history, long positionTs) {
    long closedTs = database.closedTs();
    Frame missed = recent(history, positionTs, closedTs, pieceBytes);
    if (missed != null && missed.closedTs() == closedTs && !faults.apply(relay.site()).stalled()) {
      UUID epoch = history.epochs().current();
      send(
          relay,
          new Fetch(epoch, WHOLE_LOG, FeedMessage.PUSHED, positionTs, closedTs),
          history,
          missed);
    }
  }

  void serve(Peer to, Fetch fetch) {
    History history = database.history();
    Allowance allowance = allowances.computeIfAbsent(to.site(), _ -> new Allowance());
    if (history == null
        || !history.epochs().has(fetch.epoch(), fetch.afterTs())
        || fetch.afterTs() >= database.closedTs()
        || faults.apply(to.site()).blocks(fetch)
        || !ofAllSites.isOpen(ALL_SITES_BYTES_PER_SECOND, scheduler.nowNanos())
        || !allowance.isOpen(SITE_BYTES_PER_SECOND, scheduler.nowNanos())) {
      refuse(to, fetch, Reason.TRY_LATER);
      return;
    }
    if (isOnItsWay(to, fetch)) {
      return;
    }
    int maxBytes = fetch.partition() == WHOLE_LOG ? pieceBytes : REPAIR_READ_FACTOR * pieceBytes;
    Frame recent = recent(history, fetch.afterTs(), fetch.throughTs(), maxBytes);
    if (recent != null) {
      charge(allowance, recent.encoded().length);
      send(to, fetch, history, recent);
    } else if (readsUnderWay == MAX_READS_UNDER_WAY) {
      refuse(to, fetch, Reason.TRY_LATER);
    } else {
      readStored(to, fetch, history, maxBytes, allowance);
    }
  }

  private void charge(Allowance ofSite, int bytes) {
    ofSite.take(bytes);
    ofAllSites.take(bytes);
  }

  private boolean isOnItsWay(Peer to, Fetch fetch) {
    return fetch.partition() == WHOLE_LOG && large.answer(to, fetch);
  }

  /** Takes back the pieces that wait for a site's link, and sends them as they are shaped now. */
  void reshapeQueued(String site) {
    large.forget(site);
    for (Sent piece : departures.withdraw(sent -> sent.to.site().equals(site))) {
      serve(piece.to, piece.fetch);
    }
  }

  private @Nullable Frame recent(History history, long afterTs, long throughTs, int maxBytes) {
    return history.id().equals(backlogHistory) ? backlog.read(afterTs, throughTs, maxBytes) : null;
  }

  /** Charges the most that the read can bring, and gives back what it did not. */
  private void readStored(
      Peer to, Fetch fetch, History history, int maxBytes, Allowance allowance) {
    charge(allowance, maxBytes);
    readsUnderWay++;
    database.readLog(
        fetch.afterTs(),
        maxBytes,
        Reply.of(
            stored -> {
              readsUnderWay--;
              charge(allowance, stored.encoded().length - maxBytes);
              if (isOnItsWay(to, fetch)) {
                return;
              }
              Frame frame = shaper.trimmed(stored);
              // The cache is asking for what follows in another fetch.
              send(to, fetch, history, fetch.partition() == WHOLE_LOG ? cut(frame, fetch) : frame);
            },
            error -> {
              readsUnderWay--;
              charge(allowance, -maxBytes);
              boolean lost = error.state().equals(SqlState.READ_REFUSED);
              refuse(to, fetch, lost ? Reason.LOST : Reason.TRY_LATER);
            }));
  }

  private void send(Peer to, Fetch fetch, History history, Frame whole) {
    FeedFault fault = faults.apply(to.site());
    Frame frame = fault.passing(whole);
    boolean wholeLog = fetch.partition() == WHOLE_LOG;
    Frame shaped =
        wholeLog
            ? shaper.shaped(to.site(), frame).withholding(fault.withheld())
            : cut(frame.only(1L << fetch.partition()), fetch);
    byte[] message =
        FeedCodec.encodeCompressed(
            new Piece(
                history.epochs().last(Branch.TOLD_EPOCHS),
                fetch.partition(),
                fetch.requestId(),
                shaped,
                chain.linksOf(shaped.afterTs(), shaped.closedTs())));
    (wholeLog ? catchUpBytes : repairBytes).add(message.length);
    outbox.sendReliably(to, message);
    if (wholeLog) {
      departures.add(new Sent(to, fetch), message);
      large.add(to, shaped, message);
    }
  }

  /** Drops the records after the end of a fetch. The frame still closes all up to the first one. */
  private static Frame cut(Frame frame, Fetch fetch) {
    if (frame.closedTs() <= fetch.throughTs()) {
      return frame;
    }
    Frame kept = frame.through(fetch.throughTs());
    return fetch.partition() == WHOLE_LOG
        ? kept
        : new Frame(kept.afterTs(), fetch.throughTs(), kept.withheld(), kept.encoded());
  }

  private void refuse(Peer to, Fetch fetch, Reason reason) {
    outbox.sendReliably(
        to, new NoPiece(fetch.epoch(), fetch.partition(), fetch.requestId(), reason));
  }
}
