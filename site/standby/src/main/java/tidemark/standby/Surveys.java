package tidemark.standby;

import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;

/**
 * Keeps a survey of the standby for the present era. It takes one at a time, and rests for as long
 * as the last one took.
 *
 * @param <S> what a survey finds
 */
final class Surveys<S> {
  /** Nothing announces an update of a server's libraries. */
  private static final long REPEAT_NANOS = 60 * Scheduler.SECONDS;

  private static final long RETRY_NANOS = 2 * Scheduler.SECONDS;

  /** It always replies, and fails if the standby would answer otherwise than the primary. */
  interface Surveyor<S> {
    void survey(Gate.Era era, Reply<S> reply);
  }

  private final Scheduler scheduler;
  private final Surveyor<S> surveyor;
  private Gate.@Nullable Era surveyed;
  private @Nullable S found;
  private @Nullable SqlException failure =
      Refusals.because("it has yet to be compared with the primary");
  private boolean isUnderWay;
  private long endedNanos;
  private long tookNanos;

  Surveys(Scheduler scheduler, Surveyor<S> surveyor) {
    this.scheduler = scheduler;
    this.surveyor = surveyor;
  }

  S require(Gate.Era era) {
    requireNoFailure();
    if (found == null || !era.equals(surveyed)) {
      throw Refusals.because("it is being compared with the primary, after a change");
    }
    return found;
  }

  void requireNoFailure() {
    if (failure != null) {
      throw failure;
    }
  }

  /** The standby must have replayed the era's last change. */
  void maybeBegin(Gate.Era era) {
    long restNanos =
        !era.equals(surveyed)
            ? Math.min(tookNanos, RETRY_NANOS)
            : failure == null ? REPEAT_NANOS : RETRY_NANOS;
    long beganNanos = scheduler.nowNanos();
    if (!isUnderWay && beganNanos - endedNanos >= restNanos) {
      isUnderWay = true;
      surveyor.survey(
          era,
          Reply.of(
              survey -> end(era, survey, null, beganNanos),
              reason -> end(era, null, reason, beganNanos)));
    }
  }

  private void end(
      Gate.Era era, @Nullable S survey, @Nullable SqlException reason, long beganNanos) {
    isUnderWay = false;
    surveyed = era;
    found = survey;
    failure = reason;
    endedNanos = scheduler.nowNanos();
    tookNanos = endedNanos - beganNanos;
  }
}
