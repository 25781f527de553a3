package tidemark.frontend.routing.passage;

import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.frontend.routing.session.RoutedSession;
import tidemark.frontend.uplink.Committed;
import tidemark.passthrough.wire.Note;

/**
 * Keeps back the error of a write until the site's log has reached its token. The error may tell of
 * any row of its tables, so all the role's readers of those would otherwise wait for the log. It
 * confirms nothing, and so may wait in their place. See journal/cost-of-an-error.md.
 */
final class ErrorHold {
  private static final long PATIENCE_NANOS = 50 * Scheduler.MILLIS;

  private final RoutedSession client;
  private @Nullable Committed held;
  private long untilNanos;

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
    untilNanos = client.routing.nowNanos() + (isWorthwhile ? PATIENCE_NANOS : 0);
  }

  boolean isHolding() {
    return held != null;
  }

  /** Gives what is to be shared once the wait is over, and until then has the session woken. */
  @Nullable Committed tryToEnd() {
    Committed told = held;
    if (told != null && !client.routing.isInLog.test(told.token())) {
      if (client.routing.nowNanos() - untilNanos < 0) {
        client.wakeSoon();
        return null;
      }
      lateToken = told.token();
    }
    held = null;
    return told;
  }
}
