package tidemark.frontend.session;

import java.util.concurrent.Executor;

/**
 * How a session spares the other clients of its event loop.
 *
 * @param yieldTurn wakes the session once they have had a turn
 */
public record Courtesy(Runnable yieldTurn, Parsers parsers, Executor loop) {
  /** For a session that has its thread to itself. */
  static Courtesy none(Runnable wake) {
    return new Courtesy(wake, Parsers.INLINE, Runnable::run);
  }
}
