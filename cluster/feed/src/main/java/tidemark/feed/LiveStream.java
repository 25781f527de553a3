package tidemark.feed;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.feed.FeedMessage.Fetch;
import tidemark.feed.FeedMessage.Piece;
import tidemark.log.Frame;
import tidemark.net.Departures;
import tidemark.net.Peer;
import tidemark.origin.Epochs;
import tidemark.origin.History;
import tidemark.protocol.Branch;

/**
 * Sends new frames to each site's relay: at once when idle, and joined together under load.
 *
 * <p>Each frame costs every cache a wake-up, and every inner node of a site's tree a dozen sends.
 * Nobody at a far site waits for one unless home has told the site of a later timestamp, so only
 * then is it sent in a hurry.
 */
final class LiveStream {
  private static final long HURRIED_INTERVAL_NANOS = 2 * Scheduler.MILLIS;
  private static final long USUAL_INTERVAL_NANOS = 10 * Scheduler.MILLIS;

  /** Frames are joined up to this size, which can cross with spare packets. */
  private static final int MAX_JOINED_BYTES = 212 << 10;

  /** A larger frame is not pushed. Relays see the gap, and fetch it at their own pace. */
  private static final int MAX_FRAME_BYTES = 2 << 20;

  private final Scheduler scheduler;
  private final String homeSite;
  private final Outbox outbox;
  private final Leases leases;
  private final LogShaper shaper;
  private final Departures<LogServer.Sent> departures;
  private final LargePieces large;
  private final Function<String, FeedFault> faults;
  private final LongAdder sentBytes;
  private final Map<String, SiteStream> streams = new LinkedHashMap<>();

  LiveStream(
      Scheduler scheduler,
      String homeSite,
      Outbox outbox,
      Leases leases,
      LogShaper shaper,
      Departures<LogServer.Sent> departures,
      LargePieces large,
      Function<String, FeedFault> faults,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.homeSite = homeSite;
    this.outbox = outbox;
    this.leases = leases;
    this.shaper = shaper;
    this.departures = departures;
    this.large = large;
    this.faults = faults;
    sentBytes = LogServer.sentBytes(metrics, "live");
  }

  /** The site has a relay. Its stream ends by itself when it has none. */
  void open(String site) {
    streams.computeIfAbsent(site, SiteStream::new).ended = false;
  }

  void add(History history, Frame frame) {
    Epochs epochs = history.epochs().last(Branch.TOLD_EPOCHS);
    streams.values().removeIf(stream -> stream.ended);
    streams.values().forEach(stream -> stream.add(epochs, frame));
  }

  /** Somebody at the site may be about to wait for the frames so far. */
  void hurry(String site) {
    SiteStream stream = streams.get(site);
    if (stream != null && !stream.waiting.isEmpty()) {
      stream.flushAfter(HURRIED_INTERVAL_NANOS);
    }
  }

  private final class SiteStream {
    private final String site;
    private final long intervalNanos;
    private final List<Frame> waiting = new ArrayList<>();
    private Epochs epochs = Epochs.NONE;
    private long waitingBytes;
    private long sentNanos;
    private long dueNanos = Long.MAX_VALUE;
    private boolean ended;

    SiteStream(String site) {
      this.site = site;
      // Clients at home also get timestamps from the database's own SQL port.
      intervalNanos = site.equals(homeSite) ? HURRIED_INTERVAL_NANOS : USUAL_INTERVAL_NANOS;
      sentNanos = scheduler.nowNanos() - intervalNanos;
    }

    void add(Epochs frameEpochs, Frame whole) {
      Frame frame = whole.encoded().length > MAX_JOINED_BYTES ? shaper.shaped(site, whole) : whole;
      int bytes = frame.encoded().length;
      if (!waiting.isEmpty()
          && (!frameEpochs.current().equals(epochs.current())
              || frame.afterTs() != waiting.getLast().closedTs()
              || waitingBytes + bytes > MAX_JOINED_BYTES)) {
        flush();
      }
      if (bytes <= MAX_FRAME_BYTES) {
        epochs = frameEpochs;
        waiting.add(frame);
        waitingBytes += bytes;
        flushAfter(intervalNanos);
      }
    }

    void flushAfter(long nanosSinceLast) {
      long due = sentNanos + nanosSinceLast;
      if (due <= scheduler.nowNanos()) {
        flush();
      } else if (due < dueNanos) {
        dueNanos = due;
        scheduler.schedule(
            due - scheduler.nowNanos(),
            () -> {
              if (dueNanos == due) {
                flush();
              }
            });
      }
    }

    private void flush() {
      Frame frame = Frame.join(waiting);
      waiting.clear();
      waitingBytes = 0;
      sentNanos = scheduler.nowNanos();
      dueNanos = Long.MAX_VALUE;
      List<Peer> relays =
          leases.streaming().stream().filter(relay -> relay.site().equals(site)).toList();
      ended = relays.isEmpty();
      FeedFault fault = faults.apply(site);
      if (!ended && !fault.stalled()) {
        byte[] message =
            FeedCodec.encodeCompressed(
                new Piece(
                    epochs,
                    FeedMessage.WHOLE_LOG,
                    FeedMessage.PUSHED,
                    shaper.shaped(site, frame).withholding(fault.withheld())));
        Fetch stretch =
            new Fetch(
                epochs.current(),
                FeedMessage.WHOLE_LOG,
                FeedMessage.PUSHED,
                frame.afterTs(),
                frame.closedTs());
        for (Peer relay : relays) {
          sentBytes.add(message.length);
          if (message.length <= MAX_JOINED_BYTES) {
            outbox.sendLive(relay, message);
          } else {
            // Smaller ones overtake it, and the relay then asks for it too.
            outbox.sendReliably(relay, message);
            large.add(relay, frame, message);
          }
          if (!site.equals(homeSite)) {
            departures.add(new LogServer.Sent(relay, stretch), message);
          }
        }
      }
    }
  }
}
