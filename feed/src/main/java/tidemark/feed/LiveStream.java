package tidemark.feed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import tidemark.api.Peer;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.feed.FeedMessage.Piece;
import tidemark.log.Frame;

/** Sends new frames to the relays: at once when idle, and joined together under load. */
final class LiveStream {
  /**
   * Each frame costs every cache a wake-up, and every inner node of a site's tree a dozen sends.
   */
  private static final long MIN_INTERVAL_NANOS = 2 * Scheduler.MILLIS;

  /** A larger frame is not pushed. Relays see the gap, and fetch it at their own pace. */
  private static final int MAX_FRAME_BYTES = 240 << 10;

  private final Scheduler scheduler;
  private final Outbox outbox;
  private final Leases leases;
  private final Function<String, FeedFault> faults;
  private final LongAdder sentBytes;
  private final List<Frame> waiting = new ArrayList<>();
  private UUID history = FeedMessage.NO_HISTORY;
  private long waitingBytes;
  private long nextSendNanos;
  private boolean timerSet;

  LiveStream(
      Scheduler scheduler,
      Outbox outbox,
      Leases leases,
      Function<String, FeedFault> faults,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.outbox = outbox;
    this.leases = leases;
    this.faults = faults;
    sentBytes = LogServer.sentBytes(metrics, "live");
  }

  void add(UUID frameHistory, Frame frame) {
    int bytes = frame.encoded().length;
    if (!waiting.isEmpty()
        && (!frameHistory.equals(history)
            || frame.afterTs() != waiting.getLast().closedTs()
            || waitingBytes + bytes > MAX_FRAME_BYTES)) {
      flush();
    }
    if (bytes > MAX_FRAME_BYTES) {
      return;
    }
    history = frameHistory;
    waiting.add(frame);
    waitingBytes += bytes;
    long waitNanos = nextSendNanos - scheduler.nowNanos();
    if (waitNanos <= 0) {
      flush();
    } else if (!timerSet) {
      timerSet = true;
      scheduler.schedule(
          waitNanos,
          () -> {
            timerSet = false;
            flush();
          });
    }
  }

  private void flush() {
    if (waiting.isEmpty()) {
      return;
    }
    Frame frame = Frame.join(waiting);
    waiting.clear();
    waitingBytes = 0;
    nextSendNanos = scheduler.nowNanos() + MIN_INTERVAL_NANOS;
    Map<Long, byte[]> byWithheld = new HashMap<>();
    for (Peer relay : leases.streaming()) {
      FeedFault fault = faults.apply(relay.site());
      if (!fault.stalled()) {
        byte[] message = byWithheld.computeIfAbsent(fault.withheld(), bits -> encode(frame, bits));
        sentBytes.add(message.length);
        outbox.sendLive(relay, message);
      }
    }
  }

  private byte[] encode(Frame frame, long withheld) {
    return FeedCodec.encodeCompressed(
        new Piece(history, FeedMessage.WHOLE_LOG, FeedMessage.PUSHED, frame.withholding(withheld)));
  }
}
