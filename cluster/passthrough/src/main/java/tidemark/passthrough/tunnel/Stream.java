package tidemark.passthrough.tunnel;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.Network.Lane;
import tidemark.passthrough.tunnel.LongTransfers.Sent;

/**
 * One end of a stream. The network repeats lost packets itself, so a segment is only sent again in
 * the rare case that a connection broke or a queue overflowed.
 */
public final class Stream {
  /** How far a sender may run ahead of what the other end has consumed. */
  public static final int WINDOW_BYTES = 4 << 20;

  static final long TICK_NANOS = 100 * Scheduler.MILLIS;

  private static final int SEGMENT_BYTES = 60 << 10;
  private static final int REPORT_BYTES = 256 << 10;

  /** Pacing gives a segment a whole turn, so a long stream has only so many short ones out. */
  private static final int SHORT_BYTES = 16 << 10;

  private static final int MOST_SHORT = 64;
  private static final int TICKS_BEFORE_RESENDING = 7;

  /** A long answer may be held up at home all the time, and still keep coming. */
  private static final int FLOWING_TICKS = 7;

  private static final int FIRST_RESENT = 4;
  private static final int MOST_RESENT = 64;
  private static final byte[] NOTHING = {};

  /** Home is told this long before an answer is due, so that its refusal comes in time. */
  public static final long NOTICE_NANOS = 500 * Scheduler.MILLIS;

  /** How long after that time home's word on the notice may take. */
  private static final long GRACE_NANOS = 600 * Scheduler.MILLIS;

  /** However late it is, home has a moment to find a connection before it hears of that. */
  private static final long LEAST_NANOS = NOTICE_NANOS + 200 * Scheduler.MILLIS;

  /** That moment comes out of the grace, which otherwise would pass the promised time. */
  private static final long LATEST_NANOS = 750 * Scheduler.MILLIS;

  /** What happens at the other end. */
  public interface Listener {
    void onBytes(byte[] bytes);

    /** The other end has consumed so many bytes in all. Told only after a good many. */
    void onConsumed(long totalBytes);

    /** Comes after all the bytes that had left when it was sent, and the first that had not. */
    default void onInterrupt() {}

    /** {@link #mayStart} is true again, after it has said no. */
    default void onPermitted() {}

    /** The site has most likely given it up, though it could not say so. It may be told again. */
    default void onForsaken() {}

    /** At home, ten times a second. */
    default void onTick() {}

    /** The other end can wait no longer for what has yet to start. It may be told again. */
    default void onOverdue() {}

    /** Whether nothing is running that could excuse the lack of an overdue answer. */
    default boolean isStalled() {
      return false;
    }

    /** Whether it holds a statement, and nothing of the stream's is running. */
    default boolean hasYetToStart() {
      return false;
    }

    /** Whether it has long waited in a queue that moves, so that its time has yet to start. */
    default boolean awaitsTurn() {
      return false;
    }

    /** Whether an answer is still to come, though a part of it may have. */
    default boolean isWaiting() {
      return false;
    }

    /** The stream is over, though this end did not close it. */
    void onEnd();
  }

  /** Carries a stream's frames. */
  interface Carrier {
    long nowNanos();

    /** For a segment that leaves now. */
    default Permit permitFor(Stream stream) {
      return Permit.NONE;
    }

    /** Gives what says whether the frame still waits at this end for room on the link. */
    BooleanSupplier send(TunnelMessage frame, Lane lane);

    void onClose(Stream stream);
  }

  final long id;
  private final long epoch;
  private final Carrier carrier;
  private final LongTransfers transfers;
  final Listener listener;
  private final ArrayDeque<byte[]> unsent = new ArrayDeque<>(2);
  private final ArrayDeque<Sent> unacknowledged = new ArrayDeque<>(2);
  private final Map<Long, byte[]> early = new HashMap<>();
  private long lastSent;
  private long sentBytes;
  private long unsentBytes;
  private int shortOnTheirWay;
  private long unacknowledgedBytes;
  private long consumedThere;
  private long consumedThereAsTold;
  private long lastReceived;
  private long consumed;
  private long consumedAsReported;
  private boolean reportIsDue;
  private int idleTicks;
  private int resent = FIRST_RESENT;

