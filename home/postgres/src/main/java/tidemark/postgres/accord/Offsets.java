package tidemark.postgres.accord;

import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import tidemark.core.Promises;
import tidemark.core.Scheduler;
import tidemark.postgres.connect.Machine;
import tidemark.sql.catalog.Origin;

/**
 * Agrees with the other home nodes on what is added to a server's positions to make timestamps. A
 * token with a lower offset than some seal's would seem to be covered, though its write is not. So
 * each node takes up the highest {@link Claim} that it hears of, and a claim goes through these
 * states:
 *
 * <pre>
 * PROPOSED -> AGREED     every member has answered with it, and no other cluster was just seen,
 *                        or it has stood on the board for longer than any lease or proof lasts,
 *                        or another node has it agreed
 * AGREED   -> PROPOSED   a higher one turns up, or its lease ends
 * </pre>
 *
 * The lease is renewed whenever a higher claim would have been seen. See
 * journal/agreeing-on-offsets.md. Thread-safe.
 */
public final class Offsets {

  /** A server that has lost no more than this of its log has that padded, and keeps its offset. */
  public static final long MAX_PADDED_BYTES = 16 << 20;

  private static final long LEASE_NANOS = 2 * Scheduler.SECONDS;

  /** Outlasts a lease, and a site's proof of freshness, by the slowest clock. */
  private static final long NOTICE_NANOS = Promises.COVERED_NANOS;

  /** A board that has not been read for so long will not name the server soon. */
  private static final long STUCK_NANOS = Scheduler.SECONDS;

  /** Statements wait for a restart that is shorter, and their sites foresee one leap. */
  private static final long BRIEF_OUTAGE_NANOS = 10 * Scheduler.SECONDS;

  private static final Instant EPOCH = Instant.parse("2025-01-01T00:00:00Z");

  /** A gigabyte a second, which is more WAL than a mirror could follow, and lasts for 68 years. */
  private static final long OFFSET_PER_MILLI = 1 << 20;

  private static final int FORMER_SERVERS = 8;

  /**
   * A node's answer to another.
   *
   * @param leaseNanos what is left of its lease; 0 unless the claim is agreed
   * @param speaksForAll false while it knows of another cluster, or an earlier process of that node
   *     may have proofs that still hold
   */
  record Word(Claim claim, long leaseNanos, boolean speaksForAll) {}

  /**
   * One look at the board.
   *
   * @param floor the {@link #floor} from before the position was read
   * @param claims the other nodes' offsets
   * @param posted what this node had there meanwhile, and since when
   * @param isShared whether another cluster is set up in front of the database
   * @param isSetUp whether the other clusters can tell as much of this one
   */
  public record Reading(
      String server,
      long beganNanos,
      long position,
      long floor,
      List<Long> claims,
      long posted,
      long postedNanos,
      boolean isShared,
      boolean isSetUp) {}

  /** A look for other clusters. */
  private record Sighting(String server, long beganNanos) {}

  private record Answer(Word word, long askedNanos) {}

  private record Lease(Claim claim, long untilNanos) {}

  private final Machine machine;
  private final Supplier<? extends Collection<String>> otherMembers;
  private final long seasonedNanos;
  private final String serverOfLastProcess;
  private final AtomicLong floor = new AtomicLong();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Map<String, Answer> answers = new HashMap<>();
  private final SequencedMap<String, Long> former = new LinkedHashMap<>();
  private List<Long> boardClaims = List.of();
  private long boardDueNanos;
  private long triedBoardNanos;
  private long readBoardNanos;
  private long attendedSinceNanos;
  private long settledNanos;

  /** Whether servers can well have come and gone since its last lease, without its notice. */
  private boolean wasAway = true;

  private Sighting sighting = new Sighting("", 0);

  /** As of that. Another cluster's nodes can be heard only on the board. */
  private boolean isShared;

  /** Since when the readings have shown this cluster to be set up; empty while they do not. */
  private OptionalLong setUpNanos = OptionalLong.empty();

  private boolean isOnBoard;
  private String boardServer = "";
  private long recoveredPosition;

  /** The highest that has made a timestamp, here or in this node's earlier processes. */
  private Claim used;

  private volatile Claim claim = Claim.NONE;
  private volatile Lease lease = new Lease(Claim.NONE, 0);

  /**
   * @param otherMembers the names of the other home nodes, for any thread
   * @param age how long this process has run
   */
  public Offsets(
      Machine machine,
      Supplier<? extends Collection<String>> otherMembers,
      Claim used,
      Duration age) {
    this.machine = machine;
    this.otherMembers = otherMembers;
    this.used = used;
    serverOfLastProcess = used.server();
    seasonedNanos = machine.nowNanos() - age.toNanos() + NOTICE_NANOS;
    boardDueNanos = machine.nowNanos() + STUCK_NANOS;
    settledNanos = machine.nowNanos() + BRIEF_OUTAGE_NANOS;
  }

