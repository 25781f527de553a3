package tidemark.net;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;

/**
 * Knows up to when this node has heard of every write that its neighbours have confirmed.
 *
 * <p>While it has reads, it keeps asking each neighbour for its last notice. One that answers will
 * confirm no write unheard within {@link #PATIENCE_NANOS} of the question. If a notice has been
 * missed, its token becomes a floor for all roles. For a neighbour that is silent, a proof from
 * home gives that floor. See journal/leases-between-neighbours.md. Any thread may call it, unless a
 * method says otherwise.
 */
public final class NeighbourLease {
  /** The longest that a write waits for the nodes of its own site. */
  public static final long PATIENCE_NANOS = 10 * MILLIS;

  /** For how long a proof lasts, and with it a cache's trust that its site knows of it. */
  public static final long PROOF_NANOS = 2 * SECONDS;

  /** A little is held back, in case this clock runs slow. */
  private static final long LEASE_NANOS = PATIENCE_NANOS * 15 / 16;

  private static final long ASK_AGAIN_NANOS = 50 * MILLIS;
  private static final long POLL_NANOS = 5 * MILLIS;

  /** No statement waits for as long. */
  private static final long LONGEST_WAIT_NANOS = 5 * SECONDS;

  private static final int QUESTION = 'q';
  private static final int GRANT = 'g';
  private static final int FAREWELL = 'f';
  private static final long NEVER = Long.MIN_VALUE;

  private static final class Neighbour {
    /** Each of its notices up to this one has been noted, or is covered by the floor. */
    long heardNumber;

    long leasedUntilNanos = NEVER;
    long nextQuestionNanos = NEVER;

    /** If it is missing from the site's members, when it stops counting on being one. */
    long leftNanos = NEVER;

    /** It has said that it stops, and no new process of its name is counted on before this. */
    long stoppedUntilNanos = NEVER;
  }

  private final Scheduler scheduler;
  private final Network network;
  private final Supplier<List<Peer>> members;
  private final long incarnation;
  private final Map<String, Neighbour> neighbours = new LinkedHashMap<>();
  private final Map<Peer, Long> grantedUntilNanos = new HashMap<>();
  private final Map<Runnable, Long> waiters = new LinkedHashMap<>();
  private final AtomicBoolean willRenew = new AtomicBoolean();
  private volatile LongUnaryOperator proofs = _ -> 0;
  private volatile long heardUntilNanos = NEVER;
  private volatile long heldUntilNanos = NEVER;
  private volatile long renewalNanos = NEVER;
  private volatile boolean knowsNobody = true;
  private volatile FadingToken floor = FadingToken.NONE;
  private long provedNanos = NEVER;
  private boolean willPoll;

  // These two are guarded by this object's lock.
  private long lastNumber;
  private FadingToken told = FadingToken.NONE;

  /**
   * @param incarnation a random number, so that nothing is mistaken for an earlier process's
   */
  public NeighbourLease(
      Scheduler scheduler, Network network, Supplier<List<Peer>> members, long incarnation) {
    this.scheduler = scheduler;
    this.network = network;
    this.members = members;
    this.incarnation = incarnation;
    lastNumber = incarnation;
    network.listen(Network.Service.LEASES, this::onMessage);
  }

  public void proveBy(LongUnaryOperator tokenSince) {
    proofs = tokenSince;
  }

  /** Numbers a notice. Every lease that is granted from now on covers its token. */
  public synchronized long number(long token) {
    told = told.raised(token, scheduler.nowNanos());
    return ++lastNumber;
  }

  /** Takes the number of a neighbour's notice that has been noted, on the scheduler's thread. */
  public void onNoted(Peer from, long number) {
    Neighbour neighbour = neighbours.get(from.name());
    if (neighbour != null && number == neighbour.heardNumber + 1) {
      neighbour.heardNumber = number;
    }
  }

  /** Whether any node relies on being waited for, though it may not be among the members. */
  public boolean isHeld() {
    return scheduler.nowNanos() < heldUntilNanos;
  }

  /** Those nodes. Only the scheduler's thread may ask. */
  public Set<Peer> holders() {
    forgetOldGrants();
    return Collections.unmodifiableSet(grantedUntilNanos.keySet());
  }

  private void forgetOldGrants() {
    long nowNanos = scheduler.nowNanos();
    grantedUntilNanos.values().removeIf(untilNanos -> untilNanos < nowNanos);
  }

  /** What all reads have to reflect in the place of notices that were missed; 0 if nothing. */
  public long floorAt(long nanos) {
    return floor.usefulTs(nanos);
  }

  /** Only the scheduler's thread may call it. */
  public void raiseFloor(long token) {
    floor = floor.raised(token, scheduler.nowNanos());
  }

  /** Whether the notices and the floor cover all that was confirmed before a read came. */
  public boolean covers(long arrivalNanos) {
    if (knowsNobody && members.get().isEmpty()) {
      return true;
    }
    if (arrivalNanos >= renewalNanos && willRenew.compareAndSet(false, true)) {
      scheduler.execute(
          () -> {
            renew();
            willRenew.set(false);
          });
    }
    return arrivalNanos <= heardUntilNanos;
  }

  /** Has the scheduler's thread run a task once it {@link #covers} a time. */
  public void await(long arrivalNanos, Runnable wake) {
    scheduler.execute(
        () -> {
          if (arrivalNanos <= heardUntilNanos) {
            wake.run();
          } else {
            waiters.put(wake, arrivalNanos);
            pollLater();
          }
        });
  }