  /** From when it has much on its way until it has nothing. */
  private boolean isLong;

  private BooleanSupplier isLastPacedQueued = () -> false;
  private long dueNanos;
  private long lateNanos;
  private boolean isStalledThere;
  private boolean isQueuedThere;
  private int ticksSinceBytes = FLOWING_TICKS;

  /** For how long bytes had kept coming. A pause is waited out for no longer than that. */
  private int flowedTicks;

  private Permit permit = Permit.NONE;
  private boolean awaitsPermit;
  private boolean isHungUp;
  private boolean over;

  Stream(
      long epoch,
      long id,
      Carrier carrier,
      LongTransfers transfers,
      Function<Stream, Listener> listener) {
    this.epoch = epoch;
    this.id = id;
    this.carrier = carrier;
    this.transfers = transfers;
    this.listener = listener.apply(this);
  }

  /** The same at both of a stream's ends, and at no other stream's. Any thread may ask. */
  public UUID name() {
    return new UUID(epoch, id);
  }

  /**
   * At home: whether the site cannot have given it up for lost. Its client may since have written
   * elsewhere, so nothing that it has sent may start otherwise. After a no, the listener is told of
   * a new permit or of the end.
   */
  public boolean mayStart() {
    boolean may = !over && permit.letsStartAt(carrier.nowNanos());
    awaitsPermit |= !may;
    return may;
  }

  void maybeForsake(long nanos) {
    if (!over && !permit.letsRunAt(nanos)) {
      listener.onForsaken();
    }
  }

  void renew(Permit given) {
    keep(given);
    maybeResume();
  }

  private void keep(Permit given) {
    permit = given.issuedNanos() >= permit.issuedNanos() ? given : permit;
  }

  private void maybeResume() {
    if (awaitsPermit && mayStart()) {
      awaitsPermit = false;
      listener.onPermitted();
    }
  }

  /** Queues without limit: the writer bounds that, by {@link Listener#onConsumed}. */
  public void write(byte[] bytes) {
    for (int start = 0; start < bytes.length && !over; start += SEGMENT_BYTES) {
      int end = Math.min(bytes.length, start + SEGMENT_BYTES);
      unsentBytes += end - start;
      unsent.add(end - start == bytes.length ? bytes : Arrays.copyOfRange(bytes, start, end));
    }
    sendWhatFits();
  }

  /** Paces what is written from now on, as for a long transfer, until all of it has arrived. */
  public void pace() {
    isLong = true;
  }

  public void interrupt() {
    if (!over && !unsent.isEmpty()) {
      // Otherwise the other end might find nothing to interrupt.
      sendNew(takeSegment(), false);
    }
    if (!over) {
      sendNew(NOTHING, false);
    }
  }

  /** Says how many of the received bytes, in all, are no longer waiting at this end. */
  public void consumed(long totalBytes) {
    consumed = Math.max(consumed, totalBytes);
    if (!over && consumed - consumedAsReported >= REPORT_BYTES) {
      send(TunnelMessage.Segment.NONE, NOTHING, false);
    }
  }

  /** Its client has left of its own accord. Home learns that with the {@link #close}. */
  public void noteHangUp() {
    isHungUp = true;
  }

  /** At home it errs towards no, since a close can be lost. */
  public boolean isHungUp() {
    return isHungUp;
  }

  /** Drops whatever is on its way. Only the end that opened a stream closes it. */
  public void close() {
    if (!over) {
      stop();
      carrier.onClose(this);
    }
  }

  /**
   * Shortly before then, pings tell home that it is overdue. It ends early if none of those is
   * answered, if the answer is that it has stalled, or if its replica falls silent. Later on it
   * must be PostgreSQL that takes its time, and a short silence is waited out. So it is while home
   * last said that it {@link Listener#awaitsTurn}.
   */
  public void expectAnswerAt(long nanos) {
    long nowNanos = carrier.nowNanos();
    dueNanos = Math.max(nanos, nowNanos + LEAST_NANOS);
    lateNanos = Math.min(dueNanos + GRACE_NANOS, Math.max(nanos, nowNanos) + LATEST_NANOS);
    isStalledThere = false;
    isQueuedThere = false;
  }

