package tidemark.frontend.routing.passage;

import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.frontend.routing.session.RoutedSession;
import tidemark.frontend.uplink.Committed;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.Note;

/**
 * Keeps back the error of a write until the site's log has reached its token. The error may tell of
 * any row, so all the role's readers would otherwise wait for the log. It confirms nothing, and so
 * may wait in their place. See journal/cost-of-an-error.md.
 */
final class ErrorHold {
  /** Enough for a lost frame to be fetched from far away. */
  private static final long PATIENCE_NANOS = 600 * Scheduler.MILLIS;

  /** For an error behind which a commit's reply may be waiting. */
  private static final long BRIEF_PATIENCE_NANOS = 50 * Scheduler.MILLIS;

  private final RoutedSession client;
  private @Nullable Committed held;
  private long sinceNanos;

  /** The last token that the log was too late for. No error waits until that has come. */
  private long lateToken;

  ErrorHold(RoutedSession client) {
    this.client = client;
  }

  /**
   * @param told what has to be shared before the error leaves
   */
  void begin(Committed told) {
    boolean isWorthwhile =
        client.admission.readers() != Note.Readers.NONE && client.routing.isInLog.test(lateToken);
    held = told;
    sinceNanos = client.routing.nowNanos() - (isWorthwhile ? 0 : PATIENCE_NANOS);
  }

  boolean isHolding() {
    return held != null;
  }

  /** Gives what is to be shared once the wait is over, and until then has the session woken. */
  @Nullable Committed tryToEnd(Awaited<?> awaited) {
    Committed told = held;
    if (told != null && !client.routing.isInLog.test(told.token())) {
      long patienceNanos = awaited.hasLaterGroup() ? BRIEF_PATIENCE_NANOS : PATIENCE_NANOS;
      if (client.routing.nowNanos() - sinceNanos < patienceNanos) {
        client.wakeSoon();
        return null;
      }
      lateToken = told.token();
    }
    held = null;
    return told;
  }
}
