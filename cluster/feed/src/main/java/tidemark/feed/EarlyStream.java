package tidemark.feed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.feed.FeedMessage.Early;
import tidemark.log.EarlyFrame;
import tidemark.net.Peer;
import tidemark.origin.CommitLog;
import tidemark.origin.History;

/**
 * Sends {@link EarlyFrame}s to the relays of the sites that have lately been told a timestamp which
 * their log lacked. They have to leave together with the replies that they explain, so none waits
 * for a timer unless several have just gone. Any that cannot be sent is dropped, and its readers
 * wait for the seal.
 */
final class EarlyStream implements EarlyFrame.Outlet {
  private static final long WANTED_NANOS = 10 * Scheduler.SECONDS;

  /** Each message wakes every cache of a site. */
  private static final long LEAST_INTERVAL_NANOS = 200_000;

  /** Commits come in bursts, and a site that is well below the pace should wait for no timer. */
  private static final int SAVED_INTERVALS = 4;

  private static final int MAX_UNSENT_BYTES = 64 << 10;

  private final Scheduler scheduler;
  private final CommitLog database;
  private final Outbox outbox;
  private final LiveRelays leases;
  private final Predicate<String> hasRoom;
  private final LongAdder sentBytes;
  private final Map<String, Long> wantedUntilNanos = new HashMap<>();
  private volatile long anyWantedUntilNanos;

  /** When the last message could have been sent at the earliest, had it been there. */
  private long pacedNanos;

  // Guarded by this.
  private List<EarlyFrame> unsent = new ArrayList<>();
  private int unsentBytes;

  /**
   * @param hasRoom whether a site's link can take more than its sealed log
   */
  EarlyStream(
      Scheduler scheduler,
      CommitLog database,
      Outbox outbox,
      LiveRelays leases,
      Predicate<String> hasRoom,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.database = database;
    this.outbox = outbox;
    this.leases = leases;
    this.hasRoom = hasRoom;
    sentBytes = LogServer.sentBytes(metrics, "early");
    anyWantedUntilNanos = scheduler.nowNanos();
    pacedNanos = scheduler.nowNanos() - LEAST_INTERVAL_NANOS;
  }

  void want(String site) {
    long untilNanos = scheduler.nowNanos() + WANTED_NANOS;
    wantedUntilNanos.put(site, untilNanos);
    anyWantedUntilNanos = untilNanos;
  }

  @Override
  public boolean isWanted() {
    return anyWantedUntilNanos - scheduler.nowNanos() > 0;
  }

  @Override
  public synchronized void accept(EarlyFrame frame) {
    if (unsent.isEmpty()) {
      scheduler.execute(this::flushSoon);
    } else if (!frame.continues(unsent.getLast()) || unsentBytes > MAX_UNSENT_BYTES) {
      unsent.clear();
      unsentBytes = 0;
    }
    unsent.add(frame);
    unsentBytes += Long.BYTES + frame.frame().encoded().length;
  }

  private void flushSoon() {
    long waitNanos = pacedNanos + intervalNanos() - scheduler.nowNanos();
    if (waitNanos > 0) {
      scheduler.schedule(waitNanos, this::flush);
    } else {
      flush();
    }
  }

  /** One thread sends to all sites, and carries the replies too. So the sites share one pace. */
  private long intervalNanos() {
    return LEAST_INTERVAL_NANOS * Math.max(1, wantedUntilNanos.size());
  }

  private void flush() {
    EarlyFrame frame = EarlyFrame.join(takeUnsent());
    History history = database.history();
    if (history == null) {
      return;
    }
    long sentNanos = scheduler.nowNanos();
    pacedNanos =
        Math.max(pacedNanos + intervalNanos(), sentNanos - SAVED_INTERVALS * intervalNanos());
    wantedUntilNanos.values().removeIf(untilNanos -> untilNanos - sentNanos <= 0);
    byte[] message = FeedCodec.encode(new Early(history.epochs().current(), frame));
    for (Peer relay : leases.streaming()) {
      if (wantedUntilNanos.containsKey(relay.site()) && hasRoom.test(relay.site())) {
        sentBytes.add(message.length);
        outbox.sendEarly(relay, message);
      }
    }
  }

  private synchronized List<EarlyFrame> takeUnsent() {
    List<EarlyFrame> taken = unsent;
    unsent = new ArrayList<>();
    unsentBytes = 0;
    return taken;
  }
}
