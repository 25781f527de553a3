package tidemark.feed;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.feed.FeedMessage.Fetch;
import tidemark.feed.FeedMessage.Piece;
import tidemark.log.Frame;
import tidemark.net.Departures;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.origin.Epochs;
import tidemark.origin.History;
import tidemark.protocol.Branch;
import tidemark.protocol.Chain;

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

  /** A frame of this size goes by itself, so that all sites can share one compressed message. */
  private static final int LONE_BYTES = 16 << 10;

  /** Frames that come about an interval apart would otherwise each wait for a part of the next. */
  private static final int SAVED_INTERVALS = 3;

  /** A larger frame is not pushed into a full link. Its relay sees the gap, and fetches it. */
  private static final int MAX_FRAME_BYTES = 2 << 20;

  private record Packed(Frame frame, boolean isToSoleRelay, byte[] message) {}

  private final Scheduler scheduler;
  private final Network network;
  private final String homeSite;
  private final Outbox outbox;
  private final LiveRelays leases;
  private final LogShaper shaper;
  private final Departures<LogServer.Sent> departures;
  private final LargePieces large;
  private final Chain chain;
  private final Function<String, FeedFault> faults;
  private final LongAdder sentBytes;
  private final Map<String, SiteStream> streams = new LinkedHashMap<>();

  /** The last message, which the next site may want too. */
  private @Nullable Packed packed;

  LiveStream(
      Scheduler scheduler,
      Network network,
      Outbox outbox,
      LiveRelays leases,
      LogShaper shaper,
      Departures<LogServer.Sent> departures,
      LargePieces large,
      Chain chain,
      Function<String, FeedFault> faults,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.network = network;
    homeSite = network.self().site();
    this.outbox = outbox;
    this.leases = leases;
    this.shaper = shaper;
    this.departures = departures;
    this.large = large;
    this.chain = chain;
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
    if (frame.encoded().length >= LONE_BYTES) {
      streams.values().forEach(SiteStream::makeWay);
    }
    streams.values().forEach(stream -> stream.add(epochs, frame));
    packed = null;
  }

  /** Frames are equal only if they share their array, and then they are of one epoch. */
  private byte[] messageOf(Epochs epochs, Frame frame, boolean isToSoleRelay) {
    if (packed == null || !packed.frame.equals(frame) || packed.isToSoleRelay != isToSoleRelay) {
      Piece piece =
          new Piece(
              epochs,
              FeedMessage.WHOLE_LOG,
              FeedMessage.PUSHED,
              frame,
              chain.linksOf(frame.afterTs(), frame.closedTs()),
              isToSoleRelay);
      packed = new Packed(frame, isToSoleRelay, FeedCodec.encodeCompressed(piece));
    }
    // The network tells messages apart by their arrays, and one site may have its own taken back.
    return packed.message.clone();
  }

  /** Somebody at the site may be about to wait for the frames so far. */
  void hurry(String site) {
    SiteStream stream = streams.get(site);
    if (stream != null && !stream.waiting.isEmpty()) {
      stream.flushAt(stream.sentNanos + HURRIED_INTERVAL_NANOS);
    }
  }

  private final class SiteStream {
    private final String site;
    private final long intervalNanos;
    private final List<Frame> waiting = new ArrayList<>();
    private Epochs epochs = Epochs.NONE;
    private long waitingBytes;
    private long sentNanos;

    /** When the last frame could have been sent at the earliest, had it been there. */
    private long pacedNanos;

    private long dueNanos = Long.MAX_VALUE;
    private boolean ended;

    SiteStream(String site) {
      this.site = site;
      // Clients at home also get timestamps from the database's own SQL port.
      intervalNanos = site.equals(homeSite) ? HURRIED_INTERVAL_NANOS : USUAL_INTERVAL_NANOS;
      sentNanos = scheduler.nowNanos() - intervalNanos;
      pacedNanos = sentNanos;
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
      if (bytes <= MAX_FRAME_BYTES || !network.isFull(site)) {
        epochs = frameEpochs;
        waiting.add(frame);
        waitingBytes += bytes;
        flushAt(bytes >= LONE_BYTES ? scheduler.nowNanos() : pacedNanos + intervalNanos);
      }
    }

    void makeWay() {
      if (!waiting.isEmpty()) {
        flush();
      }
    }

    void flushAt(long due) {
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
      Frame frame = waiting.size() == 1 ? waiting.getFirst() : Frame.join(waiting);
      waiting.clear();
      waitingBytes = 0;
      sentNanos = scheduler.nowNanos();
      pacedNanos =
          Math.clamp(
              pacedNanos + intervalNanos, sentNanos - SAVED_INTERVALS * intervalNanos, sentNanos);
      dueNanos = Long.MAX_VALUE;
      List<Peer> relays =
          leases.streaming().stream().filter(relay -> relay.site().equals(site)).toList();
      ended = relays.isEmpty();
      FeedFault fault = faults.apply(site);
      if (!ended && !fault.stalled()) {
        boolean isSole = relays.stream().allMatch(each -> leases.isSole(each, epochs.current()));
        byte[] message =
            messageOf(epochs, shaper.shaped(site, frame).withholding(fault.withheld()), isSole);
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
