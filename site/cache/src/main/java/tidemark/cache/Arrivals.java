package tidemark.cache;

import java.util.List;
import java.util.UUID;
import java.util.function.LongSupplier;
import tidemark.protocol.Feed;
import tidemark.protocol.Floor;
import tidemark.sql.Call;

/**
 * When one event loop's reads arrived, and how fresh that obliges them to be. Working that out
 * takes three readings of the clocks, so the reads of a pipeline, which came together, share it.
 */
final class Arrivals implements Entrance.FreshnessFloors {
  private final LongSupplier clock;
  private final Entrance.FreshnessFloors floors;
  private List<Call> expected = List.of();
  private int next;
  private long arrivalNanos;

  private long floorTs = Feed.UNPROVED;
  private UUID floorHistory = Floor.NO_HISTORY;
  private long floorStalenessNanos;

  Arrivals(LongSupplier clock, Entrance.FreshnessFloors floors) {
    this.clock = clock;
    this.floors = floors;
  }

  /** Notes that these have all arrived by now. */
  void expect(List<Call> calls) {
    expected = calls;
    next = 0;
    arrivalNanos = clock.getAsLong();
    floorTs = Feed.UNPROVED;
  }

  /** A time by which the call had arrived. Its own array tells it from a later, equal call. */
  @SuppressWarnings("ReferenceEquality")
  long arrivalNanosOf(Call call) {
    if (next < expected.size() && expected.get(next).arguments() == call.arguments()) {
      next++;
    } else {
      expect(List.of());
    }
    return arrivalNanos;
  }

  /** For the call that {@link #arrivalNanosOf} was last asked about. */
  @Override
  public long freshnessFloor(UUID history, long arrivalNanos, long maxStalenessNanos) {
    if (floorTs == Feed.UNPROVED
        || floorStalenessNanos != maxStalenessNanos
        || !floorHistory.equals(history)) {
      floorTs = floors.freshnessFloor(history, arrivalNanos, maxStalenessNanos);
      floorHistory = history;
      floorStalenessNanos = maxStalenessNanos;
    }
    return floorTs;
  }
}