  /** The server's offset; 0 while that is not agreed. */
  public long agreed(String server) {
    Lease current = lease;
    if (current.untilNanos - machine.nowNanos() <= 0) {
      synchronized (this) {
        heedAnswers();
      }
      current = lease;
    }
    return current.untilNanos - machine.nowNanos() > 0 ? current.claim.offsetOn(server) : 0;
  }

  /** Its claim, agreed or not, or else what it last used. */
  public synchronized Claim latest() {
    return claim.equals(Claim.NONE) ? used : claim;
  }

  /** Whether it reaches a primary, and has agreed on its offset. */
  public synchronized boolean isCurrent() {
    return isAgreed() && machine.nowNanos() - boardDueNanos < 0;
  }

  /** Whether another cluster is set up in front of the database. */
  public synchronized boolean isShared() {
    return isShared;
  }

  /**
   * Whether the server may just have lost the end of its log, and another cluster have tokens
   * beyond that end, to which it has yet to pad it.
   */
  public synchronized boolean mayAwaitOthersPadding() {
    return isShared && machine.nowNanos() - settledNanos < 0;
  }

  /**
   * Where a server's log ended when this node last came back to it, since one of its processes may
   * have crashed meanwhile; 0 if the node has not been away from it.
   */
  public synchronized long recoveredPosition(String server) {
    return server.equals(boardServer) ? recoveredPosition : 0;
  }

  /**
   * Whether no other cluster can be making tokens with a lower offset than this node has agreed on.
   * Such a one must have had time to notice this cluster, and must be able to see its claim.
   */
  public synchronized boolean maySeal() {
    long nowNanos = machine.nowNanos();
    return (isOnBoard || !isGap(nowNanos - readBoardNanos))
        && (!isShared || nowNanos - setUpNanos.orElse(nowNanos) >= NOTICE_NANOS);
  }

  /** Whether the board has not lately shown if a server has another cluster. */
  public synchronized boolean lacksSighting(String server) {
    return !sighting.server.equals(server)
        || machine.nowNanos() - sighting.beganNanos > STUCK_NANOS;
  }

  /** Takes what any role can find out, without the board. */
  public synchronized void onSighting(String server, long beganNanos, boolean isShared) {
    if (!sighting.server.equals(server) || beganNanos - sighting.beganNanos >= 0) {
      sighting = new Sighting(server, beganNanos);
      this.isShared = isShared;
    }
  }

  public synchronized Claim used() {
    return used;
  }

  /** The likeliest offset of a server that has shown a position. It starts to agree on that. */
  public synchronized long propose(String server, long position) {
    Long past = former.get(server);
    if (claim.server().equals(server) || past != null) {
      return past != null ? past : claim.offset();
    }
    // The floor may be later than the position, by more than a server loses.
    long offset = reaching(knownOffset(server, 0), position, floor() - Origin.LEAP / 4);
    if (machine.nowNanos() - boardDueNanos >= 0) {
      take(new Claim(server, offset));
      heedAnswers();
    } else {
      listeners.forEach(Runnable::run);
    }
    return offset;
  }

  /** Notes a timestamp that some home node has made. Later servers' will be above it. */
  public void onTimestamp(long ts) {
    if (ts > floor.get()) {
      floor.accumulateAndGet(ts, Math::max);
    }
  }

  long floor() {
    return floor.get();
  }

  /** Notes an offset with which a store has been sealed, before it follows a server. */
  public synchronized void onSealed(Claim sealed, String server) {
    used = sealed.offset() > used.offset() && !sealed.server().isEmpty() ? sealed : used;
    raise(sealed);
    if (!sealed.server().isEmpty() && !sealed.server().equals(server)) {
      // A node without its file may have made its claim before it knew of the seal.
      raise(new Claim(server, sealed.offset() + Origin.LEAP));
    }
  }

  /** Raises a server's offset until one of its positions comes after a timestamp. */
  public synchronized void outdo(String server, long position, long ts) {
    raise(new Claim(server, reaching(claim.offset(), position, ts + 1)));
  }

  /** The listener is told when there is something new to say or to look for. It must not block. */
  void onNews(Runnable listener) {
    listeners.add(listener);
  }

  synchronized Word word() {
    long nowNanos = machine.nowNanos();
    return new Word(claim, isAgreed() ? lease.untilNanos - nowNanos : 0, speaksForAll(nowNanos));
  }

  private boolean speaksForAll(long nowNanos) {
    return !isShared && nowNanos - seasonedNanos >= 0;
  }

  /** Takes up a higher offset for the server that it is on. */
  synchronized void raise(Claim heard) {
    if (heard.offsetOn(claim.server()) > claim.offset() && !claim.equals(Claim.NONE)) {
      take(heard);
    }
  }

  synchronized void onAnswer(String member, Word word, long askedNanos) {
    raise(word.claim);
    answers.keySet().retainAll(otherMembers.get());
    answers.merge(
        member,
        new Answer(word, askedNanos),
        (old, given) -> given.askedNanos - old.askedNanos > 0 ? given : old);
    if (word.claim.equals(claim) && word.leaseNanos > 0) {
      renew(askedNanos + word.leaseNanos);
    }
    heedAnswers();
  }