  /** Whether a ping of this time says so. */
  boolean isOverdueAt(long nanos) {
    return nanos - dueNanos >= -NOTICE_NANOS && hasDeadlineAt(nanos);
  }

  private boolean hasDeadlineAt(long nanos) {
    return (lastReceived == 0 || listener.isWaiting())
        && dueNanos != 0
        && nanos - dueNanos < SiteEnd.DOUBT_NANOS;
  }

  /** Says whether it has stalled. */
  boolean onOverdue() {
    listener.onOverdue();
    hurry();
    return listener.isStalled()
        || (listener.hasYetToStart() && !listener.awaitsTurn() && !mayStart());
  }

  /** A short message that was lost cannot wait for its usual repeat. */
  void hurry() {
    if (!over && !unacknowledged.isEmpty() && unacknowledgedBytes < SHORT_BYTES) {
      resend();
    }
  }

  /** Takes home's answer to a ping of this time. */
  void onPong(long pingNanos, boolean isStalled, boolean isQueued) {
    isQueuedThere = isQueued;
    isStalledThere = isStalled && isOverdueAt(pingNanos);
  }

  /**
   * @param answeredNanos when the last ping was sent that has been answered
   */
  void endIfHopeless(long nowNanos, long answeredNanos, boolean isSilent) {
    boolean isLate = nowNanos - lateNanos >= 0 && !isExcused(answeredNanos);
    if (!over
        && isOverdueAt(nowNanos)
        && nowNanos - dueNanos >= 0
        && ((isSilent && !isQueuedThere) || isLate)) {
      carrier.onClose(this);
      end();
    }
  }

  private boolean isExcused(long answeredNanos) {
    return isOverdueAt(answeredNanos) && (!isStalledThere || ticksSinceBytes < flowedTicks);
  }

  /** Until when the site is sure to keep it, if it keeps its link's streams until that time. */
  long keptUntilNanos(long linkNanos, long answeredNanos) {
    return hasDeadlineAt(carrier.nowNanos()) && !isExcused(answeredNanos)
        ? Math.min(linkNanos, lateNanos)
        : linkNanos;
  }

  /** When a silence ends it, given when that would end an overdue stream and any other. */
  long lostAtNanos(long overdueNanos, long otherNanos) {
    long nanos = Math.max(overdueNanos, dueNanos);
    return hasDeadlineAt(nanos) ? Math.min(nanos, otherNanos) : otherNanos;
  }

  void end() {
    if (!over) {
      stop();
      listener.onEnd();
    }
  }

  private void stop() {
    over = true;
    unacknowledged.forEach(transfers::onDropped);
    unacknowledged.clear();
  }

  void receive(TunnelMessage.Segment segment) {
    keep(segment.permit());
    while (!unacknowledged.isEmpty() && unacknowledged.peek().number() <= segment.received()) {
      Sent arrived = unacknowledged.remove();
      unacknowledgedBytes -= arrived.bytes().length;
      shortOnTheirWay -= isShortAndPaced(arrived) ? 1 : 0;
      transfers.onArrived(arrived);
      idleTicks = 0;
    }
    isLong &= !unacknowledged.isEmpty() || !unsent.isEmpty();
    transfers.giveTurns();
    consumedThere = Math.max(consumedThere, segment.consumed());
    reportIsDue |= segment.number() != TunnelMessage.Segment.NONE;
    if (segment.number() > lastReceived) {
      early.put(segment.number(), segment.bytes());
    }
    for (byte[] next; !over && (next = early.remove(lastReceived + 1)) != null; ) {
      lastReceived++;
      flowedTicks =
          ticksSinceBytes == FLOWING_TICKS
              ? 0
              : Math.min(flowedTicks + ticksSinceBytes, FLOWING_TICKS);
      ticksSinceBytes = 0;
      if (next.length == 0) {
        listener.onInterrupt();
      } else {
        listener.onBytes(next);
      }
    }
    maybeResume();
    sendWhatFits();
    if (!over && consumedThere - consumedThereAsTold >= REPORT_BYTES) {
      consumedThereAsTold = consumedThere;
      listener.onConsumed(consumedThere);
    }
  }

