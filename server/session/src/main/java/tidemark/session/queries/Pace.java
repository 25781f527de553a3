package tidemark.session.queries;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import tidemark.core.Scheduler;
import tidemark.sql.Call;
import tidemark.sql.Shape;

/**
 * How long a site may work on one shape's calls before they are left to PostgreSQL. That is as long
 * as a trip there has taken. A shape that has lost the comparison gets only a brief try, so that
 * its cheap calls stay in the site, and now and then a whole one again.
 */
public final class Pace {
  /** Before any trip has been timed, and at least. */
  public static final long LEAST_PATIENCE_NANOS = 60 * Scheduler.MILLIS;

  static final long BRIEF_NANOS = 5 * Scheduler.MILLIS;
  static final long FIRST_REST_NANOS = Scheduler.SECONDS;
  private static final long LONGEST_REST_NANOS = 60 * Scheduler.SECONDS;

  /** A whole try that runs out doubles its call's time, so a long one has to be rare at once. */
  private static final int REST_PER_TRY = 16;

  private static final int MAX_SLOW_CALLS = 32;

  /** Time alone would give a whole try to every call of a shape that is seldom called. */
  private static final int MAX_RESTING_TRIPS = 4 * REST_PER_TRY;

  /** A few whole tries may begin together, and all run out. */
  private static final int MAX_TRIES_AT_ONCE = 8;

  /** The hashes of the calls that have lately run out. */
  private final SequencedSet<Integer> slowCalls = new LinkedHashSet<>();

  private long tripNanos;

  /** The patience of the last whole try that ran out. */
  private long triedNanos;

  /** How many trips a rest lasts at least, and how many it has had. */
  private int restingTrips;

  private int restedTrips;

  /** Since the last one that ran out. */
  private long wholeTries = MAX_TRIES_AT_ONCE;

  private long restNanos;
  private long restsSinceNanos;

  /** For a call that is about to be tried. */
  public long patienceNanos(long nowNanos) {
    if (isResting(nowNanos)) {
      return BRIEF_NANOS;
    }
    wholeTries++;
    return wholeNanos();
  }

  private long wholeNanos() {
    return Math.max(LEAST_PATIENCE_NANOS, tripNanos);
  }

  private boolean isResting(long nowNanos) {
    boolean hasHadItsChance = wholeNanos() < triedNanos + triedNanos / 2;
    return hasHadItsChance
        && (nowNanos - restsSinceNanos < restNanos || restedTrips < restingTrips);
  }

  /** Whether even a brief try would only delay a call, whose answer may well be kept. */
  public boolean isHopeless(Shape shape, byte[] arguments, long nowNanos) {
    return isResting(nowNanos) && slowCalls.contains(hash(shape, arguments));
  }

  public void onTooSlow(Call call, long nowNanos) {
    slowCalls.add(hash(call.shape(), call.arguments()));
    if (slowCalls.size() > MAX_SLOW_CALLS) {
      slowCalls.removeFirst();
    }
    if (call.patienceNanos() == BRIEF_NANOS) {
      return;
    }
    long sinceNanos = nowNanos - restsSinceNanos;
    if (sinceNanos >= restNanos) {
      boolean isStillSlow = sinceNanos < restNanos + LONGEST_REST_NANOS;
      restNanos = isStillSlow ? Math.min(2 * restNanos, LONGEST_REST_NANOS) : 0;
    }
    restNanos =
        Math.max(restNanos, Math.max(FIRST_REST_NANOS, REST_PER_TRY * call.patienceNanos()));
    restingTrips =
        wholeTries < MAX_TRIES_AT_ONCE
            ? Math.clamp(2L * restingTrips, REST_PER_TRY, MAX_RESTING_TRIPS)
            : 0;
    restedTrips = 0;
    wholeTries = 0;
    triedNanos = call.patienceNanos();
    restsSinceNanos = nowNanos;
  }

  void onTrip(long nanos) {
    restedTrips = Math.min(restedTrips + 1, restingTrips);
    tripNanos = tripNanos == 0 ? nanos : (3 * tripNanos + nanos) / 4;
  }

  /** A literal that was not lifted is in the text, and may be all that makes a call slow. */
  private static int hash(Shape shape, byte[] arguments) {
    return 31 * shape.sql().hashCode() + Arrays.hashCode(arguments);
  }
}
