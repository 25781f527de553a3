package tidemark.feed;

import static tidemark.feed.FeedMessage.WHOLE_LOG;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.Allowance;
import tidemark.core.Scheduler;
import tidemark.feed.FeedMessage.Behind;
import tidemark.feed.FeedMessage.Fetch;
import tidemark.feed.FeedMessage.NoPiece;
import tidemark.feed.FeedMessage.Piece;
import tidemark.feed.FeedMessage.Progress;
import tidemark.feed.FeedMessage.Reason;
import tidemark.feed.Reassembly.Gap;
import tidemark.log.Frame;
import tidemark.protocol.Branch;
import tidemark.protocol.Feed;

/**
 * The log at a cache from one join onward. It hands frames to the listener and down the site's tree
 * in order, and keeps the partitions' watermarks. A partition whose rows were withheld follows a
 * track of its own, made of repairs, until that has covered all that was withheld.
 */
final class JoinedLog {
  /** About a piece of the log at 30,000 writes a second, in microseconds or in bytes of WAL. */
  private static final long FIRST_SLICE_SPAN = 400_000;

  /** After this much of a catch-up, other work gets a turn. */
  private static final int TURN_BYTES = 1 << 20;

  /**
   * How long a repair that the relay has may take to come down the tree. Only home can supply one
   * that is missing, so a whole site must not ask just because the tree is busy.
   */
  private static final long REPAIR_PATIENCE_NANOS = Scheduler.SECONDS;

  /** What a joined log needs from its node. */
  interface Host {
    /** Sends a fetch, and returns its id. */
    long fetch(int partition, Gap gap, boolean mustAskHome);

    long roundTripNanos();

    void fanOut(Piece piece);

    void rejoin(String cause);
  }

  private final class Track implements GapFiller.Upstream {
    final int partition;
    final Reassembly frames;
    final GapFiller filler;
    long withheldThroughTs;

    Track(int partition, long positionTs, long budgetBytes, long firstSliceSpan) {
      this.partition = partition;
      frames = new Reassembly(positionTs, budgetBytes);
      filler = new GapFiller(scheduler, frames, this, firstSliceSpan);
    }

    @Override
    public long fetch(Gap gap, boolean mustAskHome) {
      // Nobody in the site keeps repairs.
      return host.fetch(partition, gap, mustAskHome || partition != WHOLE_LOG);
    }

    @Override
    public long roundTripNanos() {
      return host.roundTripNanos();
    }

    @Override
    public void giveUp(String cause) {
      host.rejoin(partition == WHOLE_LOG ? cause : "in partition " + partition + ", " + cause);
    }
  }

  /**
   * Catch-up that a node gives its neighbours. When a whole site falls behind they all ask at once,
   * and answering them all would silence the relay. What one gets, it passes down the tree.
   */
  private static final double SERVED_BYTES_PER_SECOND = 16 << 20;

  private final Allowance served = new Allowance();
  private final Scheduler scheduler;
  private final Host host;
  private final Feed.Listener listener;
  private final FeedLimits limits;
  private final Branch branch;
  private final long joinedTs;
  private final boolean skipped;
  private final RecentFrames backlog;
  private final Track log;
  private final @Nullable Track[] repairs = new Track[Frame.PARTITIONS];
  private final List<Track> behind = new ArrayList<>();
  private boolean turnQueued;
  private boolean stopped;

  /**
   * @param skipped whether the node gave up on the log before {@code joinedTs}, in which case those
   *     that follow it should too
   */
  JoinedLog(
      Scheduler scheduler,
      Host host,
      Feed.Listener listener,
      FeedLimits limits,
      Branch branch,
      long joinedTs,
      boolean skipped) {
    this.scheduler = scheduler;
    this.host = host;
    this.listener = listener;
    this.limits = limits;
    this.branch = branch;
    this.joinedTs = joinedTs;
    this.skipped = skipped;
    backlog = new RecentFrames(limits.siteBacklogBytes());
    log = new Track(WHOLE_LOG, joinedTs, limits.earlyBytes(), FIRST_SLICE_SPAN);
  }

  Branch branch() {
    return branch;
  }

  long joinedTs() {
    return joinedTs;
  }

  long positionTs() {
    return log.frames.positionTs();
  }

  long watermark(int partition) {
    Track track = repairs[partition];
    return track == null ? positionTs() : track.frames.positionTs();
  }

  /** The least of the partitions' watermarks. */
  long watermark() {
    long least = positionTs();
    for (Track track : behind) {
      least = Math.min(least, track.frames.positionTs());
    }
    return least;
  }

  Progress progress() {
    return new Progress(
        branch.epochs().current(),
        positionTs(),
        behind.stream().map(each -> new Behind(each.partition, each.frames.positionTs())).toList());
  }

