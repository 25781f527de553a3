package tidemark.gateway.protocol;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.gateway.connection.ServerConnection;
import tidemark.passthrough.wire.FramedMessage;

/**
 * Follows a Query whose commit is held, and stops the {@link IdleClock}. If a timeout ran out as
 * the Query ended, PostgreSQL raises it at the next message, and then skips all up to a Sync. So
 * that message is one with an answer, and its error is made to look like the Query's own.
 */
final class Epilogue {
  private static final FramedMessage CLOSE_NOTHING = FramedMessage.about('C', 'S', "tidemark end");

  private final ServerConnection connection;
  private final Consumer<FramedMessage> next;
  private final Runnable onLateError;
  private boolean isAwaited;

  /** The Query's ReadyForQuery, until the epilogue has been answered. */
  private @Nullable FramedMessage ready;

  Epilogue(ServerConnection connection, Consumer<FramedMessage> next, Runnable onLateError) {
    this.connection = connection;
    this.next = next;
    this.onLateError = onLateError;
  }

  void send() {
    isAwaited = true;
    connection.send(CLOSE_NOTHING);
    IdleClock.stop(connection);
  }

  /** Takes each of PostgreSQL's replies, and passes on those that are not its own. */
  void onMessage(FramedMessage message) {
    FramedMessage kept = ready;
    if (isAwaited && message.type() == 'Z') {
      isAwaited = false;
      ready = message;
    } else if (kept != null && message.type() == '3') {
      ready = null;
      next.accept(kept);
    } else {
      if (kept != null && message.type() == 'E') {
        // The answer to the Sync takes the place of the one that was kept.
        ready = null;
        connection.send(FramedMessage.SYNC);
        onLateError.run();
      }
      next.accept(message);
    }
  }
}
