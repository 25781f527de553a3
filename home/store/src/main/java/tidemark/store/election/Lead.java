package tidemark.store.election;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.store.intake.SlotSight;
import tidemark.store.state.LogEntry;
import tidemark.store.state.ReplicatedLog;

/**
 * A spell of leading. An entry goes to the followers that are in step, and is applied here, and so
 * given to the sites, once all of them have it. Any of them can then take over with no site ahead
 * of it.
 */
final class Lead implements Role {
  private static final Logger LOG = LoggerFactory.getLogger(Lead.class);

  /** A follower that owes a receipt for so long is left behind. */
  private static final int RECEIPT_TICKS = 6;

  /** So long after its patience has ended, a majority with another leader has taken the slot. */
  private static final int TAKEOVER_TICKS = 18;

  private static final int SEIZING_TICKS = 2 * Peers.TICKS_A_SECOND;
  private static final int UNFIT_TICKS = 2 * Peers.TICKS_A_SECOND;

  private static final class Follower {
    long index;

    /** When it last owed nothing, or gave a receipt. */
    long promptTick;

    boolean isBacklogged;

    Follower(long index, long tick) {
      this.index = index;
      promptTick = tick;
    }
  }

  private final Peers peers;
  private final OwnLog log;
  private final SlotLooks looks;
  private final Handouts handouts;
  private final long seizesUntilTick;
  private final Map<String, Follower> inStep = new TreeMap<>();

  private boolean hasOpened;
  private long fitTick;

  Lead(Peers peers, OwnLog log, SlotLooks looks, Handouts handouts, boolean seizes) {
    this.peers = peers;
    this.log = log;
    this.looks = looks;
    this.handouts = handouts;
    fitTick = peers.tick();
    seizesUntilTick = seizes ? peers.tick() + SEIZING_TICKS : 0;
    peers
        .inTouch()
        .forEach(
            (name, other) -> {
              if (other.wasInStep()) {
                inStep.put(
                    name,
                    new Follower(
                        Math.min(other.point().index(), log.head().index()), peers.tick()));
              }
            });
  }

  List<String> followers() {
    return List.copyOf(inStep.keySet());
  }

  /** False if the entry is refused. */
  boolean append(byte[] entry) {
    // An entry of an earlier spell may follow one that was dropped with that spell.
    hasOpened |= entry[0] == LogEntry.OPENING;
    if (hasOpened) {
      Point before = log.head();
      log.add(entry);
      peers.send(inStep.keySet(), new Message.Entries(before, true, List.of(entry)));
      release();
    }
    return hasOpened;
  }

  void onMessage(String from, Message message) {
    switch (message) {
      case Message.Receipt receipt -> onReceipt(from, receipt);
      case Message.Want want -> onWant(from, want.after());
      case Message.Pull pull -> handouts.onPull(from, pull);
      default -> {}
    }
  }

  private void onReceipt(String from, Message.Receipt receipt) {
    Follower follower = inStep.get(from);
    if (follower != null) {
      follower.isBacklogged = receipt.isBacklogged();
      Point point = receipt.point();
      if (point.index() > follower.index && (log.holds(point) || point.equals(log.released()))) {
        follower.index = point.index();
        follower.promptTick = peers.tick();
        release();
      }
    }
  }

  private void onWant(String from, Point after) {
    List<byte[]> rest = log.entriesAfter(after);
    if (rest == null) {
      leaveBehind(from, "it lacks too much");
      handouts.onWant(from, after);
      return;
    }
    if (inStep.putIfAbsent(from, new Follower(after.index(), peers.tick())) == null) {
      LOG.info("{} is in step", from);
      handouts.forget(from);
    }
    peers.send(from, new Message.Entries(after, true, rest));
  }

  /** Gives the reason why this node should stop leading, or null. */
  @Nullable String review(Message.Standing own) {
    handouts.expire();
    for (String name : followers()) {
      if (peers.isGone(name)) {
        leaveBehind(name, "it has gone");
      }
    }
    inStep.values().stream()
        .filter(follower -> follower.index >= log.head().index())
        .forEach(follower -> follower.promptTick = peers.tick());
    SlotSight.Holder holder =
        peers.hasMajority() && !isInDoubt() ? SlotSight.Holder.UNKNOWN : looks.latest().holder();
    if (holder == SlotSight.Holder.ANOTHER && !peers.hasMajority() && !isSeizing()) {
      return "another node has the slot";
    }
    boolean isDoubtOver = peers.isMajority(late(peers.patienceTicks() + TAKEOVER_TICKS).size());
    if (isDoubtOver && holder != SlotSight.Holder.THIS_NODE && !peers.hasMajority()) {
      return "it has neither the slot nor word from the others";
    }
    if (isDoubtOver || !isInDoubt()) {
      late(RECEIPT_TICKS).forEach(name -> leaveBehind(name, "it does not keep up"));
    }
    if (own.isFit()
        || peers.inTouch().values().stream().noneMatch(other -> canRelieve(other, own))) {
      fitTick = peers.tick();
    }
    return peers.tick() - fitTick < UNFIT_TICKS
        ? null
        : "its disk has stalled or it cannot reach PostgreSQL, and another node is well";
  }

  /** One that knows of other failovers may be reaching a former primary. */
  private static boolean canRelieve(Message.Standing other, Message.Standing own) {
    return other.stage() == Stage.IN_STEP
        && other.isFit()
        && other.source().failovers().equals(own.source().failovers());
  }

  ReplicatedLog.Claim claim() {
    if (isSeizing() || peers.hasMajority()) {
      return ReplicatedLog.Claim.OUTRIGHT;
    }
    return peers.isMajority(inStep.size()) ? ReplicatedLog.Claim.NONE : ReplicatedLog.Claim.IF_FREE;
  }

  boolean isBacklogged() {
    return handouts.isAnyCatchingUp()
        || inStep.values().stream().anyMatch(follower -> follower.isBacklogged);
  }

  /**
   * Whether those that are late are enough to have chosen another leader. Going on without them
   * would then fork the log, and cost this node its copy.
   */
  private boolean isInDoubt() {
    return peers.isMajority(late(RECEIPT_TICKS / 2).size());
  }

  private boolean isSeizing() {
    return peers.tick() < seizesUntilTick;
  }

  private List<String> late(int ticks) {
    return inStep.entrySet().stream()
        .filter(each -> peers.tick() - each.getValue().promptTick >= ticks)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void leaveBehind(String name, String why) {
    if (inStep.remove(name) != null) {
      LOG.info("The mirror goes on without {}: {}", name, why);
      release();
    }
  }

  private void release() {
    long index = log.head().index();
    for (Follower follower : inStep.values()) {
      index = Math.min(index, follower.index);
    }
    log.releaseThrough(index, /* isCurrent= */ true);
  }

  @Override
  public void end() {
    log.dropHeld();
    handouts.end();
  }
}