  void tick() {
    if (over) {
      return;
    }
    ticksSinceBytes = Math.min(ticksSinceBytes + 1, FLOWING_TICKS);
    if (unacknowledged.isEmpty() && sentBytes - consumedThere < WINDOW_BYTES / 2) {
      idleTicks = 0;
      resent = FIRST_RESENT;
    } else if (!unacknowledged.isEmpty() && isStillQueued(unacknowledged.peek())) {
      idleTicks = 0;
    } else if (++idleTicks >= TICKS_BEFORE_RESENDING) {
      idleTicks = 0;
      resend();
    }
    if (reportIsDue) {
      send(TunnelMessage.Segment.NONE, NOTHING, false);
    }
  }

  /** The queue may be full of what nobody acknowledges, such as the rest of a closed stream. */
  private boolean isStillQueued(Sent oldest) {
    return transfers.isStillQueued(oldest) || (oldest.isLong() && isLastPacedQueued.getAsBoolean());
  }

  private void resend() {
    if (unacknowledged.isEmpty()) {
      // The report that opens the window may have been lost. A repeat asks for another.
      send(lastSent, NOTHING, false);
    } else {
      unacknowledged.stream()
          .limit(resent)
          .forEach(sent -> send(sent.number(), sent.bytes(), sent.isLong()));
      resent = Math.min(resent * 2, MOST_RESENT);
    }
  }

  private void sendWhatFits() {
    while (canSend() && !isLong) {
      sendNew(takeSegment(), false);
      isLong = unacknowledgedBytes > REPORT_BYTES;
    }
    if (canSend()) {
      transfers.await(this);
    }
  }

  /** Says whether it wants another turn. */
  boolean sendInTurn() {
    if (canSend()) {
      sendNew(takeSegment(), true);
    }
    return canSend();
  }

  private boolean canSend() {
    return !over
        && !unsent.isEmpty()
        && sentBytes - consumedThere < WINDOW_BYTES
        && (unsentBytes >= SHORT_BYTES || shortOnTheirWay < MOST_SHORT);
  }

  private static boolean isShortAndPaced(Sent segment) {
    return segment.isLong() && segment.bytes().length < SHORT_BYTES;
  }

  /** Joins as many of the writes that wait as fit. */
  private byte[] takeSegment() {
    byte[] segment = unsent.remove();
    if (fitsAfter(segment.length)) {
      ByteWriter joined = new ByteWriter().raw(segment);
      while (fitsAfter(joined.size())) {
        joined.raw(unsent.remove());
      }
      segment = joined.toBytes();
    }
    unsentBytes -= segment.length;
    return segment;
  }

  private boolean fitsAfter(int bytes) {
    return !unsent.isEmpty() && bytes + unsent.peek().length <= SEGMENT_BYTES;
  }

  private void sendNew(byte[] bytes, boolean isInTurn) {
    sentBytes += bytes.length;
    unacknowledgedBytes += bytes.length;
    Sent sent = transfers.onSent(++lastSent, bytes, isInTurn);
    unacknowledged.add(sent);
    shortOnTheirWay += isShortAndPaced(sent) ? 1 : 0;
    send(lastSent, bytes, isInTurn);
  }

  private void send(long number, byte[] bytes, boolean isPaced) {
    reportIsDue = false;
    consumedAsReported = consumed;
    // A long transfer is paced, and needs no redundancy. As bulk it would starve on a busy link.
    BooleanSupplier isQueued =
        carrier.send(
            new TunnelMessage.Segment(
                epoch, id, lastReceived, consumed, number, bytes, carrier.permitFor(this)),
            isPaced ? Lane.AWAITED : Lane.REQUEST);
    isLastPacedQueued = isPaced ? isQueued : isLastPacedQueued;
  }
}
