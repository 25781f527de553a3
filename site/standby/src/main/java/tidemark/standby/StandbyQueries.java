package tidemark.standby;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.passthrough.standby.Finding;
import tidemark.passthrough.standby.Inquiry;

/** The queries and the transactions that are under way, and the bounds that they share. */
final class StandbyQueries {
  private static final long CHECK_NANOS = 20 * Scheduler.MILLIS;

  final Gate<PortableQueries> gate;
  final StandbyPool pool;
  final Scheduler scheduler;
  final Paces paces = new Paces();

  private final Set<StandbyQuery> all = new HashSet<>();
  private final Set<Stay> stays = new HashSet<>();
  private long roomBytes;

  /**
   * None is under way yet.
   *
   * @param roomBytes for all the replies that are not confirmed yet
   */
  StandbyQueries(
      Scheduler scheduler, Gate<PortableQueries> gate, StandbyPool pool, long roomBytes) {
    this.scheduler = scheduler;
    this.gate = gate;
    this.pool = pool;
    this.roomBytes = roomBytes;
    scheduler.repeat(
        CHECK_NANOS, () -> List.copyOf(all).forEach(visit -> visit.maybeAbort(CHECK_NANOS)));
  }

  void begin(Inquiry inquiry, @Nullable Stay stay, Reply<Finding> reply) {
    // A transaction may be idle for long, so a quarter of the seats are kept for lone queries.
    if (stay != null && stays.add(stay) && stays.size() > pool.limit() * 3 / 4) {
      reply.fail(Refusals.because("it holds as many of this node's transactions as it may"));
      return;
    }
    StandbyQuery visit = new StandbyQuery(this, inquiry, stay, reply);
    all.add(visit);
    visit.begin();
  }

  void end(Stay stay) {
    stays.remove(stay);
    stay.end();
  }

  /** Gives whether there was room. Either way they count until their visit ends. */
  boolean charge(int bytes) {
    roomBytes -= bytes;
    return roomBytes >= 0;
  }

  void onEnd(StandbyQuery visit, long bytes) {
    all.remove(visit);
    roomBytes += bytes;
  }
}
