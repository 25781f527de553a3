package tidemark.forward.floor;

import static tidemark.core.Scheduler.MILLIS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.net.RelayPace;
import tidemark.net.SiteRelay;

/**
 * Has all the reads of a site reflect a token, while a forwarded response is held.
 *
 * <pre>
 * the response's cache --ASK--&gt; relay --RAISE--&gt; each cache that may have a proof of freshness
 *                     &lt;--DONE--       &lt;--RAISED--
 * </pre>
 *
 * <p>A cache raises its floor only once its log has reached the token, so no read ever waits for
 * this. One without a proof needs no floor, since home answers its reads, and its next proof covers
 * the token. The relay says that it is done only if home vouches that there is no other relay.
 * Nothing is sent twice: whatever is lost, late or unknown makes the outcome {@link Reach#UNKNOWN}.
 * See journal/neighbours-without-leases.md.
 */
public final class SiteFloors {
  /** The longest that a response waits. */
  public static final long HOLD_NANOS = 30 * MILLIS;

  /** Which of the site's reads reflect a token. */
  public enum Reach {
    ALL_READS,
    UNKNOWN
  }

  private static final long POLL_NANOS = MILLIS / 4;
  private static final long GREETING_PERIOD_NANOS = 500 * MILLIS;

  private static final int GREETING = 'g';
  private static final int ASK = 'q';
  private static final int RAISE = 'r';
  private static final int RAISED = 'a';
  private static final int DONE = 'd';

  /** The relay's request to all caches, on behalf of the holds that had asked before it began. */
  private static final class Round {
    final Map<Peer, List<Long>> holds = new LinkedHashMap<>();
    final Set<Peer> awaited = new HashSet<>();
    long token;
  }

  private record Rise(Peer relay, long round, long token, long dueNanos) {}

  private final Scheduler scheduler;
  private final Network network;
  private final SiteRelay site;
  private final LongPredicate isInLog;
  private final LongConsumer raiseFloor;
  private final RelayPace pace;
  private final Map<Long, Consumer<Reach>> holds = new HashMap<>();
  private final Map<Long, Round> rounds = new HashMap<>();
  private final LongAdder holdCount;
  private final LongAdder lateHoldCount;
  private Round nextRound = new Round();
  private List<Rise> rises = new ArrayList<>();
  private long lastNumber;

  /**
   * @param raiseFloor has all of this cache's reads reflect a token
   */
  public SiteFloors(
      Scheduler scheduler,
      Network network,
      SiteRelay site,
      LongPredicate isInLog,
      LongConsumer raiseFloor,
      RandomGenerator random,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.network = network;
    this.site = site;
    this.isInLog = isInLog;
    this.raiseFloor = raiseFloor;
    pace = new RelayPace(scheduler, site, this::beginRound);
    // An answer may be meant for this node's last process.
    lastNumber = random.nextLong();
    holdCount =
        metrics.counter(
            "tidemark_forward_holds_total", "Times that a response was held for the site's log");
    lateHoldCount =
        metrics.counter(
            "tidemark_forward_late_holds_total",
            "Holds that ended before every cache of the site was known to show the write");
    network.listen(Network.Service.FLOORS, this::onMessage);
    // A dial takes longer than a response waits.
    scheduler.repeat(GREETING_PERIOD_NANOS, () -> tellRelay(new ByteWriter().int8(GREETING)));
  }

  /** Answers once every read that begins in the site will reflect the token, or after the hold. */
  public void raise(long token, Consumer<Reach> then) {
    holdCount.increment();
    long number = ++lastNumber;
    holds.put(number, then);
    scheduler.schedule(HOLD_NANOS, () -> end(number, Reach.UNKNOWN));
    tellRelay(new ByteWriter().int8(ASK).int64(number).varLong(token));
  }

  private void end(long hold, Reach reach) {
    Consumer<Reach> then = holds.remove(hold);
    if (then != null) {
      lateHoldCount.add(reach == Reach.UNKNOWN ? 1 : 0);
      then.accept(reach);
    }
  }

  private void onMessage(Peer from, byte[] message) {
    if (!from.site().equals(network.self().site())) {
      return;
    }
    ByteReader in = new ByteReader(message);
    switch (in.int8()) {
      case GREETING -> {}
      case ASK -> onAsk(from, in.int64(), in.varLong());
      case RAISE ->
          rise(new Rise(from, in.int64(), in.varLong(), scheduler.nowNanos() + HOLD_NANOS));
      case RAISED -> onRaised(from, in.int64());
      case DONE -> in.list(ByteReader::int64).forEach(hold -> end(hold, Reach.ALL_READS));
      default -> throw ByteReader.malformed();
    }
  }

  private void onAsk(Peer from, long hold, long token) {
    nextRound.holds.computeIfAbsent(from, _ -> new ArrayList<>()).add(hold);
    nextRound.token = Math.max(nextRound.token, token);
    pace.runSoon();
  }

  private void beginRound() {
    Round round = nextRound;
    nextRound = new Round();
    long number = ++lastNumber;
    List<Peer> caches = new ArrayList<>(site.proofHolders());
    caches.add(network.self());
    round.awaited.addAll(caches);
    rounds.put(number, round);
    scheduler.schedule(HOLD_NANOS, () -> rounds.remove(number));
    ByteWriter request = new ByteWriter().int8(RAISE).int64(number).varLong(round.token);
    caches.forEach(cache -> send(cache, request));
  }

  private void onRaised(Peer cache, long number) {
    Round round = rounds.get(number);
    if (round != null
        && round.awaited.remove(cache)
        && round.awaited.isEmpty()
        && site.knowsAllProofsBelow(round.token)) {
      round.holds.forEach(
          (asker, numbers) ->
              send(asker, new ByteWriter().int8(DONE).list(numbers, (hold, to) -> to.int64(hold))));
    }
  }

  private void rise(Rise rise) {
    if (isInLog.test(rise.token)) {
      raiseFloor.accept(rise.token);
      send(rise.relay, new ByteWriter().int8(RAISED).int64(rise.round));
    } else if (scheduler.nowNanos() < rise.dueNanos) {
      if (rises.isEmpty()) {
        scheduler.schedule(POLL_NANOS, this::poll);
      }
      rises.add(rise);
    }
  }

  private void poll() {
    List<Rise> waiting = rises;
    rises = new ArrayList<>();
    waiting.forEach(this::rise);
  }

  private void tellRelay(ByteWriter message) {
    Peer relay = site.relay();
    if (relay != null) {
      send(relay, message);
    }
  }

  private void send(Peer to, ByteWriter message) {
    if (to.equals(network.self())) {
      onMessage(to, message.toBytes());
    } else {
      network.send(to, Network.Service.FLOORS, Network.Lane.LIVE, message.toBytes());
    }
  }
}