  /** Asks the neighbours, on the scheduler's thread. */
  public void renew() {
    long nowNanos = scheduler.nowNanos();
    renewalNanos = nowNanos + LEASE_NANOS / 2;
    List<Peer> present = members.get();
    follow(present, nowNanos);
    byte[] question = new ByteWriter().int8(QUESTION).int64(incarnation).int64(nowNanos).toBytes();
    for (Peer peer : present) {
      Neighbour neighbour = neighbours.get(peer.name());
      if (neighbour != null && nowNanos >= neighbour.nextQuestionNanos) {
        neighbour.nextQuestionNanos = nowNanos + ASK_AGAIN_NANOS;
        send(peer, question);
      }
    }
    forgetOldGrants();
    advance();
  }

  /** Tells the neighbours that this node no longer counts on them to ask, on its own thread. */
  public void sayFarewell() {
    members.get().forEach(peer -> send(peer, new ByteWriter().int8(FAREWELL).toBytes()));
  }

  /** Whether a neighbour has lately said farewell. Only the scheduler's thread may ask. */
  public boolean hasJustStopped(Peer peer) {
    Neighbour neighbour = neighbours.get(peer.name());
    return neighbour != null && scheduler.nowNanos() < neighbour.stoppedUntilNanos;
  }

  private void follow(List<Peer> present, long nowNanos) {
    for (Neighbour neighbour : neighbours.values()) {
      long leftNanos = nowNanos + (nowNanos < neighbour.stoppedUntilNanos ? 0 : PROOF_NANOS);
      if (neighbour.leftNanos == NEVER || leftNanos < neighbour.leftNanos) {
        neighbour.leftNanos = leftNanos;
      }
    }
    for (Peer member : present) {
      neighbours.computeIfAbsent(member.name(), _ -> new Neighbour()).leftNanos = NEVER;
    }
    // The last writes of one that has left may have gone unheard.
    long coveredNanos = Math.max(provedNanos, nowNanos - FadingToken.USEFUL_NANOS);
    neighbours.values().removeIf(each -> each.leftNanos != NEVER && each.leftNanos <= coveredNanos);
    knowsNobody = neighbours.isEmpty();
  }

  private void advance() {
    long leasedNanos = scheduler.nowNanos() + LEASE_NANOS;
    for (Neighbour neighbour : neighbours.values()) {
      leasedNanos = Math.min(leasedNanos, neighbour.leasedUntilNanos);
    }
    long untilNanos = Math.max(leasedNanos, provedNanos);
    if (untilNanos > heardUntilNanos) {
      heardUntilNanos = untilNanos;
      wakeThrough(untilNanos);
    }
  }

  private void wakeThrough(long nanos) {
    for (var each = waiters.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Runnable, Long> waiter = each.next();
      if (waiter.getValue() <= nanos) {
        waiter.getKey().run();
        each.remove();
      }
    }
  }

  private void pollLater() {
    if (!willPoll && !waiters.isEmpty()) {
      willPoll = true;
      scheduler.schedule(POLL_NANOS, this::poll);
    }
  }

  private void poll() {
    willPoll = false;
    neighbours.values().forEach(neighbour -> seekProofSince(neighbour.leftNanos));
    for (long arrivalNanos : waiters.values()) {
      seekProofSince(arrivalNanos);
      if (provedNanos < arrivalNanos) {
        break;
      }
    }
    renew();
    wakeThrough(scheduler.nowNanos() - LONGEST_WAIT_NANOS);
    pollLater();
  }

  private void seekProofSince(long nanos) {
    long token =
        nanos > provedNanos && nanos <= scheduler.nowNanos() ? proofs.applyAsLong(nanos) : 0;
    if (token != 0) {
      raiseFloor(token);
      provedNanos = nanos;
    }
  }

  private void onMessage(Peer from, byte[] message) {
    if (!from.site().equals(network.self().site())) {
      return;
    }
    ByteReader in = new ByteReader(message);
    int kind = in.int8();
    Neighbour neighbour = neighbours.get(from.name());
    if (kind == FAREWELL) {
      if (neighbour != null) {
        neighbour.stoppedUntilNanos = scheduler.nowNanos() + PROOF_NANOS;
      }
      return;
    }
    long asker = in.int64();
    long askedNanos = in.int64();
    if (kind == QUESTION) {
      heldUntilNanos = scheduler.nowNanos() + PATIENCE_NANOS;
      grantedUntilNanos.put(from, heldUntilNanos);
      send(from, grant(asker, askedNanos));
    } else if (kind != GRANT) {
      throw ByteReader.malformed();
    } else if (asker == incarnation && neighbour != null) {
      onGrant(neighbour, askedNanos, in.int64(), in.varLong());
    }
  }

  private synchronized byte[] grant(long asker, long askedNanos) {
    ByteWriter out = new ByteWriter().int8(GRANT).int64(asker).int64(askedNanos);
    return out.int64(lastNumber).varLong(told.usefulTs(scheduler.nowNanos())).toBytes();
  }

  private void onGrant(Neighbour neighbour, long askedNanos, long number, long token) {
    if (number != neighbour.heardNumber) {
      raiseFloor(token);
      neighbour.heardNumber = number;
    }
    neighbour.leasedUntilNanos = Math.max(neighbour.leasedUntilNanos, askedNanos + LEASE_NANOS);
    neighbour.nextQuestionNanos = NEVER;
    advance();
  }

  private void send(Peer to, byte[] message) {
    network.send(to, Network.Service.LEASES, Network.Lane.LIVE, message);
  }
}