  /** The node upstream has got this far, so anything less here is a gap. */
  void expect(Progress upstream, boolean isHome) {
    if (!branch.admits(upstream.epoch(), upstream.positionTs())) {
      return;
    }
    log.filler.expect(upstream.positionTs());
    for (Track track : behind) {
      long ts = Math.min(track.withheldThroughTs, upstream.watermark(track.partition));
      if (isHome) {
        track.filler.expect(ts);
      } else {
        scheduler.schedule(REPAIR_PATIENCE_NANOS, () -> track.filler.expect(ts));
      }
    }
  }

  void hurry(long ts) {
    log.filler.hurry(ts);
  }

  void onPiece(Piece piece) {
    Frame frame = piece.frame();
    Track track = track(piece.partition());
    if (track == null || !branch.admits(piece.epochs(), frame.closedTs(), piece.links())) {
      return;
    }
    track.frames.add(frame);
    // Or else each live frame that arrives during a catch-up would take a whole turn.
    if (!turnQueued) {
      deliver();
    }
    if (track == log) {
      log.filler.expect(frame.closedTs());
    }
    if (piece.requestId() != FeedMessage.PUSHED) {
      track.filler.onPiece(piece.requestId(), frame.closedTs());
    }
  }

  void onNoPiece(NoPiece refusal) {
    Track track = track(refusal.partition());
    if (track != null && branch.epochs().has(refusal.epoch(), 0)) {
      track.filler.onNoPiece(refusal.requestId(), refusal.reason());
    }
  }

  /** The reply to a neighbour's fetch. */
  FeedMessage serve(Fetch fetch) {
    Reason reason = Reason.TRY_LATER;
    if (track(fetch.partition()) == log
        && branch.epochs().has(fetch.epoch(), fetch.afterTs())
        && fetch.afterTs() < positionTs()
        && served.isOpen(SERVED_BYTES_PER_SECOND, scheduler.nowNanos())) {
      Frame frame = backlog.read(fetch.afterTs(), fetch.throughTs(), limits.pieceBytes());
      if (frame != null) {
        served.take(frame.encoded().length);
        return piece(WHOLE_LOG, fetch.requestId(), frame);
      }
      reason = skipped && fetch.afterTs() < joinedTs ? Reason.LOST : Reason.ASK_HOME;
    }
    return new NoPiece(fetch.epoch(), fetch.partition(), fetch.requestId(), reason);
  }

  void forgetRequests() {
    log.filler.forgetRequests();
    behind.forEach(track -> track.filler.forgetRequests());
  }

  void stop() {
    stopped = true;
    log.filler.stop();
    behind.forEach(track -> track.filler.stop());
  }

  private Piece piece(int partition, long requestId, Frame frame) {
    return new Piece(
        branch.epochs().last(Branch.TOLD_EPOCHS),
        partition,
        requestId,
        frame,
        branch.linksOf(frame.afterTs(), frame.closedTs()));
  }

  private @Nullable Track track(int partition) {
    if (stopped) {
      return null;
    }
    return partition == WHOLE_LOG ? log : repairs[partition];
  }

  private void deliver() {
    long bytes = 0;
    while (bytes < TURN_BYTES) {
      Frame frame = log.frames.poll(Long.MAX_VALUE);
      if (frame == null) {
        break;
      }
      noteWithheld(frame);
      backlog.append(frame);
      host.fanOut(piece(WHOLE_LOG, FeedMessage.PUSHED, frame));
      listener.onFrame(frame);
      bytes += frame.encoded().length;
    }
    if (!behind.isEmpty()) {
      List.copyOf(behind).forEach(this::deliverRepairs);
    }
    if (bytes >= TURN_BYTES && !turnQueued) {
      turnQueued = true;
      // A timer rather than a task, so that waiting sockets are read first.
      scheduler.schedule(0, this::takeTurn);
    }
  }

  private void takeTurn() {
    turnQueued = false;
    if (!stopped) {
      deliver();
    }
  }

  private void noteWithheld(Frame frame) {
    for (long bits = frame.withheld(); bits != 0; bits &= bits - 1) {
      int partition = Long.numberOfTrailingZeros(bits);
      Track track = repairs[partition];
      if (track == null) {
        track =
            new Track(
                partition,
                frame.afterTs(),
                limits.earlyBytes() / 16,
                LogServer.REPAIR_READ_FACTOR * FIRST_SLICE_SPAN);
        repairs[partition] = track;
        behind.add(track);
      }
      track.withheldThroughTs = frame.closedTs();
    }
  }

  private void deliverRepairs(Track track) {
    for (Frame repair = track.frames.poll(positionTs());
        repair != null;
        repair = track.frames.poll(positionTs())) {
      boolean complete = repair.closedTs() >= track.withheldThroughTs;
      if (complete) {
        track.filler.stop();
        repairs[track.partition] = null;
        behind.remove(track);
      }
      host.fanOut(piece(track.partition, FeedMessage.PUSHED, repair));
      listener.onRepair(repair);
      if (complete) {
        return;
      }
    }
  }
}
