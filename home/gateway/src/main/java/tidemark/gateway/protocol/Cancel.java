package tidemark.gateway.protocol;

import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.gateway.lending.Pool;
import tidemark.passthrough.wire.FramedMessage;

/**
 * A client's cancel of the group in an {@link Exchange}. PostgreSQL ignores a cancel request that
 * comes while it waits for a message or reads one. So this lasts until the group has failed or been
 * answered: it stops what has yet to be sent, and is repeated for what may not have been read.
 */
final class Cancel {
  private static final String PORTAL = "tidemark cancelled";

  /** Fails as no such portal exists, and so has PostgreSQL skip the rest of the group. */
  static final FramedMessage STUMBLE = FramedMessage.about('D', 'P', PORTAL);

  /** By when PostgreSQL has read what it was sent, if it is reading at all. */
  private static final long READ_NANOS = 300 * Scheduler.MILLIS;

  private static final long REPEAT_NANOS = 100 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final Runnable request;
  private long sentNanos;
  private boolean isDue;
  private @Nullable SqlException refusal;
  private boolean willRepeat;

  /**
   * @param request asks PostgreSQL to cancel, if it may be running anything
   */
  Cancel(Scheduler scheduler, Runnable request) {
    this.scheduler = scheduler;
    this.request = request;
  }

  static boolean isStumble(FramedMessage error) {
    return error.field('C').equals("34000") && error.field('M').contains(PORTAL);
  }

  void begin() {
    isDue = true;
    requestNow();
  }

  void end() {
    isDue = false;
  }

  /** Whether a message must not run, and so is to follow the {@link #STUMBLE}. */
  boolean stops(FramedMessage message) {
    return (isDue || refusal != null) && "EQF".indexOf(message.type()) >= 0;
  }

  /** Home's own reason to stop a statement, which lasts until one has got it. Null for none. */
  void setRefusal(@Nullable SqlException reason) {
    refusal = reason;
  }

  /** What the client gets in the place of the stumble's error. */
  SqlException takeReason() {
    SqlException reason = refusal == null ? Pool.cancelled("user request") : refusal;
    refusal = null;
    return reason;
  }

  /** PostgreSQL is being sent a message, or a piece of one. */
  void onSending() {
    sentNanos = scheduler.nowNanos();
    maybeRepeat();
  }

  private void requestNow() {
    request.run();
    maybeRepeat();
  }

  private void maybeRepeat() {
    if (isDue && !willRepeat && scheduler.nowNanos() - sentNanos < READ_NANOS) {
      willRepeat = true;
      scheduler.schedule(
          REPEAT_NANOS,
          () -> {
            willRepeat = false;
            if (isDue) {
              requestNow();
            }
          });
    }
  }
}
