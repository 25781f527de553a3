package tidemark.forward.floor;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;

/**
 * Raises the {@link Floor} of every cache in a site, while a response is held.
 *
 * <p>Each cache raises its own once its log has reached the token, so that no read waits, and then
 * answers. If that takes too long, it is told to raise it anyway, and its reads wait in the place
 * of the response. One that does not even answer that is not waited for, since its lease from this
 * cache has run out by then.
 */
public final class SiteFloors {
  /** The longest that a response waits for the log. */
  public static final long HOLD_NANOS = 30 * MILLIS;

  /** The longest that it then waits for the site's other caches to answer. */
  public static final long ANSWER_NANOS = 20 * MILLIS;

  private static final long POLL_NANOS = MILLIS / 4;
  private static final long GREETING_PERIOD_NANOS = 250 * MILLIS;

  /** A site drops a silent cache well before that one's last proof of freshness has run out. */
  private static final long REMEMBERED_NANOS = 3 * SECONDS;

  private static final int GREETING = 'g';
  private static final int RAISE = 'r';
  private static final int RAISED = 'a';

  private record Round(long token, Set<String> awaited, Runnable then) {}

  private record Rise(long token, long dueNanos, Runnable then) {}

  private final Scheduler scheduler;
  private final Network network;
  private final Supplier<List<Peer>> neighbours;
  private final LongPredicate isInLog;
  private final Floor floor;
  private final LongConsumer impose;
  private final Map<Long, Round> rounds = new HashMap<>();
  private final Map<Peer, Long> memberNanos = new LinkedHashMap<>();
  private final LongAdder holds;
  private final LongAdder lateHolds;
  private final LongAdder unheardHolds;
  private List<Rise> rises = new ArrayList<>();
  private long lastNumber;

  /**
   * @param impose makes a token part of every lease that this cache grants from then on
   */
  public SiteFloors(
      Scheduler scheduler,
      Network network,
      Supplier<List<Peer>> neighbours,
      LongPredicate isInLog,
      Floor floor,
      LongConsumer impose,
      RandomGenerator random,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.network = network;
    this.neighbours = neighbours;
    this.isInLog = isInLog;
    this.floor = floor;
    this.impose = impose;
    // An answer may be meant for this node's last process.
    lastNumber = random.nextLong();
    holds =
        metrics.counter(
            "tidemark_forward_holds_total", "Times that a response was held for the site's log");
    lateHolds =
        metrics.counter(
            "tidemark_forward_late_holds_total",
            "Holds after which reads had to wait for the log instead");
    unheardHolds =
        metrics.counter(
            "tidemark_forward_unheard_holds_total",
            "Holds that ended with no answer from a cache of the site");
    network.listen(Network.Service.FLOORS, this::onMessage);
  }

  /** Keeps connections to the neighbours open, and has them expect its words. */
  public void announce() {
    floor.keepListening();
    scheduler.repeat(
        GREETING_PERIOD_NANOS,
        () -> recentNeighbours().forEach(peer -> send(peer, new ByteWriter().int8(GREETING))));
  }

  /** Runs the task once every read that begins in the site will reflect the token. */
  public void raise(long token, Runnable then) {
    holds.increment();
    long number = ++lastNumber;
    List<Peer> caches = recentNeighbours();
    caches.add(network.self());
    Round round = new Round(token, new HashSet<>(caches.stream().map(Peer::name).toList()), then);
    rounds.put(number, round);
    caches.forEach(cache -> ask(cache, number, token, HOLD_NANOS));
    scheduler.schedule(HOLD_NANOS, () -> insist(number, caches));
  }

  private List<Peer> recentNeighbours() {
    long nowNanos = scheduler.nowNanos();
    neighbours.get().forEach(peer -> memberNanos.put(peer, nowNanos));
    memberNanos.values().removeIf(nanos -> nowNanos - nanos > REMEMBERED_NANOS);
    return new ArrayList<>(memberNanos.keySet());
  }

  private void insist(long number, List<Peer> caches) {
    Round round = rounds.get(number);
    if (round == null) {
      return;
    }
    lateHolds.increment();
    impose.accept(round.token);
    for (Peer cache : caches) {
      if (round.awaited.contains(cache.name())) {
        ask(cache, number, round.token, 0);
      }
    }
    // The time counts from when the network's own tasks have written those.
    scheduler.execute(() -> scheduler.schedule(ANSWER_NANOS, () -> giveUp(number)));
  }

  private void giveUp(long number) {
    Round round = rounds.remove(number);
    if (round != null) {
      unheardHolds.increment();
      round.then.run();
    }
  }

  private void ask(Peer cache, long number, long token, long patienceNanos) {
    if (cache.equals(network.self())) {
      rise(new Rise(token, scheduler.nowNanos() + patienceNanos, () -> onRaised(cache, number)));
    } else {
      send(cache, new ByteWriter().int8(RAISE).int64(number).varLong(token).varLong(patienceNanos));
    }
  }

  private void onMessage(Peer from, byte[] message) {
    if (!from.site().equals(network.self().site())) {
      return;
    }
    floor.keepListening();
    ByteReader in = new ByteReader(message);
    switch (in.int8()) {
      case GREETING -> {}
      case RAISE -> {
        ByteWriter answer = new ByteWriter().int8(RAISED).int64(in.int64());
        rise(new Rise(in.varLong(), scheduler.nowNanos() + in.varLong(), () -> send(from, answer)));
      }
      case RAISED -> onRaised(from, in.int64());
      default -> throw ByteReader.malformed();
    }
  }

  private void onRaised(Peer cache, long number) {
    Round round = rounds.get(number);
    if (round != null && round.awaited.remove(cache.name()) && round.awaited.isEmpty()) {
      rounds.remove(number);
      round.then.run();
    }
  }

  private void rise(Rise rise) {
    if (isInLog.test(rise.token) || scheduler.nowNanos() >= rise.dueNanos) {
      floor.raise(rise.token);
      rise.then.run();
      return;
    }
    if (rises.isEmpty()) {
      scheduler.schedule(POLL_NANOS, this::poll);
    }
    rises.add(rise);
  }

  private void poll() {
    List<Rise> waiting = rises;
    rises = new ArrayList<>();
    waiting.forEach(this::rise);
  }

  private void send(Peer to, ByteWriter message) {
    network.send(to, Network.Service.FLOORS, Network.Lane.LIVE, message.toBytes());
  }
}
