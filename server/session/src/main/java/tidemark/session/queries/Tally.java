package tidemark.session.queries;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * One loop's calls of one shape since its last hand-over.
 *
 * <p>A hit is short enough for two readings of the clock to matter. So once a shape is busy, most
 * calls that did not wait are taken to have lasted as long as the last such call that was timed.
 */
public final class Tally {
  private static final int ALWAYS_TIMED = 16;
  private static final int TIMED_ONE_IN = 32;

  private static final String MISS =
      "the site lacked its rows, or the log had not reached its token; if that lasts, pin its"
          + " tables, give the caches more memory, or index the columns that it filters by";

  final String query;
  final Kind kind;

  /** By place and bucket. A place that has had no call has no array. */
  final int[][] counts = new int[Place.ALL.length][0];

  final long[] nanos = new long[Place.ALL.length];

  // By cause.
  final long[] waitedNanos = new long[Cause.ALL.length];
  final int[] trips = new int[Cause.ALL.length];

  final Set<String> senders = new HashSet<>(2);
  int calls;
  int refusedSaves;
  String whyNotLocal = "";

  private int hits;
  private int hitBucket;
  private long hitNanos;

  Tally(String query, Kind kind) {
    this.query = query;
    this.kind = kind;
  }

  /** Notes the role that the caller's session has logged in as, which may then see the shape. */
  public Tally sentBy(String role) {
    Figures.addSender(role, senders);
    return this;
  }

  /** Whether the next call has to be timed even if it does not wait. */
  public boolean wantsTime() {
    return hits < ALWAYS_TIMED || hits % TIMED_ONE_IN == 0;
  }

  /** Counts a call that did not wait, and was not timed. */
  public void addHit() {
    hits++;
    count(Place.NODE, hitBucket, hitNanos);
    waitedNanos[Cause.SITE.index()] += hitNanos;
  }

  /** Counts a call that did not wait. */
  public void addHit(long elapsedNanos) {
    hitNanos = elapsedNanos;
    hitBucket = Buckets.of(elapsedNanos);
    addHit();
  }

  /** Counts a call that the cache answered, be that with home's help. */
  public void add(Place place, long elapsedNanos) {
    add(place, elapsedNanos, MISS);
  }

  /** Counts a call. The reason, which anyone may read, must quote no value. */
  public void add(Place place, long elapsedNanos, String why) {
    count(place, Buckets.of(elapsedNanos), elapsedNanos);
    if (!place.isLocal()) {
      whyNotLocal = why;
    }
  }

  /** Counts a time for which a client has waited. Only a hit counts its own. */
  public void addWait(Cause cause, long elapsedNanos, int roundTrips) {
    waitedNanos[cause.index()] += Math.max(0, elapsedNanos);
    trips[cause.index()] += roundTrips;
  }

  boolean isEmpty() {
    return calls == 0
        && refusedSaves == 0
        && Arrays.stream(waitedNanos).allMatch(waited -> waited == 0);
  }

  private void count(Place place, int bucket, long elapsedNanos) {
    int index = place.index();
    if (counts[index].length == 0) {
      counts[index] = new int[Buckets.COUNT];
    }
    counts[index][bucket]++;
    nanos[index] += elapsedNanos;
    calls++;
  }

  void clear() {
    for (int[] place : counts) {
      Arrays.fill(place, 0);
    }
    Arrays.fill(nanos, 0);
    Arrays.fill(waitedNanos, 0);
    Arrays.fill(trips, 0);
    calls = 0;
    refusedSaves = 0;
    hits = 0;
    whyNotLocal = "";
  }
}
