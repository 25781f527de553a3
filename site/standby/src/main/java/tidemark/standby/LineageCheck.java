package tidemark.standby;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a standby follows the very run of the primary that the log does. A copy of the
 * primary has the same identifier, the same timeline and the same positions. But it makes no commit
 * in the same microsecond, and between the same two positions.
 */
final class LineageCheck {
  private static final int MAX_TIMES = 512;

  /** A commit lies after the first timestamp, and no later than the second. */
  private record Span(long afterTs, long throughTs) {}

  /** The commits that one side has been seen to make, by their times. */
  private static final class Side {
    final SequencedMap<Long, Span> commits = new LinkedHashMap<>();
    long lastMicros;
    long lastTs;

    /** The first time that it shows may be an earlier run's, and so does not count. */
    @Nullable Span add(long micros, long ts) {
      Span span = lastTs == 0 || micros == lastMicros ? null : new Span(lastTs, ts);
      lastMicros = micros;
      lastTs = ts;
      if (span != null) {
        commits.put(micros, span);
        if (commits.size() > MAX_TIMES) {
          commits.pollFirstEntry();
        }
      }
      return span;
    }
  }

  private final Side logged = new Side();
  private final Side replayed = new Side();
  private boolean isProved;

  boolean isProved() {
    return isProved;
  }

  void compare(LogMoment log, Look look) {
    if (!isProved) {
      note(logged, replayed, log.clockMicros(), log.closedTs());
      note(replayed, logged, look.commitMicros(), look.replayed() + log.primary().walOffset());
    }
  }

  private void note(Side own, Side other, long micros, long ts) {
    Span here = own.add(micros, ts);
    Span there = other.commits.get(micros);
    isProved |=
        here != null
            && there != null
            && here.afterTs < there.throughTs
            && there.afterTs < here.throughTs;
  }
}
