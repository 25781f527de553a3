package tidemark.store.election;

import java.util.function.LongSupplier;
import tidemark.core.Scheduler;
import tidemark.store.intake.RemoteUpstream;
import tidemark.store.intake.SlotSight;

/** Asks PostgreSQL who has the slot, for a node that cannot go by a majority. */
final class SlotLooks {
  private static final int PERIOD_TICKS = 2;
  private static final int FRESH_TICKS = Peers.TICKS_A_SECOND;

  private final Scheduler scheduler;
  private final RemoteUpstream upstream;
  private final LongSupplier tick;
  private final Runnable onSight;

  private SlotSight sight = SlotSight.UNKNOWN;
  private long sightTick;
  private long dueTick;
  private int generation;
  private boolean isLooking;

  SlotLooks(Scheduler scheduler, RemoteUpstream upstream, LongSupplier tick, Runnable onSight) {
    this.scheduler = scheduler;
    this.upstream = upstream;
    this.tick = tick;
    this.onSight = onSight;
  }

  /** What was seen within the last second. It keeps looking for as long as it is asked. */
  SlotSight latest() {
    long askedTick = tick.getAsLong();
    if (!isLooking && askedTick >= dueTick) {
      isLooking = true;
      dueTick = askedTick + PERIOD_TICKS;
      int asked = generation;
      upstream.lookAtSlot(seen -> scheduler.execute(() -> onSeen(asked, seen)));
    }
    return askedTick - sightTick <= FRESH_TICKS ? sight : SlotSight.UNKNOWN;
  }

  /** Only looks that begin from now on count. */
  void forget() {
    generation++;
    sight = SlotSight.UNKNOWN;
    dueTick = 0;
  }

  private void onSeen(int asked, SlotSight seen) {
    isLooking = false;
    if (asked == generation) {
      sight = seen;
      sightTick = tick.getAsLong();
      onSight.run();
    }
  }
}
