package tidemark.feed;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.feed.FeedMessage.Reason;
import tidemark.feed.Reassembly.Gap;

/**
 * Fetches what a {@link Reassembly} lacks, all gaps at once.
 *
 * <p>Any timestamp is a place at which the log can be cut, so a long gap is asked for in slices,
 * many in flight, without knowing where its frames end. Slices shrink when replies come back cut
 * short and grow when they do not. A link that is merely slow is never sent a second copy of what
 * is still on its way: a reply restarts the clock of every later request, and silence repeats only
 * the first one.
 */
final class GapFiller {
  /** How long a missing frame may be merely out of order. */
  private static final long PATIENCE_NANOS = 20 * Scheduler.MILLIS;

  private static final long REFUSAL_PAUSE_NANOS = 100 * Scheduler.MILLIS;
  private static final long MIN_TIMEOUT_NANOS = 300 * Scheduler.MILLIS;
  private static final int MAX_BACKOFF = 4;
  private static final int SLICES_IN_FLIGHT = 16;
  private static final int MAX_REQUESTS = 128;
  private static final long MIN_SLICE_SPAN = 20_000;
  private static final long MAX_SLICE_SPAN = 3_600_000_000L;

  /** Fetching for this long without reaching where the log stood at the start is hopeless. */
  private static final long HOPELESS_NANOS = 20 * Scheduler.SECONDS;

  private static final long BREAK_NANOS = 5 * Scheduler.SECONDS;

  /** Where the missing frames are. */
  interface Upstream {
    /** Sends a fetch, and returns its id, which is higher than any before. */
    long fetch(Gap gap, boolean mustAskHome);

    long roundTripNanos();

    void giveUp(String cause);
  }

  private static final class Request {
    final long id;
    final Gap gap;
    final long sentNanos;
    long waitingSinceNanos;

    Request(long id, Gap gap, long sentNanos) {
      this.id = id;
      this.gap = gap;
      this.sentNanos = sentNanos;
      waitingSinceNanos = sentNanos;
    }
  }

  private final Scheduler scheduler;
  private final Reassembly frames;
  private final Upstream upstream;
  private final long firstSliceSpan;
  private final TreeMap<Long, Request> requests = new TreeMap<>();
  private long horizonTs;
  private long overdueTs;
  private long sliceSpan;
  private long askHomeThroughTs;
  private boolean timerSet;
  private boolean stopped;
  private boolean refused;
  private long quietUntilNanos;
  private int backoff = 1;
  private long lastReplyNanos;
  private long goalTs;
  private long goalSetNanos;

  GapFiller(Scheduler scheduler, Reassembly frames, Upstream upstream, long firstSliceSpan) {
    this.scheduler = scheduler;
    this.frames = frames;
    this.upstream = upstream;
    this.firstSliceSpan = firstSliceSpan;
    sliceSpan = firstSliceSpan;
  }

  /** Upstream has the log up to this timestamp. */
  void expect(long ts) {
    horizonTs = Math.max(horizonTs, ts);
    if (timerSet || stopped || horizonTs <= frames.positionTs()) {
      return;
    }
    timerSet = true;
    long expectedTs = horizonTs;
    scheduler.schedule(
        PATIENCE_NANOS,
        () -> {
          timerSet = false;
          overdueTs = expectedTs;
          askForGaps();
          expect(expectedTs);
        });
  }

  /** Home has the log up to this timestamp, or soon will, and is to be asked at once. */
  void hurry(long ts) {
    if (ts > frames.positionTs()) {
      askHomeThroughTs = Math.max(askHomeThroughTs, ts);
      overdueTs = Math.max(overdueTs, ts);
      askForGaps();
    }
  }

  /** Call after the reply's frame has been added. */
  void onPiece(long requestId, long closedTs) {
    long nowNanos = scheduler.nowNanos();
    checkForHope(nowNanos);
    Request request = onReply(requestId, nowNanos);
    refused = false;
    quietUntilNanos = 0;
    if (request != null && request.gap.length() >= sliceSpan / 2) {
      long length = request.gap.length();
      long fitting = closedTs >= request.gap.throughTs() ? 2 * length : length / 2;
      sliceSpan = Math.clamp(fitting, MIN_SLICE_SPAN, MAX_SLICE_SPAN);
    }
    askForGaps();
  }

