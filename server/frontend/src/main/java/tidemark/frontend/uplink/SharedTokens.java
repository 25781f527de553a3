package tidemark.frontend.uplink;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.NeighbourLease;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.origin.Backend;
import tidemark.origin.LogSight;

/**
 * Each role's {@link SharedToken}. The nodes of a site tell each other of their writes, so that an
 * application behind a load balancer reads its own too. A write's reply waits for them to answer,
 * but only briefly, and not for one that was late the last time, unless that holds a {@link
 * NeighbourLease}. A node that they may not know of waits longer, with {@link Insistence}. The
 * messages come and go on one thread, and any may ask for a token.
 */
public final class SharedTokens {
  /** The longest that a write waits for the nodes of its own site. */
  public static final long PATIENCE_NANOS = NeighbourLease.PATIENCE_NANOS;

  private static final long GREETING_PERIOD_NANOS = 500 * Scheduler.MILLIS;

  /** No user has an empty name. */
  private static final Role EVERY_ROLE = new Role("", "");

  private record Notice(Set<Peer> awaited, Runnable onHeard) {}

  private final Scheduler scheduler;
  private final Network network;
  private final Supplier<List<Peer>> neighbours;
  private final NeighbourLease lease;
  private final Standing standing;
  private final Insistence insistence;
  private final Map<Role, SharedToken> tokens = new ConcurrentHashMap<>();
  private volatile @Nullable SharedToken echo;
  private LongUnaryOperator siteFloor = _ -> 0;

  /** By number, those that were sent within the patience. */
  private final Map<Long, Notice> notices = new HashMap<>();

  /** Those whose last answer was late. */
  private final Set<Peer> tardy = new HashSet<>();

  private volatile boolean isCache;
  private volatile long loginsAlteredNanos = Long.MIN_VALUE;

  /** Any thread may call the supplier. */
  public SharedTokens(
      Scheduler scheduler,
      Network network,
      Supplier<List<Peer>> neighbours,
      RandomGenerator random) {
    lease = new NeighbourLease(scheduler, network, neighbours, random.nextLong());
    standing = new Standing(scheduler, neighbours, lease::hasJustStopped);
    insistence = new Insistence(scheduler, standing);
    this.scheduler = scheduler;
    this.network = network;
    this.neighbours = neighbours;
    network.listen(Network.Service.WRITES, this::onMessage);
  }

  /** Keeps connections to the neighbours open, since a dial takes longer than a write waits. */
  public void keepGreeting() {
    scheduler.repeat(GREETING_PERIOD_NANOS, lease::renew);
  }

  /**
   * Has a cache's proofs of freshness stand in for neighbours that are silent.
   *
   * @param isEnrolledSince whether home has promised, since a time, to name it to its site
   */
  public void proveBy(Backend cache, LongPredicate isEnrolledSince) {
    proveBy(
        sinceNanos -> {
          LogSight sight = cache.sight(0, Math.max(0, scheduler.nowNanos() - sinceNanos));
          return sight != null && sight.isFloorProved() ? sight.floorTs() : 0;
        },
        isEnrolledSince);
  }

  /**
   * @param tokenSince gives a token for all that was confirmed before a time, or 0 if it has none
   */
  void proveBy(LongUnaryOperator tokenSince, LongPredicate isEnrolledSince) {
    isCache = true;
    lease.proveBy(tokenSince);
    scheduler.execute(
        () -> standing.keepReviewing(nanos -> tokenSince.applyAsLong(nanos) != 0, isEnrolledSince));
  }

  /** Spares the neighbours' reads a wait for this node, which is about to stop. */
  public CompletableFuture<Void> leave() {
    CompletableFuture<Void> sent = new CompletableFuture<>();
    scheduler.execute(
        () -> {
          standing.end();
          lease.sayFarewell();
          scheduler.schedule(PATIENCE_NANOS, () -> sent.complete(null));
        });
    return sent;
  }

  /**
   * Once {@link #PATIENCE_NANOS} has passed, the new reads of all who know of this node will
   * reflect the token, even if no message reaches them.
   */
  public void impose(long token) {
    var _ = lease.number(token);
  }

  /** Runs a task once the caches that may not know of this one reflect a token too. */
  public void tellStrangers(long token, Runnable onHeard) {
    if (standing.isKnown()) {
      onHeard.run();
      return;
    }
    scheduler.execute(
        () -> {
          long number = lease.number(token);
          insistence.hold(number, sender(number, EVERY_ROLE, Committed.ofRows(token)), onHeard);
        });
  }