  public synchronized void onReading(Reading reading) {
    noteTry();
    onSighting(reading.server, reading.beganNanos, reading.isShared);
    if (!reading.server.equals(boardServer)) {
      boardServer = reading.server;
      // Beside another cluster, such a token awaits that one's padding instead.
      boolean comesBack = boardServer.equals(serverOfLastProcess) && !reading.isShared;
      recoveredPosition = comesBack ? reading.position : 0;
    } else if (!isOnBoard) {
      recoveredPosition = reading.position;
    }
    isOnBoard = true;
    setUpNanos =
        reading.isSetUp
            ? OptionalLong.of(setUpNanos.orElse(machine.nowNanos()))
            : OptionalLong.empty();
    attendedSinceNanos =
        isGap(machine.nowNanos() - readBoardNanos) ? machine.nowNanos() : attendedSinceNanos;
    readBoardNanos = reading.beganNanos;
    boardDueNanos = machine.nowNanos() + STUCK_NANOS;
    long offset = knownOffset(reading.server, reading.claims.stream().reduce(0L, Math::max));
    take(
        new Claim(
            reading.server, reaching(offset, reading.position, reading.floor - MAX_PADDED_BYTES)));
    boardClaims = reading.claims;
    boolean hasStood =
        reading.posted == claim.offset()
            && reading.beganNanos - Math.max(reading.postedNanos, attendedSinceNanos)
                >= NOTICE_NANOS;
    if (isAgreed() || hasStood) {
      renew(reading.beganNanos + LEASE_NANOS);
      wasAway = false;
    }
    heedAnswers();
  }

  /** Whether a claim that came and went between two readings could have been agreed meanwhile. */
  private static boolean isGap(long nanos) {
    return nanos >= LEASE_NANOS;
  }

  public synchronized void onBoardLost() {
    isOnBoard = false;
    settledNanos = machine.nowNanos() + BRIEF_OUTAGE_NANOS;
    noteTry();
    boardDueNanos = machine.nowNanos();
    boardClaims = List.of();
  }

  private void noteTry() {
    long nowNanos = machine.nowNanos();
    wasAway |= isGap(nowNanos - triedBoardNanos) || nowNanos - readBoardNanos > BRIEF_OUTAGE_NANOS;
    triedBoardNanos = nowNanos;
  }

  private long knownOffset(String server, long onBoard) {
    long known = Math.max(onBoard, Math.max(claim.offsetOn(server), used.offsetOn(server)));
    for (Answer answer : answers.values()) {
      known = Math.max(known, answer.word.claim.offsetOn(server));
    }
    // After a pause, a session may come here before the board has noticed the gap.
    if (known == 0 && (wasAway || isGap(machine.nowNanos() - triedBoardNanos))) {
      known = offsetByClock();
    }
    return used.server().equals(server) || claim.server().equals(server)
        ? known
        : Math.max(known, used.offset() + Origin.LEAP);
  }

  /**
   * Keeps timestamps rising if nobody is left to tell how far they had come. No token's truth rests
   * on it.
   */
  private long offsetByClock() {
    long byClock = Duration.between(EPOCH, machine.now()).toMillis() * OFFSET_PER_MILLI;
    return reaching(Origin.LEAP, 0, byClock);
  }

  /** Offsets rise by whole leaps, so that nodes which know the same come to the same. */
  private static long reaching(long offset, long position, long ts) {
    return offset + Origin.LEAP * Math.max(0, Math.ceilDiv(ts - position - offset, Origin.LEAP));
  }

  private void take(Claim next) {
    if (next.equals(claim)) {
      return;
    }
    if (!next.server().equals(claim.server())) {
      boardClaims = List.of();
      former.remove(next.server());
      former.put(claim.server(), claim.offset());
      if (former.size() > FORMER_SERVERS) {
        former.pollFirstEntry();
      }
    }
    lease = new Lease(Claim.NONE, machine.nowNanos());
    claim = next;
    listeners.forEach(Runnable::run);
  }

  private void heedAnswers() {
    long askedNanos = sighting.beganNanos;
    if (!speaksForAll(machine.nowNanos())
        || !sighting.server.equals(claim.server())
        || boardClaims.stream().anyMatch(offset -> offset != claim.offset())) {
      return;
    }
    for (String member : otherMembers.get()) {
      Answer answer = answers.get(member);
      if (answer == null || !answer.word.speaksForAll || !answer.word.claim.equals(claim)) {
        return;
      }
      askedNanos = answer.askedNanos - askedNanos < 0 ? answer.askedNanos : askedNanos;
    }
    renew(askedNanos + LEASE_NANOS);
  }

  private boolean isAgreed() {
    return lease.claim.equals(claim)
        && !claim.equals(Claim.NONE)
        && lease.untilNanos - machine.nowNanos() > 0;
  }

  private void renew(long untilNanos) {
    if (claim.equals(Claim.NONE) || (isAgreed() && untilNanos - lease.untilNanos <= 0)) {
      return;
    }
    lease = new Lease(claim, untilNanos);
    if (!used.equals(claim)) {
      used = claim;
      listeners.forEach(Runnable::run);
    }
  }
}
