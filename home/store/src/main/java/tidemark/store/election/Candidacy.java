package tidemark.store.election;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import tidemark.store.intake.SlotSight;

/** Decides when a node that hears no leader begins to lead. */
final class Candidacy implements Role {
  /** A node that may be behind waits so long for one that is not. */
  private static final int PATIENCE_TICKS = 5 * Peers.TICKS_A_SECOND;

  /** And so long if it has nothing at all, or the other is known to be on its way. */
  private static final int LONG_PATIENCE_TICKS = 10 * Peers.TICKS_A_SECOND;

  /** A leader that is out of earshot connects to the slot again well within this. */
  private static final int FREE_TICKS = 2 * Peers.TICKS_A_SECOND;

  /** By then a leader's last report has reached PostgreSQL. */
  private static final int SETTLED_TICKS = Peers.TICKS_A_SECOND / 2;

  /** A leader whose slot stands still for so long is frozen, or its machine is dead. */
  private static final int FROZEN_TICKS = 5 * Peers.TICKS_A_SECOND / 2;

  /** The greatest is the best to lead. */
  static final Comparator<Map.Entry<String, Message.Standing>> RANK =
      Map.Entry.<String, Message.Standing>comparingByValue(
              Comparator.comparing(Message.Standing::point).thenComparing(Message.Standing::isFit))
          .thenComparing(Map.Entry.comparingByKey(Comparator.reverseOrder()));

  enum Verdict {
    WAIT,
    LEAD,
    /** Lead, and take the slot from its holder although no majority says so. */
    SEIZE
  }

  private final Peers peers;
  private final SlotLooks looks;
  private final long startTick;

  private boolean wasInStep;
  private long takenTick;
  private long heldPosition = -1;

  Candidacy(Peers peers, SlotLooks looks, boolean wasInStep) {
    this.peers = peers;
    this.looks = looks;
    this.wasInStep = wasInStep;
    startTick = peers.tick();
    takenTick = startTick;
  }

  boolean wasInStep() {
    return wasInStep && age() < PATIENCE_TICKS;
  }

  Verdict judge(Message.Standing own) {
    Map<String, Message.Standing> others = peers.inTouch();
    if (others.values().stream().anyMatch(other -> other.stage().hasLeader())) {
      takenTick = peers.tick();
      return Verdict.WAIT;
    }
    boolean isAnyOpening =
        others.values().stream().anyMatch(other -> other.stage() == Stage.OPENING);
    boolean isAllKnown = peers.areAllKnown() && others.size() == peers.count() && !isAnyOpening;
    others.values().removeIf(other -> other.stage() != Stage.ADRIFT);
    others.put(peers.self(), own);
    if (!Collections.max(others.entrySet(), RANK).getKey().equals(peers.self())) {
      takenTick = peers.tick();
      return Verdict.WAIT;
    }
    boolean isCurrent = others.values().stream().anyMatch(Message.Standing::wasInStep);
    int patience =
        isAnyOpening || own.point().equals(Point.START) ? LONG_PATIENCE_TICKS : PATIENCE_TICKS;
    Verdict verdict = peers.hasMajority() ? Verdict.LEAD : judgeBySlot();
    return isAllKnown || isCurrent || age() >= patience ? verdict : Verdict.WAIT;
  }

  private Verdict judgeBySlot() {
    SlotSight sight = looks.latest();
    if (sight.holder() == SlotSight.Holder.NOBODY || sight.holder() == SlotSight.Holder.THIS_NODE) {
      // The slot of the wrong database is free too.
      return wasInStep() || (peers.tick() - takenTick >= FREE_TICKS && peers.strangers().isEmpty())
          ? Verdict.LEAD
          : Verdict.WAIT;
    }
    takenTick = peers.tick();
    if (sight.holder() == SlotSight.Holder.UNKNOWN || age() < SETTLED_TICKS) {
      return Verdict.WAIT;
    }
    wasInStep &= heldPosition < 0 || heldPosition == sight.position();
    boolean isFrozen = heldPosition >= 0 && age() >= FROZEN_TICKS;
    heldPosition = sight.position();
    return isFrozen && wasInStep() ? Verdict.SEIZE : Verdict.WAIT;
  }

  private long age() {
    return peers.tick() - startTick;
  }
}