  void onNoPiece(long requestId, Reason reason) {
    long nowNanos = scheduler.nowNanos();
    Request request = onReply(requestId, nowNanos);
    if (request == null || request.gap.afterTs() < frames.positionTs()) {
      return;
    }
    switch (reason) {
      case TRY_LATER -> {
        refused = true;
        quietUntilNanos = nowNanos + REFUSAL_PAUSE_NANOS;
        goalTs = 0;
      }
      case ASK_HOME -> askHomeThroughTs = Math.max(askHomeThroughTs, request.gap.throughTs());
      case LOST -> upstream.giveUp("the log after " + request.gap.afterTs() + " is no longer kept");
    }
  }

  /** Upstream is another node now, or is back after a silence: no reply is to be waited for. */
  void forgetRequests() {
    requests.clear();
    quietUntilNanos = 0;
    backoff = 1;
  }

  void stop() {
    stopped = true;
  }

  private @Nullable Request onReply(long requestId, long nowNanos) {
    lastReplyNanos = nowNanos;
    backoff = 1;
    Request answered =
        requests.values().stream().filter(each -> each.id == requestId).findAny().orElse(null);
    for (Request request : requests.values()) {
      // Requests that went out together are answered in any order.
      if (request.id > requestId
          || (answered != null && answered.sentNanos - request.sentNanos < timeoutNanos())) {
        request.waitingSinceNanos = nowNanos;
      }
    }
    return answered == null ? null : requests.remove(answered.gap.afterTs());
  }

  private void checkForHope(long nowNanos) {
    if (frames.positionTs() >= goalTs || nowNanos - lastReplyNanos > BREAK_NANOS) {
      goalTs = horizonTs;
      goalSetNanos = nowNanos;
    } else if (nowNanos - goalSetNanos > HOPELESS_NANOS) {
      upstream.giveUp("it is too far behind to catch up");
    }
  }

  private void askForGaps() {
    long nowNanos = scheduler.nowNanos();
    requests.values().removeIf(request -> request.gap.throughTs() <= frames.positionTs());
    if (stopped || nowNanos < quietUntilNanos) {
      return;
    }
    if (requests.isEmpty() && overdueTs <= frames.positionTs()) {
      sliceSpan = firstSliceSpan;
      return;
    }
    int maxRequests = refused ? 1 : MAX_REQUESTS;
    forgetUnanswered(nowNanos);
    long room = SLICES_IN_FLIGHT * sliceSpan;
    for (Request request : requests.values()) {
      room -= Math.min(request.gap.length(), sliceSpan);
    }
    for (Gap gap : frames.gaps(overdueTs)) {
      for (Gap slice = firstUnasked(gap.afterTs(), gap.throughTs());
          slice != null && room > 0 && requests.size() < maxRequests;
          slice = firstUnasked(slice.throughTs(), gap.throughTs())) {
        long id = upstream.fetch(slice, slice.afterTs() < askHomeThroughTs);
        requests.put(slice.afterTs(), new Request(id, slice, nowNanos));
        room -= slice.length();
      }
    }
  }

  private long timeoutNanos() {
    return MIN_TIMEOUT_NANOS + 2 * upstream.roundTripNanos();
  }

  private void forgetUnanswered(long nowNanos) {
    long timeoutNanos = timeoutNanos();
    if (nowNanos - lastReplyNanos < timeoutNanos) {
      requests.values().removeIf(request -> nowNanos - request.waitingSinceNanos > timeoutNanos);
    } else if (!requests.isEmpty()
        && nowNanos - requests.firstEntry().getValue().waitingSinceNanos > backoff * timeoutNanos) {
      requests.pollFirstEntry();
      backoff = Math.min(2 * backoff, MAX_BACKOFF);
    }
  }

  private @Nullable Gap firstUnasked(long afterTs, long throughTs) {
    long startTs = afterTs;
    for (Map.Entry<Long, Request> asked = requests.floorEntry(startTs);
        asked != null && asked.getValue().gap.throughTs() > startTs;
        asked = requests.floorEntry(startTs)) {
      startTs = asked.getValue().gap.throughTs();
    }
    long nextAskedTs = Objects.requireNonNullElse(requests.higherKey(startTs), Long.MAX_VALUE);
    long endTs = Math.min(Math.min(throughTs, nextAskedTs), startTs + sliceSpan);
    return startTs < endTs ? new Gap(startTs, endTs) : null;
  }
}
