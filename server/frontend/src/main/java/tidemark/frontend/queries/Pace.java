package tidemark.frontend.queries;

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

  /** The hashes of the calls that have lately run out. */
  private final SequencedSet<Integer> slowCalls = new LinkedHashSet<>();

  private long tripNanos;

  /** The patience of the last whole try that ran out. */
  private long triedNanos;

  private long restNanos;
  private long restsSinceNanos;

  public long patienceNanos(long nowNanos) {
    long whole = Math.max(LEAST_PATIENCE_NANOS, tripNanos);
    boolean hasHadItsChance = whole < triedNanos + triedNanos / 2;
    return hasHadItsChance && nowNanos - restsSinceNanos < restNanos ? BRIEF_NANOS : whole;
  }

  /** Whether even a brief try would only delay a call, whose answer may well be kept. */
  public boolean isHopeless(Shape shape, byte[] arguments, long nowNanos) {
    return patienceNanos(nowNanos) == BRIEF_NANOS && slowCalls.contains(hash(shape, arguments));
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
    triedNanos = call.patienceNanos();
    restsSinceNanos = nowNanos;
  }

  void onTrip(long nanos) {
    tripNanos = tripNanos == 0 ? nanos : (3 * tripNanos + nanos) / 4;
  }

  /** A literal that was not lifted is in the text, and may be all that makes a call slow. */
  private static int hash(Shape shape, byte[] arguments) {
    return 31 * shape.sql().hashCode() + Arrays.hashCode(arguments);
  }
}