  SharedToken of(Role role) {
    return tokens.computeIfAbsent(
        role,
        _ ->
            new SharedToken(
                (write, onHeard) -> tell(role, write, onHeard),
                lease,
                standing,
                nanos -> siteFloor.applyAsLong(nanos)));
  }

  /**
   * Has every role's reads also reflect the token that this gives for their time. Call it before
   * the first.
   */
  public void standOn(LongUnaryOperator floor) {
    siteFloor = floor;
  }

  /** Has a rehearsal's token note the writes of all roles at other nodes, or null for no more. */
  public void echoTo(@Nullable SharedToken token) {
    echo = token;
  }

  /** Forgets the other roles, once their writes no longer matter. */
  void keep(Set<Role> roles) {
    long nowNanos = scheduler.nowNanos();
    tokens
        .entrySet()
        .removeIf(
            token -> !roles.contains(token.getKey()) && token.getValue().forReads(nowNanos) == 0);
  }

  /**
   * When the site last confirmed a write that {@linkplain Committed#altersLogins alters logins}.
   */
  long loginsAlteredNanos() {
    return loginsAlteredNanos;
  }

  private void noteLogins(Committed write) {
    if (write.altersLogins()) {
      loginsAlteredNanos = scheduler.nowNanos();
    }
  }

  private boolean tell(Role role, Committed write, Runnable onHeard) {
    noteLogins(write);
    List<Peer> peers = neighbours.get();
    // The session counts its patience from now, and notices have to leave in order.
    synchronized (lease) {
      long number = lease.number(write.token());
      boolean mustWait = !peers.isEmpty() || lease.isHeld() || (isCache && !standing.isKnown());
      if (mustWait) {
        scheduler.execute(() -> send(number, role, write, peers, onHeard));
      }
      return mustWait;
    }
  }

  private Consumer<Peer> sender(long number, Role role, Committed write) {
    ByteWriter out = new ByteWriter().int64(number).string(role.user()).string(role.database());
    write.writeTo(out);
    byte[] message = out.toBytes();
    return to -> send(to, message);
  }

  private void send(long number, Role role, Committed write, List<Peer> peers, Runnable release) {
    Consumer<Peer> sender = sender(number, role, write);
    Runnable onHeard = () -> insistence.hold(number, sender, release);
    peers.forEach(sender);
    if (!tardy.isEmpty()) {
      tardy.retainAll(peers);
    }
    Notice notice = new Notice(new HashSet<>(peers), onHeard);
    notice.awaited.removeAll(tardy);
    notice.awaited.addAll(lease.holders());
    notices.put(number, notice);
    if (notice.awaited.isEmpty()) {
      // The network writes in tasks of its own, which are queued by now.
      scheduler.execute(onHeard);
    }
    scheduler.schedule(
        PATIENCE_NANOS,
        () -> {
          notices.remove(number);
          if (!notice.awaited.isEmpty()) {
            tardy.addAll(notice.awaited);
            onHeard.run();
          }
        });
  }

  private void send(Peer to, byte[] message) {
    network.send(to, Network.Service.WRITES, Network.Lane.LIVE, message);
  }

  /** An answer has only the number of its notice. */
  private void onMessage(Peer from, byte[] message) {
    if (!from.site().equals(network.self().site())) {
      return;
    }
    ByteReader in = new ByteReader(message);
    long number = in.int64();
    if (in.remaining() == 0) {
      onAnswer(from, number);
      return;
    }
    // The role's first session here may be just about to log in.
    Role role = new Role(in.string(), in.string());
    SharedToken token = of(role);
    Committed write = Committed.readFrom(in);
    if (role.equals(EVERY_ROLE)) {
      lease.raiseFloor(write.token());
    }
    noteLogins(write);
    Stream.of(token, echo)
        .filter(Objects::nonNull)
        .forEach(each -> each.note(write, scheduler.nowNanos()));
    lease.onNoted(from, number);
    send(from, new ByteWriter().int64(number).toBytes());
  }

  private void onAnswer(Peer from, long number) {
    insistence.onAnswer(from, number);
    Notice notice = notices.get(number);
    if (notice != null) {
      tardy.remove(from);
      if (notice.awaited.remove(from) && notice.awaited.isEmpty()) {
        notice.onHeard.run();
      }
    }
  }
}
